#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>

#include "shard/expirer.h"
#include "shard/expiry_waits.h"
#include "shard/map_follower.h"
#include "shard/request.h"
#include "shard/slot_transaction.h"
#include "tablet/tablets.h"

namespace gimbal {

// Decides, for a request with keys, whether it may run here and now, runs it, and says what its
// reply must wait for. The rules for linearizable reads and writes are all applied here;
// the SharedReader is a shorter way for the plainest reads.
class Executor {
 public:
  Executor(Context& context, const ServerInfo& self, Tablets& tablets, MapFollower& map_follower,
           ExpiryWaits& expiry_waits, Expirer& expirer, HotKeys& hot_keys)
      : context_(context),
        self_(self),
        tablets_(tablets),
        map_follower_(map_follower),
        expiry_waits_(expiry_waits),
        expirer_(expirer),
        transaction_(context, tablets.slots(), &hot_keys),
        hot_keys_(hot_keys) {}

  // What may differ between two runs of one request.
  struct Attempt {
    WorkBudget budget;
    // If not, it is refused instead.
    bool may_wait = true;
  };

  struct Result {
    Wait wait;
    bool ordered = false;
    // It needs more than the attempt's budget, and has done nothing.
    bool costly = false;
    // It is held until the log has room.
    bool lacks_room = false;
    // It is held until a whole slot has arrived.
    bool awaits_fill = false;
    // For Call::log_end.
    Version log_end{};

    bool IsAnswered() const { return wait.what == Wait::For::kNothing && !costly; }
  };

  // Appends the reply to `out`, unless the request is to be held and run again.
  Result Run(const Call& call, Args args, const Attempt& attempt, std::string& out);

  // Runs a read that awaits a commit again, on what has committed so far. It is declined if that
  // needs more than a look at the store.
  enum class Rerun : uint8_t { kAnswered, kOverBudget, kDeclined };
  Rerun ReadPastPending(Call call, Args args, WorkBudget budget, std::string& reply);

  // For a write that could wait, and now has a reply behind it.
  void Hurry(Slot slot);

  // For Call::earlier, if the last run is to wait for a key.
  const EarlierRuns& runs() const { return runs_; }

  // An estimate for the last run.
  Duration work() const { return work_; }

  KeyCounts key_counts() const {
    return {key_counts_.hits, key_counts_.misses, key_counts_.expired + expirer_.expired_keys()};
  }

  Duration CutOffFor(Instant now) const { return tablets_.peers().CutOffFor(now); }

  const SlotTable& slots() const { return tablets_.slots(); }
  const ClusterMap& map() const { return context_.map; }

  static Result ReplyOverloaded(Reply& reply);

 private:
  Result RunAtMember(const Call& call, Args args, const Attempt& attempt, std::string& out);
  MeteredRun Execute(const Call& call, Args args, SlotTransaction::View view,
                     const WorkBudget& budget, std::string& out);
  // After a run that was too costly. If logging expiries may have made it so, this puts some of
  // those in the transaction, and returns true.
  bool BeginWithExpiries(const SlotState& state, Slot slot);
  void Resume(const Call& call, bool is_owner);
  void NoteTimeShown(Slot slot);
  Result HoldForKey(const Wait& wait, WallMs as_of);
  // Counts the request that has just run, for the reports.
  void Count(const Call& call, Args args, SlotState& state);
  // At a backup, for a read that has met some.
  Result AwaitExpiries(const Replica& replica, const Call& call, const Attempt& attempt,
                       Reply& reply);
  Result LogExpiriesAndHold(Owner& owner, Slot slot);
  void KeepUpWithDeadPages(Slot slot, const Attempt& attempt);
  Result FinishWrite(Owner& owner, const Route& route, const Attempt& attempt, Reply& reply);
  Admission::Verdict Admit(Owner& owner, const Attempt& attempt);
  Result PullMissedKeys(const Call& call, const Attempt& attempt, Reply& reply);
  Result AwaitWholeSlot(const Replica& replica, Slot slot, Reply& reply);
  Result Order(Owner& owner, Slot slot);
  bool HoldsPromises(Replica& replica, const Route& route, bool may_wait);
  Result FinishRead(Replica& replica, const Call& call, bool may_wait, Reply& reply);
  Result ReplyLost(Slot slot, Instant noticed_at, Reply& reply);
  Result Redirect(const Call& call, Reply& reply);
  Result RedirectTo(NodeId owner, const Call& call, Reply& reply) const;

  Context& context_;
  const ServerInfo& self_;
  Tablets& tablets_;
  MapFollower& map_follower_;
  ExpiryWaits& expiry_waits_;
  Expirer& expirer_;
  SlotTransaction transaction_;
  EarlierRuns runs_;
  // What TIME showed the last script that ran to its end in the slot.
  absl::flat_hash_map<Slot, int64_t> times_shown_;
  KeyCounts key_counts_;
  Duration work_{};
  HotKeys& hot_keys_;
  HotKeys::Sampler sampler_;
};

}  // namespace gimbal
