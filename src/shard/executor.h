#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "migration/tablets.h"
#include "shard/expirer.h"
#include "shard/hot_keys.h"
#include "shard/map_follower.h"
#include "shard/request.h"
#include "shard/slot_transaction.h"

namespace gimbal {

// Decides, for a request with keys, whether it may run here and now, runs it, and says what its
// reply must wait for. The rules for linearizable reads and writes are all applied here.
class Executor {
 public:
  Executor(Context& context, Tablets& tablets, MapFollower& map_follower, Expirer& expirer)
      : context_(context),
        tablets_(tablets),
        map_follower_(map_follower),
        expirer_(expirer),
        transaction_(context, tablets.slots()) {}

  // What may differ between two runs of one request.
  struct Attempt {
    WorkBudget budget;
    // An earlier request of the connection awaits a commit, and this one must not see an older
    // state than that did.
    bool follows_pending = false;
    // If this is false, a request that would have to wait is refused.
    bool may_wait = true;
    // It runs on whichever of the server's threads received it.
    bool multiplexed = false;
  };

  struct Result {
    Wait wait;
    bool ordered = false;
    // The request needs more than the attempt's budget, and has done nothing.
    bool costly = false;
    // The request is held until the log has room.
    bool lacks_room = false;

    bool IsAnswered() const { return wait.what == Wait::For::kNothing && !costly; }
  };

  // Appends the reply to `out`, unless the request is to be held and run again.
  Result Run(const Call& call, Args args, const Attempt& attempt, std::string& out);

  // Like Run() for a read, but only if this shard has a complete copy and nothing must be waited
  // for. Otherwise it appends nothing, and the result is not IsAnswered(). It sends no message and
  // leaves the shard no work to do, so any thread that holds the shard's lock may call it.
  Result TryRead(const Call& call, Args args, WorkBudget budget, std::string& out);

  // The estimated time that the last Run() or TryRead() took.
  Duration work() const { return work_; }

  const SlotTable& slots() const { return tablets_.slots(); }

  // These count each request that has run here, once. The shard's lock guards them.
  CommandCounts& commands() { return commands_; }
  HotKeys& hot_keys() { return hot_keys_; }
  // Fills in only the commands, the hits, the misses and the expired keys.
  RequestStats Stats() const {
    return {.commands = commands_.Called(),
            .hits = hits_,
            .misses = misses_,
            .expired_keys = expired_keys_};
  }

  static Result ReplyOverloaded(Reply& reply);

 private:
  Result RunAtMember(const Call& call, Args args, const Attempt& attempt, std::string& out);
  // Returns false if the command was stopped at its budget.
  bool Execute(const Call& call, Args args, SlotTransaction::View view, const WorkBudget& budget,
               std::string& out);
  // Counts the request that has just run, for the reports.
  void Count(const Call& call, const Attempt& attempt, SlotState& state) const;
  // Counts it for operators, when it is sure not to be run again.
  void CountFinalRun(const Call& call, Args args);
  Admission::Verdict Admit(Owner& owner, const Attempt& attempt);
  Result PullMissedKeys(const Route& route, const Attempt& attempt, Reply& reply);
  Result Order(Owner& owner, Slot slot);
  Result FinishRead(const Call& call, Args args, Replica& replica, bool may_wait);
  Result ReplyLost(Slot slot, Instant noticed_at, Reply& reply);
  Result Redirect(const Call& call, Reply& reply);
  Result RedirectTo(NodeId owner, Slot slot, Reply& reply) const;

  Context& context_;
  Tablets& tablets_;
  MapFollower& map_follower_;
  Expirer& expirer_;
  SlotTransaction transaction_;
  Duration work_{};

  CommandCounts commands_;
  // Of the last run, unless it was a procedure's step; and its time, if a sample was due.
  CommandCounts::Entry* counted_ = nullptr;
  Duration sampled_time_{};
  HotKeys hot_keys_;
  uint64_t hits_ = 0;
  uint64_t misses_ = 0;
  uint64_t expired_keys_ = 0;
};

}  // namespace gimbal
