#include "coordinator/ledger/ledger.h"

#include <utility>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal::coordination {
namespace {

constexpr Duration kBeatInterval = 100ms;
// Keeps a store that fails at once from being called in a tight loop.
constexpr Duration kRetryInterval = 20ms;
// Longer than an election in etcd, which should not cost the coordinator its term.
constexpr Duration kGiveUpAfter = 1500ms;

// The most that one transaction carries of the map. It leaves room for the notes and their keys.
constexpr size_t kMapBytesMax = size_t{1200} * 1024;
static_assert(kMapBytesMax + Batch::kNoteBytesMax + Batch::kNotesMax * 256 < kTxnBytesMax);
// Each part is also a beat, so it should take much less time than standbys wait for one.
constexpr size_t kPartBytes = size_t{512} * 1024;

// The updates after a snapshot are at most this many, and kMapBytesMax together. That bounds what
// the next coordinator has to read.
constexpr size_t kUpdatesStoredMax = 128;

}  // namespace

Ledger::Ledger(Keys keys, const Clock& clock, MetaStore& store, const Recorded& recorded,
               OnRecorded on_recorded)
    : keys_(std::move(keys)),
      clock_(clock),
      store_(store),
      on_recorded_(std::move(on_recorded)),
      head_(recorded.head),
      map_(recorded.map),
      notes_(recorded.notes),
      updates_stored_(recorded.updates.size()),
      written_at_(clock.Now() - kBeatInterval),
      confirmed_at_(clock.Now()) {
  for (const MapUpdate& update : recorded.updates) {
    if (update.from != 0) update_bytes_stored_ += EncodedBytes(update);
  }
}

bool Ledger::BeatDue() const { return clock_.Now() - written_at_ >= kBeatInterval; }

bool Ledger::Confirmed() const { return !ended() && clock_.Now() - confirmed_at_ < kGiveUpAfter; }

void Ledger::Write(Batch batch, size_t reach) {
  CHECK(Idle());
  MetaTxn last;
  size_t note_bytes = 0;
  for (const auto& [name, value] : batch.notes) note_bytes += value.size();
  // The record of a very wide move takes some of the map's room.
  const size_t excess = note_bytes - std::min(note_bytes, Batch::kNoteBytesMax);
  if (batch.update) AddUpdate(*batch.update, kMapBytesMax - std::min(excess, kMapBytesMax), last);
  for (const auto& [name, value] : batch.notes) {
    const std::string key = keys_.NoteKey(name);
    if (value.empty()) {
      last.deletes.push_back({key, key + '!'});
    } else {
      last.puts.push_back({key, value});
    }
  }
  later_txns_.push_back(std::move(last));
  batch_ = std::move(batch);
  reach_ = reach;
  BeginNextTxn();
}

void Ledger::BeginNextTxn() {
  txn_ = std::move(later_txns_.front());
  later_txns_.pop_front();
  txn_.guard = {keys_.HeadKey(), ToStored(head_)};
  ++head_.beat;
  head_.reach = reach_;
  head_.resigned = resigning_;
  if (later_txns_.empty() && batch_->update) head_.map_version = batch_->update->to;
  txn_.puts.push_back({keys_.HeadKey(), ToStored(head_)});

  in_doubt_ = refused_ = false;
  written_at_ = clock_.Now();
  Call();
}

void Ledger::Resign() {
  resigning_ = true;
  Write({}, 0);
}

void Ledger::AddUpdate(const MapUpdate& update, size_t room, MetaTxn& last) {
  std::string value = ToStored(update);
  update_bytes_stored_ += value.size();
  // The map has been rebuilt or is written back, so whatever the store has of another must go.
  const bool replaces = update.former_cluster != 0 || (update.from == 0 && map_.version() > 0);
  if (++updates_stored_ <= kUpdatesStoredMax && update_bytes_stored_ <= room && !replaces) {
    last.puts.push_back({keys_.MapKey(update.to), std::move(value)});
    return;
  }
  ClusterMap next = map_;
  CHECK(next.Apply(update));
  AddSnapshot(next.Snapshot(), room, last);
}

void Ledger::AddSnapshot(const MapUpdate& snapshot, size_t room, MetaTxn& last) {
  Mark("coordinator.wrote_snapshot");
  std::string value = ToStored(snapshot);
  if (value.size() > room) {
    uint32_t parts = 0;
    for (size_t at = 0; at < value.size(); at += kPartBytes) {
      later_txns_.push_back(
          {.puts = {{keys_.PartKey(snapshot.to, parts++), value.substr(at, kPartBytes)}}});
    }
    value.clear();
    Encode(PartedSnapshot{parts}, value);
  }
  last.puts.push_back({keys_.MapKey(snapshot.to), std::move(value)});
  last.deletes.push_back({keys_.MapKey(0), keys_.MapKey(snapshot.to)});
  last.deletes.push_back({keys_.PartKey(0, 0), keys_.PartKey(snapshot.to, 0)});
  updates_stored_ = 1;
  update_bytes_stored_ = 0;
}

void Ledger::Advance() {
  if (retry_at_ && clock_.Now() >= *retry_at_) Call();
}

void Ledger::Call() {
  retry_at_.reset();
  called_at_ = clock_.Now();
  if (refused_) {
    store_.Read(keys_.HeadKey(), [this](const auto& found) { OnHead(found); });
  } else {
    store_.Commit(txn_, [this](TxnOutcome outcome) { OnOutcome(outcome); });
  }
}

void Ledger::OnOutcome(TxnOutcome outcome) {
  if (outcome == TxnOutcome::kCommitted || Planted("coordinator.publishes_unrecorded")) {
    OnCommitted();
  } else if (outcome == TxnOutcome::kUnknown) {
    in_doubt_ = true;
    OnFailed();
  } else if (in_doubt_) {
    refused_ = true;
    Call();
  } else {
    End("another coordinator has taken over");
  }
}

void Ledger::OnHead(const std::optional<std::vector<KeyValue>>& found) {
  if (!found) return OnFailed();
  if (found->empty() || found->front().value != ToStored(head_)) {
    return End("another coordinator has taken over");
  }
  Mark("coordinator.doubtful_write_had_committed");
  OnCommitted();
}

void Ledger::OnCommitted() {
  confirmed_at_ = called_at_;
  if (!later_txns_.empty()) return BeginNextTxn();
  const Batch batch = *std::exchange(batch_, std::nullopt);
  for (const auto& [name, value] : batch.notes) {
    if (value.empty()) {
      notes_.erase(name);
    } else {
      notes_[name] = value;
    }
  }
  if (batch.update) {
    CHECK(map_.Apply(*batch.update));
    on_recorded_(*batch.update);
  }
  for (const Admin::Done& waiter : batch.waiters) waiter(absl::OkStatus());
  if (resigning_) why_ended_ = "it has been told to stop";
}

void Ledger::OnFailed() {
  if (!Confirmed()) {
    const std::string refusal = store_.LastRefusal();
    return End(refusal.empty() ? "etcd cannot be reached" : "etcd refuses: " + refusal);
  }
  retry_at_ = called_at_ + kRetryInterval;
}

void Ledger::End(std::string why) {
  Mark("coordinator.stepped_down");
  why_ended_ = std::move(why);
  Abandon(*std::exchange(batch_, std::nullopt));
}

void Ledger::Abandon(const Batch& batch) {
  for (const Admin::Done& waiter : batch.waiters) {
    waiter(absl::UnavailableError("the coordinator stepped down; the change may not be recorded"));
  }
}

}  // namespace gimbal::coordination
