#pragma once

#include "tablet/log/replica.h"

namespace gimbal {

// A member that follows the owner's log.
class Backup final : public Replica {
 public:
  Backup(Context& context, SlotTable& slots, const Install& install)
      : Replica(context, slots, install) {}

  void OnAppend(const Append& append);
  void OnRepeatedInstall() { ack_due_ = true; }

  // Asks for the commit point. Otherwise that travels with later entries, which halves the messages
  // that a write costs.
  void Hurry() override;
  // The same, even if it has asked already. The caller touches the replica.
  void AskForCommit() { wants_commit_ = ack_due_ = true; }

  void LearnEverywhere(Version version) override;
  bool Consider(NodeId from, const CommitQuery& query) override;

  // Whether commit() covers every write of this epoch that was acknowledged before then.
  bool KnowsCommitsAsOf(WallMs time) const { return log().empty() || time <= commits_known_at_; }

  void Flush() override;
  void Tick(Instant now) override;

 private:
  Version CommitDue() const override { return learnt_; }

  bool ack_due_ = true;
  bool ack_can_wait_ = false;
  bool gap_ = false;
  bool wants_commit_ = false;
  // last() when the commit point was last asked for, and when it last looked for a quiet log.
  Version asked_at_last_{};
  Version last_at_look_{};
  Instant looked_at_ = Instant::min();
  // LacksThrough() at the last tick.
  Version lacked_through_ = LacksThrough();
  // No entry beyond `logged_` had come by `logged_at_`.
  Version logged_{};
  WallMs logged_at_ = 0;
  WallMs commits_known_at_ = 0;
};

}  // namespace gimbal
