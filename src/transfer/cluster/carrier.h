#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <atomic>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <span>

#include "client/net/reactor.h"
#include "client/routing/router.h"
#include "transfer/cluster/allowance.h"
#include "transfer/cluster/errand.h"
#include "transfer/cluster/lane_pace.h"
#include "transfer/cluster/recovery_watch.h"

namespace gimbal::transfer {

// One thread's part of a Courier: its connections, and a lane for each shard that it sends to.
class Carrier {
 public:
  // Each of a courier's carriers has another `number`. With no `environment` it has real sockets.
  Carrier(uint32_t number, client::Options options, client::Environment* environment,
          Allowance& allowance);

  absl::Status AwaitMap();
  // Null if nobody is known to own the slot.
  client::Remote* OwnerOf(Slot slot) const;
  std::vector<Slot> ASlotOfEachOwner() const;

  // Until the slots have no more jobs, the errand fails, or `stop` is set. Nothing that it has sent
  // can take effect after it has returned.
  absl::Status Carry(std::span<const Slot> slots, Errand& errand, const std::atomic<bool>& stop);
  absl::StatusOr<RecoveryWatch::Answer> AskForLastRecovery(SlotRange slots);
  void AskOwners(std::span<const std::string_view> words, Duration timeout,
                 absl::FunctionRef<void(const client::Result&)> on_result);

 private:
  // The work for one owner.
  struct Lane {
    // The slots that may have jobs, and have none in flight.
    std::deque<Slot> waiting;
    LanePace pace;
    ClientWatch clients;
    bool awaits_info = false;
  };

  Lane& LaneOf(Slot slot);
  void FollowMap();
  void RunTurn();
  // Sends what is due, and returns when more will be.
  Instant Feed(uint32_t owner, Lane& lane);
  void AskForInfo(uint32_t owner, Lane& lane);
  void Send(Slot slot, Lane& lane, const Gear& gear);
  void OnResult(Slot slot, client::Repeats repeats, const client::Result& result);
  // Whether a job that has failed so may be sent afresh.
  bool Outlasts(const client::Result& result, client::Repeats repeats);
  void PollUntil(Instant end, const std::function<bool()>& is_done);

  const uint32_t number_;
  const std::string first_seed_;
  Allowance& allowance_;
  std::optional<client::Reactor> reactor_;
  client::Environment& environment_;
  client::Router router_;

  // By the id of the owner, as of that version of the map.
  std::map<uint32_t, Lane> lanes_;
  int64_t lanes_version_ = 0;

  // These are of the present call of Carry().
  Errand* errand_ = nullptr;
  size_t open_slots_ = 0;
  absl::Status failure_;
  Job job_;
};

}  // namespace gimbal::transfer
