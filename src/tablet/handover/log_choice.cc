#include "tablet/handover/log_choice.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>

#include "base/marks.h"
#include "wire/abridged_log.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// Cuts the proposal wherever the history, the cut or an answer changes, as after a merge.
std::vector<SlotRange> Pieces(const Tablet& proposal, const SealAnswers& answers) {
  std::set<Slot> lasts{proposal.slots.last};
  for (const Membership& earlier : proposal.history) {
    if (earlier.slots.Overlaps(proposal.slots)) {
      lasts.insert(earlier.slots.Intersect(proposal.slots).last);
    }
  }
  if (proposal.recovery == RecoveryStage::kAtCut) {
    for (const Void& given_up : proposal.voids) lasts.insert(given_up.slots.last);
  }
  for (const auto& [node, tails] : answers) {
    for (const LogTail& tail : tails) lasts.insert(tail.slots.last);
  }
  std::vector<SlotRange> pieces;
  Slot first = proposal.slots.first;
  for (const Slot last : lasts) {
    pieces.push_back({first, last});
    first = last + 1;
  }
  return pieces;
}

const LogTail& TailAt(const std::vector<LogTail>& tails, Slot slot) {
  return *std::ranges::partition_point(tails,
                                       [&](const LogTail& t) { return t.slots.last < slot; });
}

// Any of an epoch's logs is safe; the longest abandons no write that a client is waiting for.
auto Length(const LogTail& tail) { return std::tuple(tail.installed, LastOf(tail), tail.commit); }

// For how long a second member of the chosen log's epoch has fresh promises out to those that were
// not sealed. Nothing if no second member was sealed.
std::optional<Duration> FreshAtASecond(const Membership& epoch, const LogTail& chosen, Slot slot,
                                       const SealAnswers& answers) {
  if (Planted("handover.one_seal_ends_overdue_promises")) return Duration{};
  for (const auto& [member, tails] : answers) {
    const LogTail& tail = TailAt(tails, slot);
    if (&tail == &chosen || tail.installed != chosen.installed || !Includes(epoch.members, member))
      continue;
    Duration longest{};
    for (const OpenPromise& promise : tail.promises) {
      if (!answers.contains(promise.holder)) longest = std::max(longest, promise.FreshFor());
    }
    return Planted("handover.waits_for_one_giver") ? Duration{} : longest;
  }
  return std::nullopt;
}

// A holder stops reading when one of its promises is over, or when two are overdue.
LogTail Narrow(const LogTail& tail, SlotRange piece, const SealAnswers& answers,
               std::optional<Duration> fresh_at_a_second) {
  LogTail narrow{.slots = piece, .installed = tail.installed, .commit = tail.commit};
  narrow.omitted = tail.omitted;
  for (const Entry& entry : tail.pending) {
    if (piece.Contains(entry.slot) && !Planted("handover.drops_pending_entries")) {
      narrow.pending.push_back(entry);
    }
  }
  for (const OpenPromise& promise : tail.promises) {
    if (answers.contains(promise.holder)) continue;
    const Duration wait = fresh_at_a_second.value_or(promise.remaining);
    narrow.promises.push_back(
        {promise.holder, std::clamp(wait, promise.FreshFor(), promise.remaining)});
  }
  return narrow;
}

// Members that were given up could not be sealed, so whatever they were promised is waited out.
std::optional<LogTail> TailAtCut(const Tablet& proposal, SlotRange piece) {
  const auto newest_first = std::views::reverse(proposal.voids);
  const auto last = std::ranges::find_if(
      newest_first, [&](const Void& given_up) { return given_up.slots.Contains(piece); });
  if (last == newest_first.end()) return std::nullopt;
  Mark("handover.went_on_from_the_cut");
  return LogTail{.slots = piece,
                 .commit = last->cut,
                 .promises = {{NodeId{}, kOverduePromise + kOverduePromiseMargin}}};
}

std::optional<LogTail> ChooseForPiece(const Tablet& proposal, SlotRange piece,
                                      const SealAnswers& answers) {
  for (const Membership& earlier : proposal.history) {
    if (!earlier.slots.Contains(piece)) continue;
    const LogTail* best = nullptr;
    for (const NodeId member : earlier.members) {
      const auto answer = answers.find(member);
      if (answer == answers.end()) continue;
      const LogTail& tail = TailAt(answer->second, piece.first);
      if (best == nullptr || Length(tail) > Length(*best)) best = &tail;
    }
    if (best == nullptr) {
      if (Planted("handover.skips_an_unsealed_epoch")) continue;
      if (proposal.IsRecovering() && Planted("loss.covers_later_epochs"))
        return TailAtCut(proposal, piece);
      return std::nullopt;
    }
    if (best->installed >= earlier.epoch) {
      return Narrow(*best, piece, answers, FreshAtASecond(earlier, *best, piece.first, answers));
    }
    Mark("handover.fell_back");
  }
  if (proposal.recovery == RecoveryStage::kAtCut) return TailAtCut(proposal, piece);
  if (proposal.settled == Epoch{} && proposal.voids.empty())
    return LogTail{.slots = piece};  // No epoch has ever served.
  // One has, so those who answered have lost their copies, or the map is out of date.
  return std::nullopt;
}

}  // namespace

std::optional<std::vector<LogTail>> ChooseLog(const Tablet& proposal, const SealAnswers& answers) {
  std::vector<LogTail> tails;
  for (const SlotRange piece : Pieces(proposal, answers)) {
    auto tail = ChooseForPiece(proposal, piece, answers);
    if (!tail) return std::nullopt;
    tails.push_back(std::move(*tail));
  }
  return tails;
}

LastWrites ChooseLastWrites(const std::vector<LogTail>& chosen, const SealAnswers& answers,
                            const std::map<NodeId, LastWrites>& told) {
  if (told.empty()) return {};
  const Slot first = chosen.front().slots.first;
  LastWrites last_writes(chosen.back().slots.last - first + 1, kUnknownWrite);
  for (const LogTail& tail : chosen) {
    for (const auto& [member, its_own] : told) {
      const LogTail& its_tail = TailAt(answers.at(member), tail.slots.first);
      if (its_tail.commit != tail.commit) continue;
      for (const Slot slot : tail.slots.Each()) {
        last_writes[slot - first] = std::min(last_writes[slot - first], its_own[slot - first]);
      }
    }
  }
  return last_writes;
}

}  // namespace gimbal
