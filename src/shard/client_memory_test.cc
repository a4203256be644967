#include "shard/client_memory.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "store/store.h"

namespace gimbal {
namespace {

constexpr Instant kStart{1h};

struct FakeClient final : ClientMemory::Holder {
  FakeClient(ClientMemory& memory, size_t bytes, Instant since) : account(memory, *this) {
    account.SetBuffered(bytes);
    account.NoteTurn(true, 0, since);
  }

  void ReleaseSpareMemory() override {
    account.SetBuffered(account.buffered_bytes() - std::exchange(spare_bytes, 0));
  }
  void Evict() override { evicted = true; }
  bool AwaitsItsTurn() override { return has_input; }

  ClientMemory::Account account;
  size_t spare_bytes = 0;
  bool evicted = false;
  bool has_input = false;
};

class ClientMemoryTest : public testing::Test {
 protected:
  void CrowdUntilExceeded(ClientMemory& memory, size_t bytes, Instant since) {
    while (!memory.IsExceeded()) crowd_.emplace_back(memory, bytes, since);
  }

  MemoryPool pool_{96 * kMiB, MemoryPool::Backing::kHeap};
  ClientMemory memory_{pool_, 2};
  ClientMemory other_shard_{pool_, 2};
  std::deque<FakeClient> crowd_;
};

TEST_F(ClientMemoryTest, ACrowdOfSmallHoardersGoesBeforeALargeRequest) {
  CrowdUntilExceeded(memory_, 10 * kKiB, kStart);
  const FakeClient innocent(memory_, kMiB, kStart + 1s);
  EXPECT_GT(memory_.Reclaim(kStart + 1s), 0);
  EXPECT_FALSE(memory_.IsExceeded());
  EXPECT_FALSE(innocent.evicted);
}

TEST_F(ClientMemoryTest, ThoseWhoTrickleGoBeforeOneWhoGetsOn) {
  FakeClient innocent(memory_, kMiB, kStart);
  CrowdUntilExceeded(memory_, 100 * kKiB, kStart);
  innocent.account.NoteTurn(true, kMiB, kStart + 1s);
  for (FakeClient& client : crowd_) client.account.NoteTurn(true, 100, kStart + 1s);
  EXPECT_GT(memory_.Reclaim(kStart + 1s), 0);
  EXPECT_FALSE(innocent.evicted);
}

TEST_F(ClientMemoryTest, TheTimeThatTheServerKeepsAClientWaitingIsNotItsStall) {
  FakeClient queued(memory_, kMiB, kStart);
  FakeClient just_served(memory_, kMiB, kStart);
  for (FakeClient* client : {&queued, &just_served}) client->account.NoteKeptWaiting(kStart);
  CrowdUntilExceeded(memory_, kMiB, kStart + 400ms);
  just_served.account.NoteTurn(true, 0, kStart + 500ms);
  EXPECT_GT(memory_.Reclaim(kStart + 500ms), 0);
  EXPECT_FALSE(queued.evicted);
  EXPECT_FALSE(just_served.evicted);
}

TEST_F(ClientMemoryTest, TheTimeThatInputWaitsInItsSocketIsNoStallButATrickleStillIs) {
  FakeClient unread(memory_, kMiB, kStart);
  FakeClient trickler(memory_, kMiB, kStart);
  trickler.account.NoteTurn(true, 100, kStart + 500ms);
  unread.has_input = trickler.has_input = true;
  CrowdUntilExceeded(memory_, kMiB, kStart + 500ms);
  EXPECT_GT(memory_.Reclaim(kStart + 500ms), 0);
  EXPECT_FALSE(unread.evicted);
  EXPECT_TRUE(trickler.evicted);
}

TEST_F(ClientMemoryTest, ACrowdOfNewcomersGoesBeforeALargerRequestThatHasWaitedAsLong) {
  FakeClient innocent(memory_, 4 * kMiB, kStart);
  innocent.account.NoteTurn(true, kMiB, kStart + 5s);
  CrowdUntilExceeded(memory_, kMiB, kStart + 5s);
  EXPECT_GT(memory_.Reclaim(kStart + 5s + 50ms), 0);
  EXPECT_FALSE(innocent.evicted);
}

// It has lost its CPU in the middle of a large request.
// See journal/bugs/bug-hoarders-got-an-innocent-client-closed.md.
TEST_F(ClientMemoryTest, KnownIssueHoardersGoBeforeAClientThatHasStoodStillForAMoment) {
  FakeClient innocent(memory_, kMiB, kStart);
  innocent.account.NoteTurn(true, kMiB, kStart + 5s);
  CrowdUntilExceeded(memory_, kMiB, kStart + 5s + 900ms);
  EXPECT_GT(memory_.Reclaim(kStart + 6s), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(innocent.evicted), "");
}

TEST_F(ClientMemoryTest, FreshHoardersGoBeforeASlowClientThatHoldsLittle) {
  const FakeClient innocent(memory_, 8 * kKiB, kStart);
  CrowdUntilExceeded(memory_, 100 * kKiB, kStart + 1h);
  EXPECT_GT(memory_.Reclaim(kStart + 1h), 0);
  EXPECT_FALSE(innocent.evicted);
}

TEST_F(ClientMemoryTest, StrangersGoBeforeAUserWhoHasPaused) {
  FakeClient user(memory_, 300 * kKiB, kStart);
  ASSERT_TRUE(user.account.Admit(kKiB));
  CrowdUntilExceeded(memory_, 256 * kKiB, kStart + 1s);
  EXPECT_GT(memory_.Reclaim(kStart + 1s), 0);
  EXPECT_FALSE(user.evicted);
}

TEST_F(ClientMemoryTest, HoardersGoBeforeOneWhoIsJustConnecting) {
  while (!memory_.IsExceeded()) {
    ASSERT_TRUE(crowd_.emplace_back(memory_, 300 * kKiB, kStart).account.Admit(kKiB));
  }
  const FakeClient newcomer(memory_, 256 * kKiB, kStart + 1s);
  EXPECT_GT(memory_.Reclaim(kStart + 1s), 0);
  EXPECT_FALSE(newcomer.evicted);
}

TEST_F(ClientMemoryTest, SpareCapacityGoesBeforeAnyConnection) {
  CrowdUntilExceeded(memory_, 10 * kKiB, kStart);
  for (FakeClient& client : crowd_) client.spare_bytes = 8 * kKiB;
  EXPECT_EQ(memory_.Reclaim(kStart), 0);
  EXPECT_FALSE(memory_.IsExceeded());
}

TEST_F(ClientMemoryTest, AShardGivesBackWhatItTookBeyondItsShare) {
  const FakeClient hoarder(memory_, pool_.ClientLimit() / 8 * 7, kStart);
  EXPECT_EQ(memory_.Reclaim(kStart), 0);
  const FakeClient innocent(other_shard_, pool_.ClientLimit() / 4, kStart);
  EXPECT_EQ(other_shard_.Reclaim(kStart), 0);
  EXPECT_EQ(memory_.Reclaim(kStart), 1);
}

TEST_F(ClientMemoryTest, IdleConnectionsLeaveRoomForRequestsAsTheStoreFills) {
  while (crowd_.emplace_back(memory_, 0, kStart).account.Admit(20 * kKiB)) continue;
  const FakeClient request(memory_, pool_.AssuredClientBytes() / 8, kStart);
  const FakeClient elsewhere(other_shard_, pool_.AssuredClientBytes() / 2, kStart);
  other_shard_.Reclaim(kStart);
  EXPECT_EQ(memory_.Reclaim(kStart), 0);

  Store store(pool_);
  const auto slot = store.Create();
  const std::string value(kMiB, 'v');
  for (int key = 0; pool_.Room() > 0; ++key) slot->Merge({{std::to_string(key)}, value});
  EXPECT_GT(memory_.Reclaim(kStart), 0);
  EXPECT_FALSE(memory_.IsExceeded());
  EXPECT_FALSE(crowd_.front().evicted);
}

}  // namespace
}  // namespace gimbal
