#include "node/coordinator/snapshots.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

class SnapshotsTest : public testing::Test, private Clock {
 protected:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return 0; }

  void Serve(Duration cost = 5ms) {
    snapshots_.Serve([&] {
      now_ += cost;
      spent_ += cost;
      return CoordinatorSnapshot{};
    });
  }

  Instant now_;
  Duration spent_{};
  Snapshots snapshots_{*this};
};

TEST_F(SnapshotsTest, NoneIsTakenUnlessItIsWanted) {
  Serve();
  EXPECT_EQ(spent_, Duration{});
  EXPECT_EQ(snapshots_.NextDeadline(), Instant::max());
}

TEST_F(SnapshotsTest, ThoseWhoWaitShareOneAndALaterCallerGetsALaterOne) {
  const Snapshots::Future first = snapshots_.Request();
  const Snapshots::Future second = snapshots_.Request();
  Snapshots::Future late;
  snapshots_.Serve([&] {
    late = snapshots_.Request();
    return CoordinatorSnapshot{};
  });
  Serve();
  EXPECT_EQ(&first.get(), &second.get());
  EXPECT_GT(late.get().number, first.get().number);
}

TEST_F(SnapshotsTest, EndlessCallsTakeATwentiethOfTheThread) {
  for (const Instant end = now_ + 10s; now_ < end; now_ += 1ms) {
    snapshots_.Request();
    Serve();
  }
  EXPECT_EQ(spent_, 500ms);
}

TEST_F(SnapshotsTest, AStallDoesNotPutTheNextOffForLong) {
  snapshots_.Request();
  Serve(1s);
  snapshots_.Request();
  EXPECT_LE(snapshots_.NextDeadline(), now_ + 500ms);
}

}  // namespace
}  // namespace gimbal
