#include "wire/abridged_log.h"

#include <algorithm>
#include <tuple>

#include "base/keyed_hash.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// An omission's digest is the sum of these.
uint64_t DigestOf(const Entry& entry) {
  return HashWith({entry.slot, static_cast<uint64_t>(entry.version)}, entry.records);
}

const HeldEntries* Find(const Holdings& holdings, SlotRange slots) {
  const auto found = std::ranges::partition_point(
      holdings, [&](const HeldEntries& held) { return held.slots.last < slots.first; });
  return found != holdings.end() && found->slots.Contains(slots) ? &*found : nullptr;
}

void Omit(LogTail& tail, const HeldEntries& held) {
  Omission omission{.after = std::max(held.after, tail.commit)};
  for (const Entry& entry : tail.pending) {
    if (entry.version <= held.through && EpochOf(entry.version) == EpochOf(held.through)) {
      omission.through = std::max(omission.through, entry.version);
    }
  }
  const size_t omitted = std::erase_if(tail.pending, [&](const Entry& entry) {
    if (!omission.Covers(entry.version)) return false;
    omission.digest += DigestOf(entry);
    return true;
  });
  if (omitted == 0) return;
  Mark("handover.omitted_entries");
  tail.omitted = omission;
}

}  // namespace

Version LastOf(const LogTail& tail) {
  Version last = tail.omitted ? std::max(tail.commit, tail.omitted->through) : tail.commit;
  for (const Entry& entry : tail.pending) last = std::max(last, entry.version);
  return last;
}

Holdings HoldingsOf(const std::vector<LogTail>& tails) {
  Holdings holdings;
  for (const LogTail& tail : tails) {
    if (tail.installed != Epoch{}) holdings.push_back({tail.slots, tail.commit, LastOf(tail)});
  }
  return holdings;
}

void Abridge(std::vector<LogTail>& tails, const Holdings& receivers) {
  for (LogTail& tail : tails) {
    if (const HeldEntries* held = Find(receivers, tail.slots)) Omit(tail, *held);
  }
}

void AbridgeAnswer(std::vector<LogTail>& tails, const Holdings& receivers) {
  for (LogTail& tail : tails) {
    const HeldEntries* held = Find(receivers, tail.slots);
    if (held == nullptr) continue;
    Omit(tail,
         {held->slots, LastOf(tail) <= held->through ? Version{} : held->after, held->through});
  }
}

void Restore(std::vector<LogTail>& tails, const std::vector<LogTail>& own) {
  for (LogTail& tail : tails) {
    if (!tail.omitted) continue;
    std::vector<const Entry*> found;
    uint64_t digest = 0;
    for (const LogTail& one : own) {
      if (!one.slots.Overlaps(tail.slots)) continue;
      for (const Entry& entry : one.pending) {
        if (!tail.slots.Contains(entry.slot) || !tail.omitted->Covers(entry.version)) continue;
        found.push_back(&entry);
        digest += DigestOf(entry);
      }
    }
    if (digest != tail.omitted->digest && !Planted("handover.trusts_an_omission")) continue;
    for (const Entry* entry : found) tail.pending.push_back(*entry);
    std::ranges::sort(tail.pending, {}, [](const Entry& e) { return std::tie(e.slot, e.version); });
    tail.omitted.reset();
  }
}

bool AreWhole(const std::vector<LogTail>& tails) {
  return std::ranges::none_of(tails, [](const LogTail& tail) { return tail.omitted.has_value(); });
}

}  // namespace gimbal
