// WAITAOF. The client library has its own, in client/disk_waits, which is built on SLOTSYNC.

#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/wait_aof.h"
#include "command/node/handlers.h"
#include "tablet/disk_counts.h"

namespace gimbal::handlers {
namespace {

// It looks this often even without news, since that is what repeats a lost query.
constexpr Duration kDisksLookedAtEvery = 50ms;

class AwaitDisks final : public Procedure {
 public:
  AwaitDisks(NodeCall& call, DisksWanted wanted, Duration timeout)
      : node_(call.node),
        client_(call.client),
        wanted_(wanted),
        began_(node_.MonotonicNow()),
        timeout_(timeout) {}
  AwaitDisks(const AwaitDisks&) = delete;
  AwaitDisks& operator=(const AwaitDisks&) = delete;
  ~AwaitDisks() override { StopWaiting(); }

  std::vector<Slot> NextRound(const RoundOutcome& /*last*/, Reply& reply) override {
    StopWaiting();
    const std::optional<size_t> disks = CountDisks();
    if (!disks) {
      reply.Error(fmt::format("UNCERTAIN {}", kRecoveryCameBetween));
    } else if (wanted_.IsMetBy(*disks) || node_.MonotonicNow() >= Deadline()) {
      const DisksWanted given = wanted_.Given(*disks);
      reply.Array(2);
      reply.Integer(static_cast<int64_t>(given.local));
      reply.Integer(static_cast<int64_t>(given.replicas));
    }
    return {};
  }

  bool Sleep(const std::function<void()>& wake) override {
    const Instant at = std::min(Deadline(), node_.MonotonicNow() + kDisksLookedAtEvery);
    waiting_ = node_.disk_counts()->Wait({at, wake});
    return true;
  }

  bool HasItsOwnTimeout() const override { return true; }
  void RunStep(Slot /*slot*/, Transaction& /*transaction*/) override {}
  size_t MemoryBytes() const override { return sizeof *this; }

 private:
  Instant Deadline() const {
    return began_ + (client_.input_ended ? std::min(timeout_, kDiskWaitAfterHangUp) : timeout_);
  }

  void StopWaiting() {
    if (waiting_) node_.disk_counts()->Cancel(*std::exchange(waiting_, std::nullopt));
  }

  // Writes that may be lost are told of once.
  std::optional<size_t> CountDisks() {
    bool any_lost = false;
    size_t least =
        client_.uncertain.MoveDecided(node_.Map(), client_.written) ? DisksWanted::kAll : 0;
    for (const WrittenSlots::Range& range : std::vector(client_.written.ranges())) {
      const std::optional<size_t> disks = wanted_.IsMetBy(range.disks) && range.disks > 0
                                              ? range.disks
                                              : node_.disk_counts()->Count(range);
      client_.written.NoteDisks(range, disks.value_or(DisksWanted::kAll));
      any_lost |= !disks;
      least = std::min(least, disks.value_or(0));
    }
    return any_lost ? std::nullopt : std::optional(least);
  }

  NodeView& node_;
  ClientState& client_;
  const DisksWanted wanted_;
  const Instant began_;
  const Duration timeout_;
  std::optional<DiskCounts::Waiting> waiting_;
};

}  // namespace

void WaitAof(NodeCall& call) {
  const WaitAofArguments parsed = WaitAofArguments::Of(call.args);
  if (!parsed.error.empty()) return call.reply.Error(parsed.error);
  const DiskCounts* counts = call.node.disk_counts();
  if (parsed.wanted.local > 0 && counts != nullptr && !counts->has_a_disk()) {
    return call.reply.Error(kWaitAofNeedsADisk);
  }
  call.client.procedure = std::make_unique<AwaitDisks>(call, parsed.wanted, parsed.timeout);
}

}  // namespace gimbal::handlers
