#include "store/store.h"

#include <vector>

namespace gimbal {

MemoryPool::MemoryPool(size_t budget_bytes, Backing) : budget_(budget_bytes) {}
size_t MemoryPool::Budget() const { return budget_; }
size_t MemoryPool::Used() const { return used_; }
size_t MemoryPool::Room() const {
  const size_t limit = budget_ - budget_ / 32;
  return limit - std::min(limit, Used());
}
size_t MemoryPool::Returning() const { return 0; }
bool MemoryPool::Warm() const { return true; }

Store::Store(MemoryPool& pool) : pool_(pool) {}
std::unique_ptr<SlotStore> Store::Create() { return std::make_unique<SlotStore>(pool_, records_); }
void Store::Discard(std::unique_ptr<SlotStore>) {}
size_t Store::DiscardedBytesLeft() const { return 0; }
bool Store::HasWork() const { return false; }
bool Store::HasUrgentWork() const { return false; }
void Store::Work() {}
size_t Store::RecordCount() const { return records_; }

SlotStore::~SlotStore() {
  pool_.used_ -= memory_bytes_;
  *total_ -= records_;
}
Record SlotStore::At(uint64_t place) const {
  std::string_view run = log_.at(place);
  return *TakeRecord(run);
}
void SlotStore::Count(const Record& record, int sign) {
  const auto times = static_cast<size_t>(sign);
  memory_bytes_ += times * EncodedSize(record);
  pool_.used_ += times * EncodedSize(record);
  if (record.expires_at != 0) expiring_ += times;
  if (record.IsTombstone() || record.key.space != KeySpace::kUser) return;
  records_ += times;
  *total_ += times;
  key_value_bytes_ += times * (record.key.bytes.size() + record.value.size());
}
std::optional<Record> SlotStore::Find(const Key& key) const {
  for (auto [it, end] = index_.equal_range(HashOf(key)); it != end; ++it) {
    if (At(it->second).key == key) return At(it->second);
  }
  return std::nullopt;
}
void SlotStore::PrefetchIndex(const Key&) const {}
void SlotStore::PrefetchRecord(const Key&) const {}
void SlotStore::Merge(const Record& record) {
  if (auto old = Find(record.key); old && old->version >= record.version) return;
  std::string bytes;
  AppendRecord(record, bytes);
  const uint64_t hash = HashOf(record.key);
  const bool stays = keep_tombstones_ || !record.IsTombstone();
  Erase(record.key);
  if (!stays) return;
  log_[end_] = std::move(bytes);
  index_.emplace(hash, end_);
  Count(At(end_++), 1);
}
bool SlotStore::MergeRun(std::string_view run) {
  while (auto record = TakeRecord(run)) Merge(*record);
  return run.empty();
}
void SlotStore::Erase(const Key& key) {
  for (auto [it, end] = index_.equal_range(HashOf(key)); it != end; ++it) {
    if (At(it->second).key != key) continue;
    Count(At(it->second), -1);
    log_.erase(it->second);
    index_.erase(it);
    return;
  }
}
void SlotStore::KeepTombstones(bool keep) {
  keep_tombstones_ = keep;
  for (auto it = log_.begin(); !keep && it != log_.end();) {
    if (const Record record = At(it++->first); record.IsTombstone()) Erase(record.key);
  }
}
void SlotStore::Expect(size_t) {}
bool SlotStore::Export(LogCursor& cursor, size_t bytes_max, Version newer_than,
                       std::string& out) const {
  auto it = log_.lower_bound(static_cast<uint64_t>(cursor));
  for (size_t seen = 0; it != log_.end() && seen <= bytes_max; ++it) {
    if (At(it->first).version > newer_than) out += it->second;
    seen += it->second.size();
    cursor = LogCursor{it->first + 1};
  }
  return it == log_.end();
}
std::optional<uint32_t> SlotStore::Scan(uint32_t hash_from, size_t count,
                                        absl::FunctionRef<void(const Record&)> visit) const {
  size_t seen = 0;
  for (auto it = index_.lower_bound(uint64_t{hash_from} << 32); it != index_.end(); ++it) {
    const auto hash = static_cast<uint32_t>(it->first >> 32);
    if (seen++ >= count && hash != hash_from) return hash;
    hash_from = hash;
    const Record record = At(it->second);
    if (!record.IsTombstone() && record.key.space == KeySpace::kUser) visit(record);
  }
  return std::nullopt;
}
bool SlotStore::MayHaveExpired(WallMs) const { return expiring_ > 0; }
void SlotStore::VisitExpired(WallMs now, absl::FunctionRef<void(const Record&)> visit) {
  for (const auto& [place, bytes] : log_) {
    if (At(place).ExpiredAt(now)) visit(At(place));
  }
}
size_t SlotStore::RecordCount() const { return records_; }
size_t SlotStore::KeyValueBytes() const { return key_value_bytes_; }
size_t SlotStore::MemoryBytes() const { return memory_bytes_; }
uint64_t SlotStore::Digest() const {
  uint64_t digest = 0;
  for (const auto& [place, bytes] : log_) {
    const Record record = At(place);
    if (!record.IsTombstone() && record.key.space == KeySpace::kUser) digest += HashOf({bytes});
  }
  return digest;
}

}  // namespace gimbal
