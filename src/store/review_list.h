#pragma once

#include <absl/container/btree_set.h>

#include <memory>
#include <optional>

#include "store/record/page_key.h"
#include "store/record/record.h"

namespace gimbal {

// The collections of one slot that may need background work, because they may have lost their head
// or have fields that expired. A plain SET overwrites a head without reading it, so only the store
// can notice that.
//
// A collection is listed when its anchor enters the store by any route, when its head is replaced
// by another record, and when its timer goes. It stays listed until its anchor is deleted or the
// owner finds nothing to do. Every member keeps the list, so no move or failover loses an entry.
// The list takes a few bytes for each collection that has pages.
class ReviewList {
 public:
  void OnStored(const Record& record) {
    if (record.key.space != KeySpace::kPage || record.IsTombstone()) [[likely]] {
      return;
    }
    Add(IdInKeyOf(PageNumber::kAnchor, record.key));
  }

  // `successor` may be a tombstone.
  void OnReplaced(const Record& old, const Record& successor) {
    if (old.key.space != KeySpace::kPage && old.type != ValueType::kCollection) [[likely]] {
      return;
    }
    if (const auto id = IdInHead(old); id != IdInHead(successor)) Add(id);
    Add(IdInKeyOf(PageNumber::kTimer, old.key));
    if (const auto id = IdInKeyOf(PageNumber::kAnchor, old.key); id && successor.IsTombstone()) {
      Remove(*id);
    }
  }

  void Add(const std::optional<CollectionId>& id) {
    if (!id) return;
    if (ids_ == nullptr) ids_ = std::make_unique<absl::btree_set<CollectionId>>();
    ids_->insert(*id);
  }

  void Remove(const CollectionId& id) {
    if (ids_ != nullptr && ids_->erase(id) > 0 && ids_->empty()) ids_.reset();
  }

  bool IsEmpty() const { return ids_ == nullptr; }

  // With no `from`, the first of all.
  std::optional<CollectionId> FirstFrom(const std::optional<CollectionId>& from) const {
    if (ids_ == nullptr) return std::nullopt;
    const auto found = from ? ids_->lower_bound(*from) : ids_->begin();
    return found == ids_->end() ? std::nullopt : std::optional(*found);
  }

  std::optional<CollectionId> FirstAfter(const CollectionId& id) const {
    if (ids_ == nullptr) return std::nullopt;
    const auto found = ids_->upper_bound(id);
    return found == ids_->end() ? std::nullopt : std::optional(*found);
  }

 private:
  // Null while it is empty, as it is in most slots.
  std::unique_ptr<absl::btree_set<CollectionId>> ids_;
};

}  // namespace gimbal
