#include "tablet/slots/absent_keys.h"

#include <optional>
#include <utility>

#include "wire/timing.h"

namespace gimbal {
namespace {

bool Has(const SlotStore* generation, uint64_t copy, const Key& key) {
  if (generation == nullptr) return false;
  const std::optional<Record> found = generation->Find(key);
  return found && found->version == Version{copy};
}

}  // namespace

void AbsentKeys::Add(uint64_t copy, const Key& key, size_t generation_bytes) {
  if (newer_ != nullptr && newer_->MemoryBytes() >= generation_bytes) DropOlder();
  changed_at_ = ticked_at_;
  if (newer_ == nullptr) {
    newer_ = store_.Create();
    newer_->KeepTombstones(true);
  }
  // ONCE records of different slots can have the same key, and the higher id would win.
  if (key.space != KeySpace::kUser) newer_->Erase(key);
  newer_->Merge({.key = key, .version = Version{copy}, .type = ValueType::kTombstone});
}

bool AbsentKeys::Contains(uint64_t copy, const Key& key) const {
  return Has(newer_.get(), copy, key) || Has(older_.get(), copy, key);
}

void AbsentKeys::Clear() {
  DropOlder();
  DropOlder();
}

void AbsentKeys::Tick(Instant now) {
  ticked_at_ = now;
  if (now >= changed_at_ + kHoldMax) DropOlder();
}

void AbsentKeys::DropOlder() {
  changed_at_ = ticked_at_;
  if (older_ != nullptr) store_.Discard(std::move(older_));
  older_ = std::move(newer_);
}

}  // namespace gimbal
