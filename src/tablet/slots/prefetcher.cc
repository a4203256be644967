#include "tablet/slots/prefetcher.h"

#include <absl/container/inlined_vector.h>

#include <span>
#include <utility>

#include "base/prefetch.h"

namespace gimbal {

void Prefetcher::Add(Slot slot, const Key& key) {
  PrefetchToWrite(&slots_[slot], 1);
  wanted_[size_++] = {slot, IndexHashOf(slots_.secret(), key)};
}

void Prefetcher::Fetch() {
  const auto group = std::span(wanted_).first(std::exchange(size_, 0));
  for (const Wanted& wanted : group) {
    if (const Copy* copy = slots_[wanted.slot].copy.get()) PrefetchLines(copy, 2);
  }
  absl::InlinedVector<SlotStore::Probe, kKeysMax> probes;
  for (const Wanted& wanted : group) {
    if (const Copy* copy = slots_[wanted.slot].copy.get()) {
      probes.push_back({copy->records.get(), wanted.hash});
    }
  }
  SlotStore::Prefetch(probes, purpose_);
}

}  // namespace gimbal
