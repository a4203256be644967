#pragma once

#include <array>
#include <span>
#include <vector>

#include "coordinator/admin.h"
#include "coordinator/decide/context.h"
#include "coordinator/ledger/commit_record.h"
#include "coordinator/ledger/schema.h"
#include "wire/report_messages.h"

namespace gimbal::coordination {

// Keeps in etcd, for each slot, a version that any sound disk has: the last write as of a commit
// point that a member reported, and then outlived by about two seconds. A recovery whose cut is
// below that loses more than the last moments before a crash. Neighbouring slots share one version.
// It is 2 to 5 s behind the log, and stops when the writes do, whatever epochs follow.
class CommitNotes {
 public:
  CommitNotes(const Context& context, const Notes& notes);

  void Take(NodeId from, const LoadReport& report);
  // Records what has changed, now and then.
  void Review();
  // What these cuts give up is no longer expected of any disk.
  void LowerTo(std::span<const Cut> cuts);

  // Sets the cut's `is_behind`, `noted_at` and `whole_as_of`.
  void Measure(Cut& cut) const;

 private:
  struct Sample {
    Version commit{};
    Version last_write{};
    WallMs at = 0;
    Instant heard_at;
  };
  struct SlotNote {
    Version due{};
    // The slot had no write between the two.
    Version commit{};
    // When that was the commit point, rounded down.
    WallMs noted_at = 0;
    // Too recent to be due, oldest first.
    std::array<Sample, 4> recent;
  };

  void Add(const Sample& latest, SlotNote& note);
  void Write();

  const Context& context_;
  CommitRecord record_;
  // By slot.
  std::vector<SlotNote> slots_;
  bool has_news_ = false;
  Instant next_write_at_;
};

}  // namespace gimbal::coordination
