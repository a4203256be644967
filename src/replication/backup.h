#pragma once

#include <cstdint>

#include "replication/replica.h"

namespace gimbal {

// A member that follows the owner's log.
//
// Invariant, besides those of Replica: it accepts no commit point beyond the entries that it has.
class Backup final : public Replica {
 public:
  Backup(Context& context, SlotTable& slots, const Install& install)
      : Replica(context, slots, install) {}

  void OnAppend(const Append& append);
  void OnRepeatedInstall() { ack_due_ = true; }

  // Asks the owner for its commit point, because a read is waiting for a pending entry. Normally
  // commit points travel with later entries or pings, which halves the messages that a write costs.
  void AskForCommit();

  Backup* AsBackup() override { return this; }
  void Flush() override;
  void Tick(Instant now) override;
  void CheckInvariants() const override;

 private:
  Version CommitDue() const override { return commit_due_; }

  Version commit_due_{};
  bool ack_due_ = true;
  bool gap_ = false;
  bool wants_commit_ = false;
  // last() when the commit point was last asked for, and at the last tick.
  Version asked_at_last_{};
  Version last_at_tick_{};
  // In a row, with no new entry.
  uint64_t quiet_ticks_ = 0;
};

}  // namespace gimbal
