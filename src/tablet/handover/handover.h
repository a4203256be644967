#pragma once

#include <map>
#include <optional>
#include <vector>

#include "tablet/context.h"
#include "tablet/handover/log_choice.h"
#include "tablet/log/peers.h"

namespace gimbal {

// Carries out one proposal at its owner: reach the new members while the old epoch still serves,
// seal the old ones, and choose the log. Only the owner's incarnation does this, and once, so the
// log is chosen once for the epoch.
class Handover {
 public:
  // `backlog` is the number of entries that are pending in all the shard's replicas.
  Handover(Context& context, Peers& peers, const Replicas& replicas, Tablet proposal,
           size_t backlog);

  TabletRef ref() const { return {proposal_.slots, proposal_.epoch}; }
  const Owner::Past& past() const { return past_; }

  void OnSealed(NodeId from, Sealed sealed);

  // The last Advance() waited for memory, of which no message will tell.
  bool WasWarming() const { return warming_; }

  // Takes whatever step is due; the last returns what to install.
  std::optional<Install> Advance(Instant now);

 private:
  bool NeedsWarming(Instant now) const;
  bool MaySeal() const;
  void CountDownPromises(Instant now);
  void SendSeals(Instant now);
  void AskForWholeLogs(Instant now);
  bool TryDetours(const std::vector<LogTail>& chosen, Instant now);
  bool WorthWaitingFor(NodeId earlier) const;

  Context& context_;
  Peers& peers_;
  const Replicas& replicas_;
  Tablet proposal_;
  Owner::Past past_;
  Instant began_;
  Instant turn_at_;
  bool warming_ = false;
  WallMs sealed_at_ = 0;
  std::map<NodeId, Instant> seals_sent_at_;
  int detour_attempts_ = 0;
  Instant awaits_detours_until_;
  // What its seals say that it has.
  Holdings has_;
  SealAnswers answers_;
  // Of the answers that have any, and only if some member is new.
  std::map<NodeId, LastWrites> last_writes_;
  // The promises in the answers count from here.
  Instant counted_down_to_;
};

}  // namespace gimbal
