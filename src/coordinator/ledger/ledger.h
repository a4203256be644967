#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "coordinator/admin.h"
#include "coordinator/ledger/schema.h"
#include "coordinator/meta_store.h"

namespace gimbal::coordination {

// Decisions that are recorded together.
struct Batch {
  // The notes must fit in one transaction with the update, whose size has no limit. A single note
  // may be longer, up to a whole transaction; that of the widest move has a third of one.
  static constexpr size_t kNotesMax = 100;
  static constexpr size_t kNoteBytesMax = size_t{300} * 1024;

  std::optional<MapUpdate> update;
  // An empty value deletes the note.
  Notes notes;
  std::vector<Admin::Done> waiters;
};

// The active coordinator's pen: writes one batch at a time for as long as its term lasts.
class Ledger {
 public:
  using OnRecorded = std::function<void(const MapUpdate&)>;

  // `clock` is the real one: a pause must make the term doubtful.
  Ledger(Keys keys, const Clock& clock, MetaStore& store, const Recorded& recorded,
         OnRecorded on_recorded);

  // Only what is known to be recorded.
  const ClusterMap& map() const { return map_; }
  const Notes& notes() const { return notes_; }
  // Must be idle.
  const Head& head() const { return head_; }

  bool Idle() const { return !batch_ && !ended(); }
  bool BeatDue() const;
  // Must be idle. An empty batch is a beat.
  void Write(Batch batch, size_t reach);
  // Must be idle. Ends the term with a write that invites a standby to claim the next.
  void Resign();
  // Repeats a call that failed, when that is due.
  void Advance();

  // A write has succeeded lately, so it is unlikely that anyone has taken over.
  bool Confirmed() const;
  // When the latest call that succeeded was made. Nobody had recorded a later map by then.
  Instant confirmed_at() const { return confirmed_at_; }
  // Doubted from now until a call that is made later succeeds.
  void Doubt() { doubted_at_ = clock_.Now(); }
  bool doubted() const { return confirmed_at_ <= doubted_at_; }
  // The term is over, and no call is in flight.
  bool ended() const { return !why_ended_.empty(); }
  const std::string& why_ended() const { return why_ended_; }

  // Fails the batch's waiters.
  static void Abandon(const Batch& batch);

 private:
  // `room` is how many bytes of the map the last transaction may carry.
  void AddUpdate(const MapUpdate& update, size_t room, MetaTxn& last);
  void AddSnapshot(const MapUpdate& snapshot, size_t room, MetaTxn& last);
  void BeginNextTxn();
  void Call();
  void OnOutcome(TxnOutcome outcome);
  void OnHead(const std::optional<std::vector<KeyValue>>& found);
  void OnCommitted();
  void OnFailed();
  void End(std::string why);

  const Keys keys_;
  const Clock& clock_;
  MetaStore& store_;
  const OnRecorded on_recorded_;

  // As the transaction in flight will leave it.
  Head head_;
  ClusterMap map_;
  Notes notes_;
  size_t updates_stored_;
  // Of those after the last snapshot.
  size_t update_bytes_stored_ = 0;

  std::optional<Batch> batch_;
  size_t reach_ = 0;
  MetaTxn txn_;
  // The batch's transactions after that one. Only the last changes what a coordinator would load.
  std::deque<MetaTxn> later_txns_;
  // An earlier attempt may have been applied, so a refusal proves nothing until the head is read.
  bool in_doubt_ = false;
  bool refused_ = false;
  bool resigning_ = false;
  std::optional<Instant> retry_at_;
  Instant called_at_;
  Instant written_at_;
  Instant confirmed_at_;
  Instant doubted_at_ = Instant::min();
  std::string why_ended_;
};

}  // namespace gimbal::coordination
