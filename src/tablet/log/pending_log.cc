#include "tablet/log/pending_log.h"

#include <utility>

namespace gimbal {

void PendingLog::Push(Entry entry) {
  bytes_ += entry.records.size();
  const Entry& stored = entries_.emplace_back(std::move(entry));
  std::string_view run = stored.records;
  while (const auto record = TakeRecord(run)) {
    // Not an assignment: the map's key must point into the entry that leaves last.
    const SlotKey key{stored.slot, record->key};
    latest_.erase(key);
    latest_.emplace(key, *record);
  }
}

Entry PendingLog::PopFront() {
  std::string_view run = entries_.front().records;
  while (const auto record = TakeRecord(run)) {
    const auto found = latest_.find({entries_.front().slot, record->key});
    if (found != latest_.end() && found->second.value.data() == record->value.data()) {
      latest_.erase(found);
    }
  }
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  bytes_ -= entry.records.size();
  return entry;
}

const Record* PendingLog::Find(Slot slot, const Key& key) const {
  if (latest_.empty()) return nullptr;
  const auto found = latest_.find({slot, key});
  return found == latest_.end() ? nullptr : &found->second;
}

}  // namespace gimbal
