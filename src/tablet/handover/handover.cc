#include "tablet/handover/handover.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <utility>

#include "base/marks.h"
#include "wire/abridged_log.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr Duration kSealPatience = 10ms;
// Reads wait for these, though writes would have to wait anyway.
constexpr int kDetourAttemptsMax = 3;

// A move's target faults its first pages in before the requests come: the burst in which it does
// can hold up the whole process for milliseconds. A repair does not wait.
constexpr size_t kWarmBytes = 4 * 1024 * 1024;
constexpr Duration kWarmingMax = 40ms;

// Several times what a write that has waited out a silence costs a shard, from seal to reply.
const Duration kSpreadPerEntry = 1us * (getenv("SPREAD") ? atoi(getenv("SPREAD")) : 0);
// A backlog that is not worth this much delays no auction.
constexpr Duration kSpreadMin = 10ms;
constexpr Duration kSpreadMax = 250ms;
// For a tick and the handover itself.
constexpr Duration kLastTurnBeforeReadsStop = 20ms;

// A tablet's reads wait from its seal until its start. If all of a silent zone's tablets were sealed
// at once, that would take as long as all their backlogs together. So they take turns, while the old
// epochs can still be read. See journal/failovers-take-turns.md.
Instant TurnToSeal(const Context& context, const Replicas& replicas, const Tablet& proposal,
                   size_t backlog) {
  const Instant now = context.clock.Now();
  const auto is_silent = [&](NodeId one) {
    return !context.map.IsLive(one.server) && !context.map.HasDied(one.server);
  };
  const auto old = replicas.Overlapping(proposal.slots);
  if (old.empty() || std::ranges::none_of(old.front().members(), is_silent)) return now;
  const Promises& promises = old.front().promises();
  if (!promises.Hold(now)) return now;
  const Duration spread =
      std::min({kSpreadPerEntry * static_cast<int64_t>(backlog), kSpreadMax,
                *promises.ConfirmedAt() + kOverduePromise - kLastTurnBeforeReadsStop - now});
  if (spread < kSpreadMin) return now;
  Mark("handover.awaited_its_turn");
  // Steps of the golden ratio spread any run of tablets evenly, with no word between their owners.
  const auto place = context.map.FindTablet(proposal.slots.first) - context.map.tablets().data();
  return now + spread * (place * 55 % 89) / 89;
}

}  // namespace

Handover::Handover(Context& context, Peers& peers, const Replicas& replicas, Tablet proposal,
                   size_t backlog)
    : context_(context),
      peers_(peers),
      replicas_(replicas),
      proposal_(std::move(proposal)),
      began_(context.clock.Now()),
      turn_at_(TurnToSeal(context, replicas, proposal_, backlog)) {
  Mark("handover.began");
  for (const Membership& membership : proposal_.history) {
    for (const NodeId member : membership.members) {
      if (!Includes(past_.members, member)) past_.members.push_back(member);
    }
  }
  // They have no log to choose, but know the last writes, which spare most members a pull.
  if (proposal_.recovery == RecoveryStage::kAtCut) {
    for (const NodeId donor : proposal_.donors) {
      if (!Includes(past_.members, donor)) past_.members.push_back(donor);
    }
  }
  // This also opens the connections, outside the pause.
  peers_.PingSoon(proposal_.members);
  peers_.PingSoon(past_.members);
}

void Handover::OnSealed(NodeId from, Sealed sealed) {
  if (!Includes(past_.members, from) || answers_.contains(from)) return;
  CountDownPromises(context_.clock.Now());
  answers_[from] = std::move(sealed.tails);
  if (const auto own = answers_.find(context_.self); own != answers_.end()) {
    for (auto& [member, tails] : answers_) Restore(tails, own->second);
  }
  past_.holdings[from] = std::move(sealed.has);
  if (answers_.size() == past_.members.size()) awaits_detours_until_ = {};
  if (!sealed.last_writes.empty() && !proposal_.filling.empty()) {
    last_writes_[from] = std::move(sealed.last_writes);
  }
}

// A promise runs out while the other answers are awaited, too. It ends with its holder.
void Handover::CountDownPromises(Instant now) {
  const Duration passed = now - std::exchange(counted_down_to_, now);
  // Only members can use a promise. So if all are sealed, any other holder is the ancestor of an
  // heir among them, which has stopped for good. A recovery's history lacks those that it gave up.
  const bool all_are_sealed = answers_.size() == past_.members.size() && !proposal_.IsRecovering();
  for (auto& [member, tails] : answers_) {
    for (LogTail& tail : tails) {
      for (OpenPromise& promise : tail.promises) {
        const ServerId holder = promise.holder.server;
        const bool has_ended = context_.map.HasDied(holder) ||
                               (!context_.map.IsLive(holder) &&
                                (all_are_sealed || Planted("handover.takes_down_for_dead")));
        promise.remaining =
            has_ended ? Duration{} : std::max(promise.remaining - passed, Duration{});
      }
    }
  }
}

bool Handover::NeedsWarming(Instant now) const {
  return proposal_.IsMoving() && Includes(proposal_.filling, context_.self) &&
         now - began_ < kWarmingMax && !context_.store.Warm(kWarmBytes);
}

// Seals stop the old epoch, so they wait until there is a prospect of starting the new one.
bool Handover::MaySeal() const {
  const auto answered = [&](NodeId member) { return peers_.HasAnswered(member, began_); };
  return std::ranges::all_of(proposal_.members, answered) &&
         (proposal_.history.empty() || std::ranges::any_of(past_.members, answered) ||
          (proposal_.IsRecovering() && Planted("loss.covers_later_epochs")));
}

// An answer can be megabytes. It is lost, and not just slow, if a later ping's has got through.
void Handover::SendSeals(Instant now) {
  for (const NodeId member : past_.members) {
    if (answers_.contains(member)) continue;
    const auto [sent, first] = seals_sent_at_.emplace(member, now);
    const Instant overdue = sent->second + kSealPatience;
    if (!first && (now < overdue || !peers_.HasAnswered(member, overdue))) continue;
    sent->second = now;
    context_.outbox.Send(member, Seal{ref(), {}, member == context_.self ? Holdings() : has_});
  }
}

void Handover::AskForWholeLogs(Instant now) {
  Mark("handover.asked_for_whole_logs");
  has_.clear();
  std::erase_if(answers_, [](const auto& answer) { return !AreWhole(answer.second); });
  std::erase_if(last_writes_, [&](const auto& told) { return !answers_.contains(told.first); });
  seals_sent_at_.clear();
  SendSeals(now);
}

// One answer from each epoch is safe, but every member that answers is one whose promises need
// not be waited out, and the old owner's log is the longest.
// One that the coordinator cannot hear, and so calls down, may well be answering here.
bool Handover::WorthWaitingFor(NodeId earlier) const {
  if (answers_.contains(earlier) || peers_.IsSilent(earlier)) return false;
  if (context_.map.HasDied(earlier.server)) return false;
  return context_.map.IsLive(earlier.server) ||
         peers_.HasAnswered(earlier, context_.clock.Now() - 2 * kPingInterval);
}

// With only one member sealed, its promises to the others must run out wholly. But if those are
// recent it hears the others, and can pass a seal on. Returns whether it has been asked to.
bool Handover::TryDetours(const std::vector<LogTail>& chosen, Instant now) {
  if (detour_attempts_ == kDetourAttemptsMax) return false;
  std::set<NodeId> holders;
  for (const LogTail& tail : chosen) {
    for (const OpenPromise& promise : tail.promises) {
      if (promise.remaining > kPromise + kPromiseMargin &&
          Includes(past_.members, promise.holder)) {
        holders.insert(promise.holder);
      }
    }
  }
  for (const NodeId holder : holders) {
    for (const auto& [sealed, tails] : answers_) {
      if (sealed == context_.self) continue;
      Mark("handover.took_a_detour");
      context_.outbox.Send(sealed, Seal{ref(), Detour{context_.self, holder}});
      awaits_detours_until_ = now + kPingInterval;
    }
  }
  if (now >= awaits_detours_until_) return false;
  ++detour_attempts_;
  return true;
}

std::optional<Install> Handover::Advance(Instant now) {
  if (!past_.sealing_began) {
    warming_ = NeedsWarming(now);
    if (warming_ || now < turn_at_ || !MaySeal()) return std::nullopt;
    Mark("handover.sealing");
    past_.sealing_began = now;
    const std::optional<ClusterClock::Time> time = context_.time.Now();
    sealed_at_ = time ? time->earliest : context_.clock.WallNow();
    if (Includes(past_.members, context_.self)) has_ = replicas_.HeldIn(proposal_.slots);
  }
  SendSeals(now);
  const auto is_awaited = [&](NodeId member) { return WorthWaitingFor(member); };
  if (detour_attempts_ == 0 ? std::ranges::any_of(past_.members, is_awaited)
                            : now < awaits_detours_until_) {
    return std::nullopt;
  }
  CountDownPromises(now);
  auto tails = ChooseLog(proposal_, answers_);
  if (tails && !AreWhole(*tails)) AskForWholeLogs(now);
  if (!tails || !AreWhole(*tails) || TryDetours(*tails, now)) return std::nullopt;
  Mark("handover.chose_a_log");
  LastWrites last_writes = ChooseLastWrites(*tails, answers_, last_writes_);
  return Install{ref(),           proposal_.members, std::move(*tails), std::move(last_writes),
                 proposal_.voids, sealed_at_,        proposal_.role};
}

}  // namespace gimbal
