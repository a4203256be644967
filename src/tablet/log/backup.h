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

  // A read is waiting for a pending entry. Otherwise commit points travel with later entries,
  // which halves the messages that a write costs.
  void AskForCommit();

  void Flush() override;
  void Tick(Instant now) override;

 private:
  Version CommitDue() const override { return commit_due_; }

  Version commit_due_{};
  bool ack_due_ = true;
  bool gap_ = false;
  bool wants_commit_ = false;
  // last() when the commit point was last asked for, and at the last tick.
  Version asked_at_last_{};
  Version last_at_tick_{};
};

}  // namespace gimbal
