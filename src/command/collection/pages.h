#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "store/record/page_key.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

// One command's view of the pages of one collection. Changes are gathered here, so that a page is
// written once however often it is changed, and so that a command that fails has written nothing.
//
// A page can be missing: it has not arrived yet in a move, or an operator accepted its loss. The
// command then goes on as if the page were empty, which lets it name all the other pages that it
// needs, to be pulled together. Its result means nothing, and must not be saved.
class Pages {
 public:
  Pages(Transaction& transaction, const CollectionId& id, PageNumber next_free)
      : transaction_(transaction), id_(id), next_free_(next_free) {}

  static std::string_view WithoutPadding(std::string_view stored);

  // Empty if the page is missing. The view lasts until that page is changed.
  std::string_view Read(PageNumber number);
  // For a page that the command can do without. If it has not arrived, it is pulled all the same.
  bool Has(PageNumber number) { return !Load(number).empty(); }
  bool ReadsAhead() const { return transaction_.ReadsAhead(); }
  // For a page that has been read. The reference lasts until the next call of any method.
  std::string& Edit(PageNumber number);
  void Write(PageNumber number, std::string bytes);
  void Free(PageNumber number) { Write(number, {}); }
  // Numbers are never used again.
  PageNumber Allocate();

  void NoteMissing() { any_missing_ = true; }
  // See Transaction::NoteGoal().
  void NoteGoal(PageNumber missing, std::string_view goal) {
    transaction_.NoteGoal(PageKey(id_, missing).key(), goal);
  }
  bool any_missing() const { return any_missing_; }

  void Save(Transaction::Growth growth);

  const CollectionId& id() const { return id_; }
  PageNumber next_free() const { return next_free_; }
  WorkMeter& meter() { return transaction_.meter(); }

 private:
  struct Page {
    std::string_view stored;
    // Never in the string's inline buffer, which would move when the table grows.
    std::string edited;
    bool is_edited = false;
  };

  std::string_view Load(PageNumber number);

  Transaction& transaction_;
  const CollectionId id_;
  PageNumber next_free_;
  absl::flat_hash_map<PageNumber, Page> pages_;
  bool any_missing_ = false;
};

}  // namespace gimbal::collection
