#pragma once

#include <string>
#include <string_view>

#include "shard/map_follower.h"
#include "shard/request.h"
#include "shard/waitlist.h"
#include "tablet/slots/slot_transaction.h"
#include "tablet/tablets.h"

namespace gimbal {

void ReplyTryAgain(Reply& reply, std::string_view why);

// Decides, for a request with keys, whether it may run here and now, runs it, and says what its
// reply must wait for. The rules for linearizable reads and writes are all applied here.
class Executor {
 public:
  Executor(Context& context, Tablets& tablets, MapFollower& map_follower, const Waitlist& waitlist)
      : context_(context),
        tablets_(tablets),
        map_follower_(map_follower),
        waitlist_(waitlist),
        transaction_(context.clock, tablets.slots()) {}

  struct Result {
    Wait wait;
    bool ordered = false;
  };

  // Appends the reply to `out`, unless the request is to be held and run again.
  // `follows_pending`: an earlier request of the connection awaits a commit, and this one must not
  // see an older state than that did.
  Result Run(const Call& call, Args args, bool follows_pending, std::string& out);

  // An estimate, for every run so far.
  Duration work() const { return transaction_.work(); }

  static Result ReplyOverloaded(Reply& reply);

  // The slots that share this one's fate.
  SlotRange TabletAround(Slot slot) const;

 private:
  Result RunAtMember(const Call& call, Args args, bool follows_pending, std::string& out);
  void Execute(const Call& call, Args args, SlotTransaction::View view, std::string& out);
  // Counts the request that has just run, for the reports.
  void Count(const Call& call, SlotState& state) const;
  Admission::Verdict Admit(Owner& owner);
  Result PullMissedKeys(const Route& route, Reply& reply);
  Result Order(Owner& owner, Slot slot);
  Result FinishRead(Replica& replica, Slot slot);
  Result ReplyLost(Slot slot, Instant noticed_at, Reply& reply);
  Result Redirect(const Call& call, Reply& reply);
  Result RedirectTo(NodeId owner, Slot slot, Reply& reply) const;

  Context& context_;
  Tablets& tablets_;
  MapFollower& map_follower_;
  const Waitlist& waitlist_;
  SlotTransaction transaction_;
};

}  // namespace gimbal
