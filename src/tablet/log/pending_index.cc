#include "tablet/log/pending_index.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace gimbal {
namespace {

// Most keys that are looked for are not pending, and should meet an empty bucket.
constexpr size_t kBucketsPerRecordMin = 2;
constexpr size_t kBucketsPerRecordMax = 32;

}  // namespace

void PendingIndex::Add(const Entry& entry) {
  if (newest_.size() > kBucketsPerRecordMax * (links_.size() + kBucketsPerRecordMin)) Rechain();
  for (std::string_view run = entry.records; !run.empty();) {
    const auto offset = static_cast<uint32_t>(entry.records.size() - run.size());
    const auto hash = static_cast<uint32_t>(HashOf(TakeRecord(run)->key));
    const uint64_t older = std::exchange(newest_[BucketOf(hash)], first_number_ + links_.size());
    links_.push_back({&entry, offset, hash, older});
  }
  if (newest_.size() < kBucketsPerRecordMin * links_.size()) Rechain();
}

void PendingIndex::RemoveOldest(const Entry& entry) {
  for (; !links_.empty() && links_.front().entry == &entry; links_.pop_front()) ++first_number_;
}

void PendingIndex::Rechain() {
  const size_t buckets = std::bit_ceil(kBucketsPerRecordMin * links_.size());
  newest_ = std::vector<uint64_t>(std::max(kBucketsMin, buckets));
  uint64_t number = first_number_;
  for (Link& link : links_) link.older = std::exchange(newest_[BucketOf(link.hash)], number++);
}

std::optional<Record> PendingIndex::Find(Slot slot, const Key& key) const {
  const auto hash = static_cast<uint32_t>(HashOf(key));
  for (uint64_t number = newest_[BucketOf(hash)]; number >= first_number_;) {
    const Link& link = links_[number - first_number_];
    number = link.older;
    if (link.hash != hash || link.entry->slot != slot) continue;
    std::string_view run = std::string_view(link.entry->records).substr(link.offset);
    if (std::optional<Record> record = TakeRecord(run); record->key == key) return record;
  }
  return std::nullopt;
}

}  // namespace gimbal
