#include "io/loop/channel.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <string>
#include <thread>
#include <utility>

namespace gimbal {
namespace {

constexpr int kTimeoutMs = 60'000;

bool Rings(const RecyclingChannel<std::string>& channel, int within_ms = 0) {
  pollfd bell{.fd = channel.bell(), .events = POLLIN};
  return poll(&bell, 1, within_ms) == 1;
}

TEST(RecyclingChannelTest, LendsNoMoreThanItsBoundAndReusesWhatComesBack) {
  RecyclingChannel<std::string> channel(2);
  std::string* first = channel.Borrow();
  channel.Send(first);
  channel.Send(channel.Borrow());
  EXPECT_EQ(channel.Borrow(), nullptr);

  ASSERT_EQ(channel.Receive(), first);
  EXPECT_EQ(channel.Borrow(), nullptr);
  channel.Return(first);
  EXPECT_EQ(channel.Borrow(), first);
}

TEST(RecyclingChannelTest, RingsOnlyForAReceiverThatFoundNothing) {
  RecyclingChannel<std::string> channel(4);
  EXPECT_FALSE(Rings(channel));
  channel.Send(channel.Borrow());
  EXPECT_TRUE(Rings(channel));
  channel.Hush();

  channel.Send(channel.Borrow());
  EXPECT_FALSE(Rings(channel));
  while (channel.Receive() != nullptr) continue;
  channel.Send(channel.Borrow());
  EXPECT_TRUE(Rings(channel));
}

TEST(RecyclingChannelTest, AReceiverThatSleepsOnTheBellGetsEverythingInOrder) {
  constexpr int kItems = 20'000;
  RecyclingChannel<std::string> channel(7);
  std::jthread sender([&](const std::stop_token& stop) {
    for (int sent = 0; sent < kItems && !stop.stop_requested();) {
      if (std::string* item = channel.Borrow()) {
        *item = std::to_string(sent++);
        channel.Send(item);
      } else {
        std::this_thread::sleep_for(std::chrono::microseconds(10));
      }
    }
  });
  for (int received = 0; received < kItems;) {
    if (std::string* item = channel.Receive()) {
      ASSERT_EQ(std::exchange(*item, ""), std::to_string(received++));
      channel.Return(item);
    } else {
      ASSERT_TRUE(Rings(channel, kTimeoutMs));
      channel.Hush();
    }
  }
}

}  // namespace
}  // namespace gimbal
