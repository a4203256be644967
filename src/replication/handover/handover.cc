#include "replication/handover/handover.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "protocol/timing.h"

namespace gimbal {
namespace {

// A seal is sent again if a ping that left this much later has been answered first. Requests are
// held meanwhile, so it is short.
constexpr Duration kSealTimeout = 10ms;

// A move's target faults its first pages in before the requests come: the burst in which it does
// can hold up the whole process for milliseconds. A repair does not wait.
constexpr size_t kWarmBytes = 4 * 1024 * 1024;
constexpr Duration kWarmingMax = 40ms;

}  // namespace

Handover::Handover(Context& context, Peers& peers, Tablet proposal)
    : context_(context),
      peers_(peers),
      proposal_(std::move(proposal)),
      began_(context.clock.Now()) {
  Mark("handover.began");
  for (const Membership& membership : proposal_.history) {
    for (const NodeId member : membership.members) {
      if (!Includes(earlier_, member)) earlier_.push_back(member);
    }
  }
  // This also opens the connections, outside the pause.
  peers_.PingSoon(proposal_.members);
  peers_.PingSoon(earlier_);
}

void Handover::OnSealed(NodeId from, const Sealed& sealed) {
  if (!Includes(earlier_, from)) return;
  CountDownLeases(context_.clock.Now());
  answers_.emplace(from, sealed.tails);
}

// A lease runs out while the other answers are awaited, too.
void Handover::CountDownLeases(Instant now) {
  const Duration passed = now - std::exchange(counted_down_to_, now);
  for (auto& [member, tails] : answers_) {
    for (LogTail& tail : tails) {
      for (OpenLease& lease : tail.leases) {
        lease.remaining = std::max(lease.remaining - passed, Duration{});
      }
    }
  }
}

bool Handover::NeedsWarming(Instant now) const {
  return proposal_.move != MoveId{} && Includes(proposal_.filling, context_.self) &&
         now - began_ < kWarmingMax && !context_.store.Warm(kWarmBytes);
}

// Seals stop the old epoch, so they wait until there is a prospect of starting the new one.
bool Handover::MaySeal() const {
  const auto answered = [&](NodeId member) { return peers_.HasAnswered(member, began_); };
  return std::ranges::all_of(proposal_.members, answered) &&
         (earlier_.empty() || proposal_.accept_loss || std::ranges::any_of(earlier_, answered));
}

// An answer can be megabytes, so a seal is repeated only when it is lost and not just slow. That is
// known once a later ping has been answered.
void Handover::SendSeals(Instant now) {
  for (const NodeId member : earlier_) {
    if (answers_.contains(member)) continue;
    const auto [sent, first] = seals_sent_at_.emplace(member, now);
    const Instant overdue = sent->second + kSealTimeout;
    if (!first && (now < overdue || !peers_.HasAnswered(member, overdue))) continue;
    sent->second = now;
    context_.outbox.Send(member, Seal{ref()});
  }
}

// One answer from each epoch is safe. But the leases of a member that answers need not be waited
// out, and the old owner's log is the longest. A member that the coordinator cannot hear, and so
// calls down, may still be answering this shard.
bool Handover::WorthWaitingFor(NodeId earlier) const {
  if (answers_.contains(earlier) || peers_.IsSilent(earlier)) return false;
  return context_.map.IsLive(earlier.server) ||
         peers_.HasAnswered(earlier, context_.clock.Now() - 2 * kPingInterval);
}

std::optional<Install> Handover::Advance(Instant now) {
  if (!sealing_began_) {
    warming_ = NeedsWarming(now);
    if (warming_ || !MaySeal()) return std::nullopt;
    Mark("handover.sealing");
    sealing_began_ = now;
  }
  SendSeals(now);
  if (std::ranges::any_of(earlier_, [&](NodeId member) { return WorthWaitingFor(member); })) {
    return std::nullopt;
  }
  CountDownLeases(now);
  auto tails = ChooseLog(proposal_, answers_);
  if (!tails) return std::nullopt;
  Mark("handover.chose_a_log");
  return Install{ref(), proposal_.members, std::move(*tails)};
}

}  // namespace gimbal
