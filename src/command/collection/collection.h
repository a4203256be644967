#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <forward_list>
#include <initializer_list>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "command/collection/element.h"
#include "command/collection/flat_elements.h"
#include "command/collection/head.h"
#include "command/collection/paged_elements.h"
#include "command/reply.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

struct Ranks {
  size_t first = 0;
  size_t count = 0;
};

// A hash, a set, a sorted set or a list, opened for one command. An absent key is an empty
// collection.
//
// - Nothing is written until Save(), which writes everything or nothing.
// - A collection moves into pages when it outgrows kFlatBytesMax. Every step then costs a few pages
//   at most, whatever its size.
// - A field that has expired is never shown. Its absence must not rest on a wall clock, so hiding
//   it is a change: a command that only reads must call Save() too.
// - Views last until the next change, and a visitor must make no change.
class Collection {
 public:
  static constexpr size_t kFlatBytesMax = 2048;

  // Reads the key. If it holds another type, the collection is empty and has an error().
  Collection(const Key& key, Kind kind, Transaction& transaction)
      : Collection(key, kind, transaction.Peek(key), transaction) {}
  // Takes `record` as what the key holds. With none, any change replaces whatever is there.
  Collection(const Key& key, Kind kind, const std::optional<Record>& record,
             Transaction& transaction);
  Collection(const Collection&) = delete;
  Collection& operator=(const Collection&) = delete;

  // If this is not empty, it is the command's reply, and what the command has read means nothing.
  std::string_view error() const;
  // Returns error().
  std::string_view Save();

  // Whether the key was there when it was opened.
  bool existed() const { return existed_; }
  Kind kind() const { return head_.kind; }
  WorkMeter& meter() { return transaction_.meter(); }
  // A field with a deadline at or before this time has expired.
  WallMs Now() const { return transaction_.Now(); }
  void SetDeadline(WallMs deadline) {
    head_.deadline = deadline;
    changed_ = true;
  }

  // Makes absent the fields that expire by then, whatever the time is.
  void ExpireThrough(WallMs time) {
    least_now_ = time;
    Expire();
  }

  size_t Size();
  std::optional<Element> Find(std::string_view name);
  // Returns whether the element is new. Its bytes must last until Save(), as those of arguments and
  // of Keep() do.
  bool Put(const Element& element);
  // Put() for a field that only gets another deadline, which a full server allows.
  void PutDeadline(const Element& field);
  std::string_view Keep(std::string bytes) { return kept_.emplace_front(std::move(bytes)); }
  bool Erase(std::string_view name);
  // Not for a hash. The elements must be its own, as it has given them.
  void EraseAll(std::span<const Element> elements);
  // Replaces all the elements, except of a hash. Their names must differ, and their bytes
  // must not be in a page that this command has changed.
  void Assign(std::span<const Element> elements);

  void VisitAll(ElementVisitor visit);
  // The positions are below Size(), and in ascending order. They may repeat.
  void VisitPositions(std::span<const size_t> positions, ElementVisitor visit);
  // Whether so many are found sooner one by one than in a pass over all.
  bool AreFew(size_t elements);
  // An expired field keeps its place until it is purged. At() gives nothing for it, once Size() has
  // been called.
  size_t Places() { return Get().Size(); }
  std::optional<Element> At(size_t place);
  // As Elements::Scan().
  uint64_t Scan(uint64_t cursor, size_t count, ElementVisitor visit);

  // For a sorted set, as in Elements.
  size_t RankOf(uint64_t order, std::string_view name = {}) { return Get().RankOf(order, name); }
  // These two are also for a list.
  void VisitRanks(size_t first, size_t count, ElementVisitor visit);
  // The ranges are in order and apart. This must be the command's first change.
  void EraseRanks(std::initializer_list<Ranks> ranges);

  // Takes up to `count` expired fields out of the pages, and returns how many it took.
  size_t PurgeExpired(size_t count);
  // Sets the timer for the first field that has a deadline, unless it is set for then or earlier.
  void SetTimer();

 private:
  Elements& Get();
  bool MayHaveExpired() const { return head_.has_field_deadlines; }
  WallMs ExpiredThrough() const { return head_.paging ? head_.paging->expired_through : 0; }
  WallMs AbsentThrough() const;
  bool IsHidden(uint64_t order) const;
  bool PutAmongHidden(const Element& field);
  size_t CountThrough(WallMs deadline);
  // Makes absent every field that has expired by now.
  void Expire();
  void EraseEach(size_t first_rank, size_t count);

  void UpdateFieldDeadlines();
  // Before it is saved: the version that it is still to count as, if any. See origin.h.
  std::optional<Version> ReviewOrigin();
  std::optional<uint64_t> OrderAt(size_t rank);
  bool MustStayFlat(size_t bytes) const;
  void SaveFlat(FlatElements& flat);
  void SaveInNewPages(FlatElements& flat);
  void SavePaged(PagedElements& paged);

  const Key key_;
  Transaction& transaction_;
  Head head_;
  std::variant<FlatElements, PagedElements> elements_;
  std::forward_list<std::string> kept_;
  std::string_view error_;
  bool existed_ = false;
  // By the command, and by the expiry of fields.
  bool changed_ = false;
  bool aged_ = false;
  bool met_expired_fields_ = false;
  WallMs least_now_ = 0;
  // Some field has gained, lost or changed its deadline.
  bool deadlines_changed_ = false;
  Transaction::Growth growth_ = Transaction::Growth::kNone;
};

// An empty list with room for that many. It is charged for before it is made, which bounds the
// memory that one command can take for it.
std::vector<Element> RoomForElements(size_t count, WorkMeter& meter);

// Lets `command` use the value and reply, and saves the value unless that reply is an error. If the
// value has an error, that replaces the reply.
template <typename Value>
void UseAndSave(Value& value, Reply& reply, absl::FunctionRef<void(Value&)> command) {
  Reply own = reply.Continued(nullptr);
  if (value.error().empty()) command(value);
  const std::string_view error = own.Written().starts_with('-') ? value.error() : value.Save();
  if (error.empty()) return;
  own.Discard();
  reply.Error(error);
}

// Opens the key for UseAndSave().
void WithCollection(std::string_view key, Kind kind, Transaction& transaction, Reply& reply,
                    absl::FunctionRef<void(Collection&)> command);

}  // namespace gimbal::collection
