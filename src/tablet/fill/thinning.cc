#include "tablet/fill/thinning.h"

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "wire/memory_limits.h"

namespace gimbal {
namespace {

using Keys = std::set<std::pair<KeySpace, std::string_view>>;

Keys KeysOfPendingEntries(const Copy& copy) {
  Keys keys;
  for (const Entry& entry : copy.pending) {
    for (std::string_view run = entry.records; const auto record = TakeRecord(run);) {
      keys.emplace(record->key.space, record->key.bytes);
    }
  }
  return keys;
}

}  // namespace

// A thinned copy is no state to go back to. So a member must be whole, or two in a recovery, or
// else the later writes be with the donors of a move. And one that a recovery has limited would be
// void at once.
bool MayThin(const Context& context, const Copy& copy) {
  const Copy* old = copy.CompleteOlder();
  const Tablet* tablet = context.map.FindTablet(copy.slot);
  return old != nullptr && old->ceiling == Copy::kNoCeiling && !old->frozen && tablet != nullptr &&
         (context.map.CountCompleteCopies(*tablet) >= (tablet->IsRecovering() ? kCopies - 1 : 1) ||
          RestsOnItsDonors(context.map, *tablet));
}

bool ThinOldCopy(Context& context, Copy& copy, size_t bytes) {
  Copy& old = *copy.CompleteOlder();
  std::string changes;
  copy.records->Export(copy.compared_through, bytes, {}, changes);
  const Keys pending = KeysOfPendingEntries(old);
  std::string replaced;
  bool has_erased_tombstones = false;
  if (!old.IsThinned()) old.replacing_bytes = 0;
  for (std::string_view run = changes; const std::optional<Record> change = TakeRecord(run);) {
    const std::optional<Record> had = old.records->Find(change->key);
    if (had && had->version >= change->version) continue;
    if (had) {
      AppendRecord({.key = change->key, .version = change->version, .type = ValueType::kTombstone},
                   replaced);
      if (old.replacing_bytes) *old.replacing_bytes += EncodedSize(*change);
    }
    if (change->IsTombstone() && change->version <= copy.since &&
        !pending.contains({change->key.space, change->key.bytes})) {
      copy.records->Erase(change->key);
      has_erased_tombstones = true;
    }
  }
  if (!replaced.empty()) old.Thin(replaced, copy.last_write);
  context.store.PublishGarbage();
  return has_erased_tombstones;
}

}  // namespace gimbal
