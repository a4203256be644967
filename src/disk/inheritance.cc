#include "disk/inheritance.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "tablet/log/promises.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// These keep a report small.
constexpr size_t kAncestorsMax = 8;
constexpr size_t kAncestorsWithoutMapMax = 2 * kAncestorsMax;

std::vector<Copy*> PutInTable(const Context& context, Loaded& loaded, SlotTable& slots) {
  // The last incarnation may have given promises just before it stopped. It cannot be sealed, so
  // one in its name makes the next epoch wait them all out.
  const auto promises = std::make_shared<GivenPromises>();
  if (!loaded.heir_of.empty()) {
    promises->push_back(
        PromiseTo({loaded.heir_of.front(), context.self.shard}, context.clock.Now(), kPromise));
  }
  std::vector<Copy*> images;
  for (auto& copy : loaded.copies) {
    copy->promises = promises;
    images.push_back(copy.get());
    slots.AddLoaded(std::move(copy));
  }
  return images;
}

// The last epochs of a slot's loaded copies, and of those of them that are complete.
struct LoadedEpochs {
  Epoch any{};
  Epoch complete{};
  bool operator==(const LoadedEpochs&) const = default;
};

LoadedEpochs EpochsOf(const Copy* copy) {
  LoadedEpochs last;
  for (; copy != nullptr; copy = copy->older.get()) {
    if (!copy->loaded) continue;
    last.any = std::max(last.any, copy->installed);
    if (copy->IsComplete()) last.complete = std::max(last.complete, copy->installed);
  }
  return last;
}

// A partial copy and an older complete one are listed apart, with the same range, since the writes
// between the two may be only on other disks.
std::vector<Holding> ListHoldings(const SlotTable& slots) {
  std::vector<Holding> holdings;
  Slot first = 0;
  for (const Slot slot : kAllSlots.Each()) {
    const LoadedEpochs last = EpochsOf(slots[slot].copy.get());
    if (slot != kAllSlots.last && EpochsOf(slots[slot + 1].copy.get()) == last) continue;
    if (last.any > last.complete) holdings.push_back({{first, slot}, last.any, false});
    if (last.complete != Epoch{}) holdings.push_back({{first, slot}, last.complete, true});
    first = slot + 1;
  }
  return holdings;
}

}  // namespace

Inheritance::Inheritance(const Context& context, SlotTable& slots, Loaded& loaded)
    : context_(context),
      slots_(slots),
      status_{.cluster = loaded.end.cluster,
              .map_version = loaded.end.map_version,
              .saved_at = loaded.end.written_at,
              .records_loaded = context.store.RecordCount(),
              .heir_of = loaded.heir_of,
              .failed_after = loaded.failed_after},
      copies_(PutInTable(context, loaded, slots)),
      awaits_map_(!copies_.empty()) {}

void Inheritance::OnMapChanged(absl::FunctionRef<void()> before_freeing) {
  const ClusterMap& map = context_.map;
  if (!awaits_map_ || map.tablets().empty()) return;
  if (map.cluster() != status_.cluster && !Planted("disk.donates_foreign_files")) {
    Mark("disk.was_another_clusters");
    status_.heir_of.clear();
    before_freeing();
    slots_.FreeAllLoaded();
  } else if (IsAheadOf(Status(), map)) {
    return;
  }
  status_.cluster = map.cluster();
  status_.map_version = 0;
  awaits_map_ = false;
}

std::vector<ServerId> Inheritance::Lineage() const {
  std::vector<ServerId> lineage = status_.heir_of;
  lineage.insert(lineage.begin(), context_.self.server);
  lineage.resize(std::min(lineage.size(), awaits_map_ ? kAncestorsWithoutMapMax : kAncestorsMax));
  return lineage;
}

bool Inheritance::CanPassOnLineage() const {
  return !status_.heir_of.empty() && status_.heir_of.size() < kAncestorsWithoutMapMax;
}

const DiskStatus& Inheritance::Status() {
  const size_t loaded = slots_.loaded_count();
  if (std::exchange(copies_listed_, loaded) != loaded) status_.holdings = ListHoldings(slots_);
  return status_;
}

}  // namespace gimbal
