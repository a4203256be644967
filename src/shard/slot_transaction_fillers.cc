// The part of a transaction that takes several versions for one entry's writes.

#include "base/check.h"
#include "base/once.h"
#include "shard/slot_transaction.h"

namespace gimbal {
namespace {

// No outcome has a key of this length. It expires and is forgotten as one.
constexpr Key kFillerKey{"filler", KeySpace::kOnce};
constexpr Duration kWorkPerFiller = 300ns;

}  // namespace

void SlotTransaction::SkipVersions(size_t count) {
  CHECK(!wrote());
  meter().Charge(static_cast<int64_t>(count) * kWorkPerFiller);
  // Now, while the request can still be held for it.
  ReadTime();
  skipped_versions_ = count;
}

Entry SlotTransaction::FillerAt(Version version) const {
  Entry entry{.slot = slot_, .version = version};
  AppendRecord({kFillerKey, {}, version, ValueType::kString, Now() + once::kLifetime / 1ms},
               entry.records);
  return entry;
}

}  // namespace gimbal
