#include "cli/admin/slot_copies.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace gimbal {

void SlotCopies::Add(size_t copy, std::string_view run) {
  for (const char* start = run.data(); const std::optional<Record> record = TakeRecord(run);
       start = run.data()) {
    // Each server forgets the outcomes of ONCE requests in its own time.
    if (record->key.space == KeySpace::kOnce) continue;
    Held& held = keys_.try_emplace({record->key.space, std::string(record->key.bytes)}, copies_)
                     .first->second[copy];
    if (record->version <= held.version) continue;
    held = {record->version, record->expires_at,
            record->IsTombstone() ? 0 : DigestOf({start, run.data()}) | 1};
  }
}

std::vector<SlotCopies::Difference> SlotCopies::Differences(WallMs now) const {
  std::vector<Difference> found;
  const auto digest_of = [&](const Held& held) {
    return held.expires_at != 0 && held.expires_at <= now ? 0 : held.digest;
  };
  for (const auto& [key, copies] : keys_) {
    if (std::ranges::adjacent_find(copies, std::not_equal_to(), digest_of) == copies.end())
      continue;
    Difference& difference = found.emplace_back();
    if (key.first == KeySpace::kUser) difference.key = key.second;
    difference.fingerprint = absl::HashOf(key);
    for (const Held& held : copies) {
      difference.versions.push_back(digest_of(held) == 0 ? Version{} : held.version);
      difference.fingerprint = absl::HashOf(difference.fingerprint, digest_of(held));
    }
  }
  std::ranges::sort(found, std::greater(), &Difference::key);
  return found;
}

}  // namespace gimbal
