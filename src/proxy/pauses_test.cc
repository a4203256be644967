#include "proxy/pauses.h"

#include <gtest/gtest.h>

namespace gimbal::proxy {
namespace {

TEST(Pauses, InputThatIsReadAfterOneMayBeFromItsStart) {
  Pauses pauses;
  const Instant start{1h};
  EXPECT_EQ(pauses.EarliestArrival(start), start);
  EXPECT_EQ(pauses.EarliestArrival(start + 1s), start + 1s);
  pauses.NoteRunning(start + 30s);
  EXPECT_EQ(pauses.EarliestArrival(start + 30s + 10ms), start + 1s);
  // It is paused again before it has caught up.
  EXPECT_EQ(pauses.EarliestArrival(start + 35s), start + 1s);
  EXPECT_EQ(pauses.EarliestArrival(start + 36s), start + 36s);
}

}  // namespace
}  // namespace gimbal::proxy
