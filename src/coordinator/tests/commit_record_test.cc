#include "coordinator/ledger/commit_record.h"

#include <gtest/gtest.h>

#include <random>

namespace gimbal::coordination {
namespace {

class CommitRecordTest : public testing::Test {
 protected:
  static constexpr size_t kTablets = 2048;

  // Two seconds in which each tablet takes up to 1,000 writes a second.
  void Pass() {
    now_ += 2000;
    for (size_t first = 0; first < kSlotCount; first += kSlotCount / kTablets) {
      const Version due{static_cast<uint64_t>(commits_[first].due) + random_() % 2000};
      const auto late = static_cast<WallMs>(random_() % 2 * 1000);
      std::fill_n(&commits_[first], kSlotCount / kTablets, NotedCommit{due, now_ - late});
    }
  }

  // Returns the bytes written.
  size_t Write() {
    size_t bytes = 0;
    for (const auto& [name, value] : record_.Write(commits_)) {
      bytes += value.size();
      notes_[name] = value;
    }
    return bytes;
  }

  std::vector<NotedCommit> Load() const { return CommitRecord(notes_).loaded(); }

  std::mt19937_64 random_{1};
  WallMs now_ = 1'800'000'000'000;
  std::vector<NotedCommit> commits_{kSlotCount, {StartOf(Epoch{7})}};
  Notes notes_;
  CommitRecord record_{notes_};
};

TEST_F(CommitRecordTest, ItLoadsExactlyWhatWasLastWritten) {
  for (int round = 0; round < 100; ++round) {
    Pass();
    // Versions also fall, or change their epoch, and a slot may have no time.
    commits_[random_() % kSlotCount] = {Version{random_() >> 11}, 0};
    Write();
    ASSERT_EQ(Load(), commits_);
  }
}

TEST_F(CommitRecordTest, ABusyTabletCostsUnderFiveBytesARound) {
  constexpr size_t kRounds = 200;
  size_t bytes = 0;
  for (size_t round = 0; round < kRounds; ++round) {
    Pass();
    bytes += Write();
  }
  EXPECT_LT(bytes, 5 * kTablets * kRounds);
}

TEST_F(CommitRecordTest, DifferencesFromAnotherBaseAreIgnored) {
  for (int round = 0; round < 2; ++round) {
    Pass();
    Write();
  }
  ASSERT_NE(notes_["commits-since"], "");
  Pass();
  record_.StartAfresh();
  notes_["commits"] = record_.Write(commits_).at("commits");
  EXPECT_EQ(Load(), commits_);
}

}  // namespace
}  // namespace gimbal::coordination
