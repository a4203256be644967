#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "gimbal/changes.h"
#include "sim/clients/client_process.h"
#include "sim/scenario/plain_values.h"
#include "sim/scenario/scenario.h"

namespace gimbal::sim {

// Runs the real reader of the change feed, builds a copy of the slots from it, and judges it.
// After a gap it takes the slot whole.
class FeedAudit {
 public:
  // Returns once the reader has a snapshot of each slot.
  FeedAudit(Scenario& scenario, SlotRange slots);

  // The reader dies, and loses what it has read since its last Save().
  void Kill() { reader_.reset(); }
  void Save() { saved_ = {reader_->Cursor(), copy_}; }
  void Start();
  // From now on it is saved, killed and started at random.
  void KeepRestarting();
  void Snapshot(Slot slot);

  // The copy must come to equal what the owners have. Clients must have stopped writing.
  void ExpectCaughtUp();
  // The feed must have had every write of the workload that was acknowledged, but in a slot that it
  // took whole again; and no other than those that may have been applied. The workload must not
  // have begun before the audit. There may be no gap unless `keepers` servers have ended.
  void Conclude(size_t keepers);
  const std::set<Slot>& gaps() const { return gaps_; }

 private:
  struct SlotCopy {
    uint64_t version = 0;
    PlainSlot keys;
  };
  using Copy = std::map<Slot, SlotCopy>;

  // What the feed has shown of one of the workload's keys, or groups of keys.
  using Shown = std::map<uint64_t, check::ValueId>;

  void ExpectHistory() const;
  void OnBatch(const client::ChangeBatch& batch);
  void NoteWrite(const client::ChangeBatch& batch);

  Scenario& scenario_;
  const SlotRange slots_;
  ClientProcess process_;
  std::vector<const Process*> first_servers_;
  std::optional<client::ChangeReader> reader_;
  Copy copy_;
  std::pair<std::string, Copy> saved_;
  std::map<std::string, Shown, std::less<>> shown_;
  std::set<Slot> gaps_;
  std::set<Slot> taken_again_;
  bool restarts_ = false;
  // The first, which is thrown outside the reader.
  std::string failure_;
};

}  // namespace gimbal::sim
