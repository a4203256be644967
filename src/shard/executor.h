#pragma once

#include <string>
#include <string_view>

#include "shard/expiry_waits.h"
#include "shard/map_follower.h"
#include "shard/request.h"
#include "tablet/slots/slot_transaction.h"
#include "tablet/tablets.h"

namespace gimbal {

// Decides, for a request with keys, whether it may run here and now, runs it, and says what its
// reply must wait for. The rules for linearizable reads and writes are all applied here.
class Executor {
 public:
  Executor(Context& context, const ServerInfo& self, Tablets& tablets, MapFollower& map_follower,
           ExpiryWaits& expiry_waits)
      : context_(context),
        self_(self),
        tablets_(tablets),
        map_follower_(map_follower),
        expiry_waits_(expiry_waits),
        transaction_(context.clock, tablets.slots()) {}

  // What may differ between two runs of one request.
  struct Attempt {
    WorkBudget budget;
    // An earlier request of the connection awaits a commit, and this one must not see an older
    // state than that did.
    bool follows_pending = false;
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
    // For Call::reads_as_of.
    WallMs read_as_of = 0;

    bool IsAnswered() const { return wait.what == Wait::For::kNothing && !costly; }
  };

  // Appends the reply to `out`, unless the request is to be held and run again.
  Result Run(const Call& call, Args args, const Attempt& attempt, std::string& out);

  // The same for a read, but only if this shard has a complete copy and nothing must be waited for.
  // Otherwise it appends nothing, and the result is not IsAnswered(). It sends no message and
  // leaves the shard no work to do, so any thread that holds the shard's lock may call it.
  Result TryRead(const Call& call, Args args, WorkBudget budget, std::string& out);

  // An estimate for the last of either.
  Duration work() const { return work_; }

  Duration CutOffFor(Instant now) const { return tablets_.peers().CutOffFor(now); }

  const SlotTable& slots() const { return tablets_.slots(); }

  static Result ReplyOverloaded(Reply& reply);

 private:
  Result RunAtMember(const Call& call, Args args, const Attempt& attempt, std::string& out);
  // Returns false if the command was stopped at its budget.
  bool Execute(const Call& call, Args args, SlotTransaction::View view, const WorkBudget& budget,
               std::string& out);
  // Counts the request that has just run, for the reports.
  void Count(const Call& call, SlotState& state) const;
  Admission::Verdict Admit(Owner& owner, const Attempt& attempt);
  Result PullMissedKeys(const Route& route, const Attempt& attempt, Reply& reply);
  Result AwaitWholeSlot(const Replica& replica, Slot slot, Reply& reply);
  Result Order(Owner& owner, Slot slot);
  Result FinishRead(Replica& replica, Slot slot, bool may_wait);
  Result ReplyLost(Slot slot, Instant noticed_at, Reply& reply);
  Result Redirect(const Call& call, Reply& reply);
  Result RedirectTo(NodeId owner, Slot slot, Reply& reply) const;

  Context& context_;
  const ServerInfo& self_;
  Tablets& tablets_;
  MapFollower& map_follower_;
  ExpiryWaits& expiry_waits_;
  SlotTransaction transaction_;
  Duration work_{};
};

}  // namespace gimbal
