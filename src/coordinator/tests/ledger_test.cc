// Decisions that are too large for one of etcd's transactions.

#include "coordinator/ledger/ledger.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/ledger/draft.h"
#include "coordinator/ledger/election.h"

namespace gimbal::coordination {
namespace {

class LargeDecisions : public testing::Test, Clock, MetaStore {
 protected:
  LargeDecisions() { TakeOver(); }

  // A new coordinator loads what is recorded. The last one's call is lost.
  Recorded TakeOver() {
    call_ = nullptr;
    ++config_.seed;
    EventLog events(*this);
    Election election(config_, *this, *this, events);
    std::optional<Recorded> won;
    for (int step = 0; step < 1000 && !(won = election.Advance(0, 0, false)); ++step) Step();
    ledger_.emplace(Keys{config_.key_prefix}, clock(), store(), won.value(), [](const auto&) {});
    draft_.emplace(clock(), won->map, 1);
    return *won;
  }

  // Each slot is a tablet, with as many donors.
  void Propose(Epoch epoch, size_t donors) {
    std::vector<Tablet> tablets;
    for (const Slot slot : kAllSlots.Each()) {
      tablets.push_back({{slot, slot}, epoch, Nodes(kCopies), true, {}, {}, {}, Nodes(donors)});
    }
    draft_->PutTablets(std::move(tablets));
  }

  // Returns false if it takes more transactions than that.
  bool Record(int transactions = 100) {
    for (; transactions > 0 && !ledger_->ended(); --transactions) {
      if (ledger_->Idle() && draft_->HasBatch()) ledger_->Write(draft_->TakeBatch(), 0);
      ledger_->Advance();
      Step();
    }
    return ledger_->Idle() && !draft_->HasBatch();
  }

  size_t StoredBytes() const {
    size_t bytes = 0;
    for (const auto& [key, value] : stored_) bytes += value.size();
    return bytes;
  }

  std::optional<Draft> draft_;

 private:
  const Clock& clock() { return *this; }
  MetaStore& store() { return *this; }

  void Step() {
    now_ += 20ms;
    if (call_) std::exchange(call_, nullptr)();
  }

  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 1; }

  void Read(const std::string& prefix, ReadDone done) override {
    call_ = [=, this] {
      std::vector<KeyValue> found;
      for (const auto& [key, value] : stored_) {
        if (key.starts_with(prefix)) found.push_back({key, value});
      }
      done(found);
    };
  }

  void Commit(const MetaTxn& txn, TxnDone done) override {
    call_ = [=, this] {
      if (!txn.IsWithinLimits()) return done(TxnOutcome::kUnknown);
      if (stored_[txn.guard.key] != txn.guard.value) return done(TxnOutcome::kRefused);
      for (const auto& [first, end] : txn.deletes) {
        stored_.erase(stored_.lower_bound(first), stored_.lower_bound(end));
      }
      for (const auto& [key, value] : txn.puts) stored_[key] = value;
      done(TxnOutcome::kCommitted);
    };
  }

  CoordinatorConfig config_;
  Instant now_{1h};
  std::map<std::string, std::string> stored_;
  std::function<void()> call_;
  std::optional<Ledger> ledger_;
};

TEST_F(LargeDecisions, AreRecordedWholeOrNotAtAll) {
  Propose(Epoch{1}, 0);
  ASSERT_TRUE(Record());
  bool recorded = false;
  for (int transactions = 1; !recorded; ++transactions) {
    ASSERT_LT(transactions, 20);
    // Each is smaller than the last, whose parts it must not be mixed with.
    Propose(Epoch{2}, 25 - transactions);
    const std::string proposed = ToStored(draft_->map().tablets());
    recorded = Record(transactions);
    const ClusterMap map = TakeOver().map;
    ASSERT_EQ(map.tablets().front().epoch, recorded ? Epoch{2} : Epoch{1});
    ASSERT_EQ(ToStored(map.tablets()) == proposed, recorded);
  }
}

TEST_F(LargeDecisions, LeaveTheStoreNoLargerThanAFewMaps) {
  for (uint32_t epoch = 1; epoch <= 8; ++epoch) {
    Propose(Epoch{epoch}, 3);
    ASSERT_TRUE(Record());
  }
  EXPECT_LT(StoredBytes(), 3 * ToStored(draft_->map().tablets()).size());
  EXPECT_EQ(TakeOver().map.tablets().back().epoch, Epoch{8});
}

TEST_F(LargeDecisions, MayHaveManyNotesAndLongOnes) {
  Propose(Epoch{1}, 0);
  for (int note = 0; note < 500; ++note) {
    draft_->PutNote(std::to_string(note), std::string(note % 50 == 0 ? 200'000 : 1, 'n'));
    draft_->PutNote(std::to_string(note) + "a", std::string(note < 20 ? 200'000 : 1, 'n'));
  }
  ASSERT_TRUE(Record());
  EXPECT_EQ(TakeOver().notes.size(), 1000);
}

TEST_F(LargeDecisions, MayHaveANoteThatLeavesTooLittleRoomForTheMap) {
  std::vector<Tablet> tablets;
  for (Slot slot = 0; slot < kSlotCount; slot += 2) {
    tablets.push_back({{slot, static_cast<Slot>(slot + 1)}, Epoch{1}, Nodes(kCopies), true});
  }
  draft_->PutTablets(std::move(tablets));
  const size_t map_bytes = ToStored(draft_->map().tablets()).size();
  ASSERT_LT(map_bytes, size_t{1200} * 1024);
  draft_->PutNote("wide", std::string(kTxnBytesMax - map_bytes, 'n'));
  ASSERT_TRUE(Record());
  const Recorded recorded = TakeOver();
  EXPECT_EQ(recorded.notes.size(), 1);
  EXPECT_EQ(recorded.map.tablets().size(), kSlotCount / 2);
}

TEST_F(LargeDecisions, AreNotConfirmedBeforeTheirLastNoteIsRecorded) {
  for (int note = 0; note < 250; ++note) draft_->PutNote(std::to_string(note), "n");
  bool confirmed = false;
  draft_->WhenRecorded([&](const absl::Status& status) { confirmed = status.ok(); });
  for (int step = 0; step < 100 && !confirmed; ++step) Record(1);
  ASSERT_TRUE(confirmed);
  EXPECT_EQ(TakeOver().notes.size(), 250);
}

}  // namespace
}  // namespace gimbal::coordination
