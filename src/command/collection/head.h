#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "command/collection/element.h"
#include "store/record/page_key.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

// The record under a collection's own key. It holds either the elements, or what is needed to find
// them in pages. Every change to the collection rewrites it, so it has the collection's version.
//
// A hash with no pages and no deadlines of fields is a ValueType::kHash, whose value is only its
// elements.
struct Head {
  struct Paging {
    CollectionId id{};
    PageNumber next_free = PageNumber::kFirstAllocated;
    // The sizes of the two trees, and the sum of the elements' bytes.
    uint32_t size = 0;
    uint32_t ordered = 0;
    uint64_t bytes = 0;
    // Fields whose deadlines are at or before this time are absent, though they may still be in
    // the pages. So one small write expires any number of fields.
    WallMs expired_through = 0;
  };

  // A backup holds a large collection as several records under its key. Only those have these.
  struct Part {
    bool has_earlier = false;
    bool has_later = false;
    // Tells the parts that one restore or import sends from those of any other.
    uint64_t load = 0;

    bool IsOneOfSeveral() const { return has_earlier || has_later; }
  };

  Kind kind = Kind::kHash;
  std::optional<Paging> paging;
  // Without pages: the elements, as AppendElement() encodes them in layout().
  std::string_view elements;
  Part part;

  // When the key expires, or 0.
  WallMs deadline = 0;
  bool has_field_deadlines = false;
  // If every field has a deadline, the latest of them. The record expires then at the latest.
  WallMs last_field_deadline = 0;

  Layout layout() const { return LayoutOf(kind, has_field_deadlines); }
};

// The collection's head and all its pages were written after this. So a copy that goes back that
// far lacks none of them, even while it fills.
Version VersionBefore(const CollectionId& id);

// Nothing if the record is a string.
std::optional<Head> HeadOf(const Record& record);

// The record's value is a view of `buffer` or of the head's elements.
Record RecordOf(const Key& key, const Head& head, std::string& buffer);

void PutHead(const Key& key, const Head& head, Transaction& transaction,
             Transaction::Growth growth = Transaction::Growth::kAny);

// Gives a record of any type to another key. A collection's pages belong to one key, so a head must
// never simply be put under another.
void RenameRecord(const Record& record, const Key& to, Transaction& transaction);

// The anchor of a collection says which key holds its head.
void PutAnchor(const CollectionId& id, const Key& head, Transaction& transaction);
// Nothing once the collection is being deleted. The anchor then lists the pages that are to go.
std::optional<Key> HeadKeyIn(std::string_view anchor);
inline constexpr char kDeletingMark = '\xff';

}  // namespace gimbal::collection
