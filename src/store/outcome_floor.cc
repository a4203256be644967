#include "store/outcome_floor.h"

#include <algorithm>
#include <cstring>
#include <type_traits>
#include <vector>

namespace gimbal {

static_assert(std::has_unique_object_representations_v<OutcomeFloor> && sizeof(OutcomeFloor) == 16);

OutcomeFloor OutcomeFloor::In(const std::optional<Record>& record) {
  OutcomeFloor floor;
  if (record && record->value.size() == sizeof floor) {
    std::memcpy(&floor, record->value.data(), sizeof floor);
  }
  return floor;
}

std::string OutcomeFloor::Encoded() const {
  return {reinterpret_cast<const char*>(this), sizeof *this};
}

void OutcomeFloor::RaiseTo(const OutcomeFloor& other) {
  through = std::max(through, other.through);
  expiry = std::max(expiry, other.expiry);
}

void ForgetOutcomes(SlotStore& store) {
  const OutcomeFloor floor = OutcomeFloor::In(store.Find(OutcomeFloor::kKey));
  if (!store.MayHaveExpired(floor.expiry)) return;
  do {
    std::vector<std::string> keys;
    store.VisitExpired(floor.expiry, [&](const Record& record) {
      if (floor.Covers(record)) keys.emplace_back(record.key.bytes);
    });
    for (const std::string& key : keys) store.Erase({key, KeySpace::kOnce});
  } while (store.InRoundOfExpiry());
}

}  // namespace gimbal
