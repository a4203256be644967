#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>

#include "store/record/record.h"
#include "tablet/log/pending_index.h"
#include "wire/log_messages.h"

namespace gimbal {

// A member's entries that it does not know to be committed. They stay outside the store, since
// they may yet be abandoned.
class PendingLog {
 public:
  void Push(Entry entry);
  Entry PopFront();

  // The key's latest pending record. It lasts until the log changes.
  std::optional<Record> Find(Slot slot, const Key& key) const;

  const std::deque<Entry>& entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }
  size_t bytes() const { return bytes_; }

 private:
  std::deque<Entry> entries_;
  // Of the first so many entries. Find() adds the rest, since most logs are never searched.
  mutable PendingIndex index_;
  mutable size_t indexed_ = 0;
  size_t bytes_ = 0;
};

}  // namespace gimbal
