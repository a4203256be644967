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

// Bounds what the next coordinator has to read.
constexpr size_t kUpdatesStoredMax = 128;
// etcd refuses requests over 1.5 MiB. A larger snapshot waits until proposals have settled.
constexpr size_t kSnapshotBytesMax = 1200 * 1024;

}  // namespace

Ledger::Ledger(Keys keys, const Clock& clock, MetaStore& store, const Recorded& recorded,
               OnRecorded on_recorded)
    : keys_(std::move(keys)),
      clock_(clock),
      store_(store),
      on_recorded_(std::move(on_recorded)),
      head_(recorded.head),
      map_(recorded.map),
      updates_stored_(recorded.updates.size()),
      written_at_(clock.Now() - kBeatInterval),
      confirmed_at_(clock.Now()) {}

bool Ledger::BeatDue() const { return clock_.Now() - written_at_ >= kBeatInterval; }

bool Ledger::Confirmed() const { return !ended() && clock_.Now() - confirmed_at_ < kGiveUpAfter; }

void Ledger::Write(Batch batch, size_t reach) {
  CHECK(Idle());
  txn_ = {.guard = {keys_.HeadKey(), ToStored(head_)}};
  if (batch.update) AddUpdate(*batch.update);
  for (const auto& [name, value] : batch.notes) {
    const std::string key = keys_.NoteKey(name);
    if (value.empty()) {
      txn_.deletes.push_back({key, key + '!'});
    } else {
      txn_.puts.push_back({key, value});
    }
  }
  ++head_.beat;
  head_.reach = reach;
  head_.resigned = resigning_;
  txn_.puts.push_back({keys_.HeadKey(), ToStored(head_)});

  batch_ = std::move(batch);
  in_doubt_ = refused_ = false;
  written_at_ = clock_.Now();
  Call();
}

void Ledger::Resign() {
  resigning_ = true;
  Write({}, 0);
}

void Ledger::AddUpdate(const MapUpdate& update) {
  head_.map_version = update.to;
  const std::string key = keys_.MapKey(update.to);
  if (++updates_stored_ > kUpdatesStoredMax) {
    ClusterMap next = map_;
    CHECK(next.Apply(update));
    if (std::string snapshot = ToStored(next.Snapshot()); snapshot.size() <= kSnapshotBytesMax) {
      Mark("coordinator.wrote_snapshot");
      txn_.puts.push_back({key, std::move(snapshot)});
      txn_.deletes.push_back({keys_.MapKey(0), key});
      updates_stored_ = 1;
      return;
    }
  }
  txn_.puts.push_back({key, ToStored(update)});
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
  const Batch batch = *std::exchange(batch_, std::nullopt);
  if (batch.update) {
    CHECK(map_.Apply(*batch.update));
    on_recorded_(*batch.update);
  }
  for (const Admin::Done& waiter : batch.waiters) waiter(absl::OkStatus());
  if (resigning_) why_ended_ = "it has been told to stop";
}

void Ledger::OnFailed() {
  if (!Confirmed()) return End("etcd cannot be reached");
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
