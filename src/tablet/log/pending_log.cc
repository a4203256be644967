#include "tablet/log/pending_log.h"

#include <utility>

namespace gimbal {
namespace {

// Indexing them takes Find() some 40 microseconds. Most logs never get so long.
constexpr size_t kUnindexedMax = 512;

}  // namespace

void PendingLog::Push(Entry entry) {
  bytes_ += entry.records.size();
  entries_.push_back(std::move(entry));
  if (entries_.size() - indexed_ > kUnindexedMax) index_.Add(entries_[indexed_++]);
}

Entry PendingLog::PopFront() {
  if (indexed_ > 0) {
    index_.RemoveOldest(entries_.front());
    --indexed_;
  }
  Entry entry = std::move(entries_.front());
  entries_.pop_front();
  bytes_ -= entry.records.size();
  return entry;
}

std::optional<Record> PendingLog::Find(Slot slot, const Key& key) const {
  if (empty()) return std::nullopt;
  while (indexed_ < entries_.size()) index_.Add(entries_[indexed_++]);
  return index_.Find(slot, key);
}

}  // namespace gimbal
