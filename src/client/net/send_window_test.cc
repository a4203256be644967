#include "client/net/send_window.h"

#include <gtest/gtest.h>

namespace gimbal::client {
namespace {

TEST(SendWindow, ClosesOnlyBehindSeveralRequestsInAQueue) {
  const Instant now{1s};
  SendWindow window;
  window.NoteSent(now);
  for (int i = 0; i < 100; ++i) window.NoteAnswered(30ms);
  EXPECT_LE(window.ClosedUntil(50, 100), now) << "the link is only long";

  for (int i = 0; i < 100; ++i) window.NoteAnswered(40ms);
  EXPECT_GT(window.ClosedUntil(2, 100), now + 30ms);
  EXPECT_LE(window.ClosedUntil(1, 100), now);
  EXPECT_LE(window.ClosedUntil(2, 100'000), now) << "the packets are full already";

  window.NoteAnswered(1h);
  EXPECT_LE(window.ClosedUntil(2, 100), now + 100ms);
}

}  // namespace
}  // namespace gimbal::client
