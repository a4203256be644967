#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <deque>

#include "store/record.h"
#include "wire/log_messages.h"

namespace gimbal {

// A member's entries that it does not know to be committed. They stay outside the store, since
// they may yet be abandoned.
class PendingLog {
 public:
  void Push(Entry entry);
  Entry PopFront();

  // The key's latest pending record, or null. It lasts until the log changes.
  const Record* Find(Slot slot, const Key& key) const;

  const std::deque<Entry>& entries() const { return entries_; }
  bool empty() const { return entries_.empty(); }
  size_t bytes() const { return bytes_; }

 private:
  struct SlotKey {
    Slot slot;
    Key key;

    bool operator==(const SlotKey&) const = default;
    template <typename H>
    friend H AbslHashValue(H state, const SlotKey& id) {
      return H::combine(std::move(state), id.key.bytes);
    }
  };

  std::deque<Entry> entries_;
  // Keys and records are views into `entries_`.
  absl::flat_hash_map<SlotKey, Record> latest_;
  size_t bytes_ = 0;
};

}  // namespace gimbal
