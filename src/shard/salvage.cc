#include "shard/salvage.h"

#include "base/marks.h"
#include "tablet/log/replica.h"

namespace gimbal {
namespace {

// Of the log that one step looks at.
constexpr size_t kStepBytes = 64 * 1024;

// Copies are taken in the order of their ids, which a change of members leaves alone.
const Copy* FirstCopyFrom(uint64_t id, const SlotState& state) {
  const Copy* first = nullptr;
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    if (copy->id >= id && (first == nullptr || copy->id < first->id)) first = copy;
  }
  return first;
}

void AddPending(const SlotState& state, const Copy& copy, VersionRange versions, std::string& out) {
  const auto add = [&](const Entry& entry) {
    if (entry.slot == copy.slot && versions.Contains(entry.version)) out += entry.records;
  };
  for (const Entry& entry : copy.pending) add(entry);
  if (state.replica == nullptr || state.copy.get() != &copy) return;
  for (const Entry& entry : state.replica->log().entries()) add(entry);
}

}  // namespace

std::optional<SalvageStep> SalvageSome(const SlotState& state, Version after,
                                       SalvageCursor cursor) {
  const Copy* copy = FirstCopyFrom(cursor.copy, state);
  if (cursor.copy != 0 && (copy == nullptr || copy->id != cursor.copy)) return std::nullopt;
  SalvageStep step;
  if (copy == nullptr) return step;

  VersionRange versions{.after = after};
  // A void that has shrunk no longer says where its cut was.
  if (copy->ceiling != Version{}) versions.through = copy->ceiling;
  // Entries may commit between steps, but then they are in the log that the sweep has yet to see.
  LogCursor position{cursor.position};
  if (!copy->records->Export(position, kStepBytes, versions, step.records)) {
    step.next = {copy->id, static_cast<uint64_t>(position)};
    return step;
  }
  if (!Planted("salvage.omits_pending_entries")) AddPending(state, *copy, versions, step.records);
  if (const Copy* next = FirstCopyFrom(copy->id + 1, state)) step.next.copy = next->id;
  return step;
}

}  // namespace gimbal
