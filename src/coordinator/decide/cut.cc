#include "coordinator/decide/cut.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <ranges>
#include <tuple>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal::coordination {
namespace {

using Spans = std::vector<const HeldSpan*>;

// By offset in `slots`.
std::vector<Epoch> LastRecoveries(const Voids& voids, SlotRange slots) {
  std::vector<Epoch> last(slots.Size());
  for (const Void& given_up : voids) {
    for (const Slot slot : given_up.slots.Each()) {
      last[slot - slots.first] = std::max(last[slot - slots.first], given_up.epoch);
    }
  }
  return last;
}

// Adds a Cut or a Void to the last one, if only their slots differ.
template <typename T>
void Append(T next, std::vector<T>& list) {
  if (!list.empty() && list.back().slots.last + 1 == next.slots.first) {
    const SlotRange own = std::exchange(next.slots, list.back().slots);
    if (next == list.back()) {
      list.back().slots.last = own.last;
      return;
    }
    next.slots = own;
  }
  list.push_back(std::move(next));
}

// What the map knows of a tablet's epochs. One that was made anew from the disks begins with an
// epoch that is later than any of theirs.
struct Epochs {
  // The last that is known to have served.
  Epoch started{};
  // The last that may have. One that was proposed only to freeze the tablet has not.
  Epoch proposed{};
};

Epochs EpochsOf(const Tablet& tablet) {
  if (tablet.history.empty()) return {tablet.started ? tablet.epoch : Epoch{}, tablet.epoch};
  return {tablet.history.back().epoch, tablet.frozen ? tablet.history.front().epoch : tablet.epoch};
}

// The logs of a chain from which a later epoch may have gone on, the longest first. An epoch that
// served has inherited or abandoned the entries of those before it. One that did not may have been
// passed over.
struct Logs {
  Spans spans;
  Epoch served{};
};

Logs LogsThatCount(const Spans& chain, const Cut& cut, Epochs epochs) {
  const bool may_be_passed_over = epochs.proposed > cut.installed &&
                                  epochs.started != cut.installed &&
                                  !Planted("loss.trusts_an_unserved_epoch");
  Logs logs{.served = may_be_passed_over ? EpochOf(cut.version) : cut.installed};
  std::ranges::copy_if(chain, std::back_inserter(logs.spans), [&](const HeldSpan* held) {
    return held->span.installed >= logs.served || Planted("loss.revives_abandoned_entries");
  });
  std::ranges::stable_sort(logs.spans, std::greater(),
                           [](const HeldSpan* held) { return held->span.log_end; });
  return logs;
}

// Whether some log has entries after `commit` that the longest is not known to have.
bool AreForked(const Logs& logs, Version commit) {
  return std::ranges::any_of(logs.spans, [&](const HeldSpan* held) {
    const Span& longest = logs.spans.front()->span;
    const Version end = held->span.log_end;
    const auto reaches = [&](Version own) { return EpochOf(own) == EpochOf(end) && own >= end; };
    return end > commit && held->span.installed != longest.installed && !reaches(longest.log_end) &&
           !reaches(longest.first_epochs_end);
  });
}

// If no later epoch can have served, and every log is whole, the shortest has all that was
// acknowledged, and most copies can reach it. Otherwise an epoch that is on no disk may have
// inherited the longest.
Version EndOfLog(const Spans& logs, bool may_lack_an_epoch) {
  const auto is_whole = [](const HeldSpan* held) { return held->span.has_whole_log; };
  if (logs.empty() || Planted("loss.drops_pending_entries")) return {};
  if (Planted("loss.trusts_any_whole_log")) {
    const auto shortest = std::find_if(logs.rbegin(), logs.rend(), is_whole);
    if (shortest != logs.rend()) return (*shortest)->span.log_end;
  }
  const bool is_shortest_enough = !may_lack_an_epoch && std::ranges::all_of(logs, is_whole);
  return (is_shortest_enough ? logs.back() : logs.front())->span.log_end;
}

void AddOnce(NodeId node, Nodes& nodes) {
  if (!Includes(nodes, node)) nodes.push_back(node);
}

// Takes the cut from the chain's last commit point over the pending entries that count. If the logs
// have forked, any branch may have been acknowledged. The cut then keeps to the last epoch that
// served, and the other branches are fragments.
void AddPendingEntries(const Spans& chain, Epochs epochs, Cut& cut) {
  Logs logs = LogsThatCount(chain, cut, epochs);
  if (AreForked(logs, cut.version) && !Planted("loss.drops_a_branch")) {
    Mark("coordinator.found_forked_logs");
    std::erase_if(logs.spans, [&](const HeldSpan* held) {
      if (EpochOf(held->span.log_end) <= logs.served) return false;
      AddOnce(held->node, cut.fragments);
      cut.last_write = std::max(cut.last_write, held->span.log_end);
      return true;
    });
  }
  const Version end = EndOfLog(logs.spans, epochs.proposed > cut.installed);
  cut.is_pending = end > cut.version;
  cut.version = std::max(cut.version, end);
}

// Names a log as one shard has it. A tablet's slots share their log, which has no holes; so an
// entry that is pending for one slot shows that the others, at the same commit point, have missed
// none.
using LogName = std::tuple<NodeId, Epoch, Version, Slot>;

std::optional<LogName> LogOf(const Tablet& tablet, const HeldSpan& held, Slot slot) {
  const Span& span = held.span;
  if (span.is_void || span.since != Version{}) return std::nullopt;
  for (const Membership& epoch : tablet.history) {
    if (epoch.epoch != span.installed || !epoch.slots.Contains(slot)) continue;
    return LogName{held.node, span.installed, span.through, epoch.slots.first};
  }
  if (tablet.epoch != span.installed) return std::nullopt;
  return LogName{held.node, span.installed, span.through, tablet.slots.first};
}

// `spans` are those of one slot, in the order of their `since`. Those that were thinned beyond
// `limit` are left out.
Cut ChooseCut(Slot slot, const Spans& spans, Epoch recovered, Epochs epochs,
              Version limit = Version{UINT64_MAX}) {
  Cut cut{.slots = {slot, slot}};
  Spans chain;
  Spans rest;
  Version reach{};
  for (const HeldSpan* held : spans) {
    const Span& span = held->span;
    const bool joins = span.since <= reach || Planted("loss.joins_copies_across_a_gap");
    if (!joins || span.is_void || span.thinned_through > limit) {
      rest.push_back(held);
      continue;
    }
    chain.push_back(held);
    reach = std::max(reach, span.reach);
    cut.version = std::max(cut.version, span.through);
    cut.installed = std::max(cut.installed, span.installed);
  }
  AddPendingEntries(chain, epochs, cut);
  const auto lacks_keys = [&](const HeldSpan* held) {
    return held->span.thinned_through > cut.version;
  };
  if (std::ranges::any_of(chain, lacks_keys)) {
    return ChooseCut(slot, spans, recovered, epochs, cut.version);
  }
  cut.has_copy = !chain.empty();

  std::ranges::stable_sort(chain, std::greater(), [](const HeldSpan* held) {
    return std::pair(held->span.through, held->span.saved_at);
  });
  // A server that was cut off still runs, but knows nothing of the epochs since.
  const auto is_current = [&](const HeldSpan* held) {
    return held->span.saved_at == 0 && held->span.installed == cut.installed;
  };
  if (cut.has_copy &&
      (chain.front()->span.saved_at != 0 || std::ranges::none_of(chain, is_current))) {
    for (const HeldSpan* held : chain) cut.saved_at = std::max(cut.saved_at, held->span.saved_at);
  }
  cut.was_closed = std::ranges::all_of(chain, [&](const HeldSpan* held) {
    const Span& span = held->span;
    return span.installed < cut.installed || (span.has_whole_log && span.saved_at != 0);
  });
  for (const HeldSpan* held : chain) AddOnce(held->node, cut.sources);

  for (const HeldSpan* held : rest) {
    const Span& span = held->span;
    // The chain has all that the last recovery kept.
    if (span.is_void && cut.installed >= recovered) continue;
    cut.has_gap |= !span.is_void && span.thinned_through <= limit;
    if (span.last_write <= cut.version || Planted("loss.hides_fragments")) continue;
    AddOnce(held->node, cut.fragments);
    cut.last_write = std::max(cut.last_write, span.last_write);
  }
  return cut;
}

}  // namespace

std::vector<Cut> ChooseCuts(const Tablet& tablet, std::span<const HeldSpan> spans) {
  const Slot first = tablet.slots.first;
  std::vector<Spans> by_slot(tablet.slots.Size());
  std::map<LogName, Version> log_ends;
  for (const HeldSpan& held : spans) {
    CHECK(tablet.slots.Contains(held.span.slots));
    const std::optional<LogName> log = LogOf(tablet, held, held.span.slots.first);
    if (log && EpochOf(held.span.log_end) == held.span.installed) {
      log_ends[*log] = std::max(log_ends[*log], held.span.log_end);
    }
    for (const Slot slot : held.span.slots.Each()) by_slot[slot - first].push_back(&held);
  }
  const std::vector<Epoch> recovered = LastRecoveries(tablet.voids, tablet.slots);
  std::vector<Cut> cuts;
  for (const Slot slot : tablet.slots.Each()) {
    Spans& own = by_slot[slot - first];
    std::ranges::stable_sort(own, {}, [](const HeldSpan* held) { return held->span.since; });
    Cut cut = ChooseCut(slot, own, recovered[slot - first], EpochsOf(tablet));
    for (const HeldSpan* held : own) {
      const std::optional<LogName> log = LogOf(tablet, *held, slot);
      if (!log || held->span.log_end > cut.version) continue;
      cut.unwritten_through = std::max(cut.unwritten_through, log_ends[*log]);
    }
    Append(std::move(cut), cuts);
  }
  return cuts;
}

Voids VoidsOf(std::span<const Cut> cuts, Epoch epoch) {
  Voids voids;
  for (const Cut& cut : cuts) {
    CHECK(cut.version < StartOf(epoch));
    Append(Void{cut.slots, cut.version, cut.is_pending, epoch}, voids);
  }
  return voids;
}

Voids ForgottenVoids(std::span<const HeldSpan> spans) {
  // A void that has not shrunk lets more copies count.
  std::map<std::pair<Epoch, Slot>, Void> best;
  for (const HeldSpan& held : spans) {
    for (Void given_up : held.span.unknown_voids) {
      for (const Slot slot : held.span.slots.Each()) {
        given_up.slots = {slot, slot};
        Void& known = best.try_emplace({given_up.epoch, slot}, given_up).first->second;
        if (known.cut < given_up.cut) known = given_up;
      }
    }
  }
  Voids voids;
  for (const Void& given_up : best | std::views::values) Append(given_up, voids);
  return voids;
}

Voids Shrunk(const Voids& voids, SlotRange slots) {
  if (voids.empty() || Planted("loss.voids_end_with_the_recovery")) return {};
  const std::vector<Epoch> recovered = LastRecoveries(voids, slots);
  Voids shrunk;
  for (const Slot slot : slots.Each()) {
    const Epoch epoch = recovered[slot - slots.first];
    if (epoch != Epoch{}) Append(Void{.slots = {slot, slot}, .epoch = epoch}, shrunk);
  }
  return shrunk;
}

}  // namespace gimbal::coordination
