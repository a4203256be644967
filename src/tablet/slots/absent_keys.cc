#include "tablet/slots/absent_keys.h"

#include <fmt/format.h>

#include <optional>
#include <string>
#include <utility>

#include "wire/timing.h"

namespace gimbal {
namespace {

// A user's key belongs to one slot, but every slot has a floor of the same name, for example.
Key Distinct(uint64_t copy, const Key& key, std::string& buffer) {
  if (key.space == KeySpace::kUser) return key;
  buffer = fmt::format("{:x}:{}", copy, key.bytes);
  return {buffer, key.space};
}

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
  std::string buffer;
  newer_->Merge({.key = Distinct(copy, key, buffer),
                 .version = Version{copy},
                 .type = ValueType::kTombstone});
}

bool AbsentKeys::Contains(uint64_t copy, const Key& key) const {
  std::string buffer;
  const Key distinct = Distinct(copy, key, buffer);
  return Has(newer_.get(), copy, distinct) || Has(older_.get(), copy, distinct);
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
