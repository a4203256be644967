#pragma once

// What a tablet's RegionRole asks of a request, before and after it runs. See docs/data.md.

#include "base/marks.h"
#include "command/standby/steps.h"
#include "command/table.h"
#include "shard/request.h"
#include "shard/slot_transaction.h"
#include "tablet/log/owner.h"

namespace gimbal {

inline bool IsOfAFollower(const Route& route) {
  return route.command != nullptr && route.command->is_for_followers;
}

// Returns false if it has answered, and the request must not run.
inline bool BeginInRole(const Route& route, SlotTransaction& transaction, Reply& reply) {
  if (!transaction.role().IsStandby()) [[likely]] {
    return true;
  }
  transaction.meter() = WorkMeter();
  if (IsOfAFollower(route)) {
    // Only the source's clock counts, which may yet renew a key that has expired by this one.
    transaction.LimitNow(0);
  } else if (!standby::IsReadable(transaction)) {
    ReplyTryAgain(reply, "the slot of this standby is being replaced");
    return false;
  }
  return true;
}

// Passes on what a follower has asked for, and undoes what anyone else has written to a standby.
// Returns false if the request must run again in the next epoch.
inline bool KeepToRole(const Route& route, Replica& replica, SlotTransaction& transaction,
                       Reply& reply) {
  if (IsOfAFollower(route)) [[unlikely]] {
    auto& owner = static_cast<Owner&>(replica);
    if (const auto& role = transaction.wanted_role()) owner.WantRole(*role);
    owner.WantEpoch(transaction.wanted_epoch());
    return transaction.wanted_epoch() == Epoch{};
  }
  if (replica.role().IsStandby() && transaction.wrote() && !Planted("standby.takes_writes")) {
    // A read hides what has expired, and deletes nothing. A repeat under ONCE has written nothing,
    // and so gets the outcome from before the switch.
    transaction.DiscardWrites();
    if (route.procedure != nullptr ? route.procedure->WhatStepsDo() == Procedure::Steps::kWrite
                                   : route.writes) {
      reply.Discard();
      reply.Error("READONLY this cluster is a standby: write to the one that it follows");
    }
  }
  return true;
}

}  // namespace gimbal
