#include "replication/slots/copy.h"

#include <gtest/gtest.h>

#include "store/memory/memory_pool.h"
#include "store/store.h"

namespace gimbal {
namespace {

class CopyDeathTest : public testing::Test {
 protected:
  CopyDeathTest() { copy_.records = store_.Create(); }

  const Version start_ = StartOf(Epoch{2});
  MemoryPool pool_{size_t{1} << 24, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  Copy copy_{.id = 1, .installed = Epoch{2}, .through = start_};
};

TEST_F(CopyDeathTest, AnActiveCopyFollowsItsReplicasCommitPointAndHasNoLogOfItsOwn) {
  Version commit{};
  copy_.state = Copy::ActiveState{&commit};
  EXPECT_EQ(copy_.Commit(), start_);
  commit = Next(start_);
  EXPECT_EQ(copy_.Commit(), commit);
  EXPECT_DEATH(copy_.sealed(), "broken invariant");
}

TEST_F(CopyDeathTest, APendingEntryThatHasCommittedBreaksAnInvariant) {
  copy_.sealed().pending.push_back({.version = Next(start_)});
  copy_.CheckInvariants();
  copy_.through = Next(start_);
  EXPECT_DEATH(copy_.CheckInvariants(), "broken invariant");
}

}  // namespace
}  // namespace gimbal
