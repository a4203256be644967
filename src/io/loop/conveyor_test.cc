#include "io/loop/conveyor.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <string>
#include <thread>
#include <utility>

namespace gimbal {
namespace {

constexpr int kPatienceMs = 60'000;

bool Rings(const Conveyor<std::string>& conveyor, int within_ms = 0) {
  pollfd bell{.fd = conveyor.bell(), .events = POLLIN};
  return poll(&bell, 1, within_ms) == 1;
}

TEST(ConveyorTest, LendsNoMoreThanItsBoundAndReusesWhatComesBack) {
  Conveyor<std::string> conveyor(2);
  std::string* first = conveyor.Borrow();
  conveyor.Send(first);
  conveyor.Send(conveyor.Borrow());
  EXPECT_EQ(conveyor.Borrow(), nullptr);

  ASSERT_EQ(conveyor.Receive(), first);
  EXPECT_EQ(conveyor.Borrow(), nullptr);
  conveyor.Return(first);
  EXPECT_EQ(conveyor.Borrow(), first);
}

TEST(ConveyorTest, RingsOnlyForAReceiverThatFoundNothing) {
  Conveyor<std::string> conveyor(4);
  EXPECT_FALSE(Rings(conveyor));
  conveyor.Send(conveyor.Borrow());
  EXPECT_TRUE(Rings(conveyor));
  conveyor.Hush();

  conveyor.Send(conveyor.Borrow());
  EXPECT_FALSE(Rings(conveyor));
  while (conveyor.Receive() != nullptr) continue;
  conveyor.Send(conveyor.Borrow());
  EXPECT_TRUE(Rings(conveyor));
}

TEST(ConveyorTest, AReceiverThatSleepsOnTheBellGetsEverythingInOrder) {
  constexpr int kItems = 20'000;
  Conveyor<std::string> conveyor(7);
  std::jthread sender([&](const std::stop_token& stop) {
    for (int sent = 0; sent < kItems && !stop.stop_requested();) {
      if (std::string* item = conveyor.Borrow()) {
        *item = std::to_string(sent++);
        conveyor.Send(item);
      } else {
        std::this_thread::sleep_for(std::chrono::microseconds(10));
      }
    }
  });
  for (int received = 0; received < kItems;) {
    if (std::string* item = conveyor.Receive()) {
      ASSERT_EQ(std::exchange(*item, ""), std::to_string(received++));
      conveyor.Return(item);
    } else {
      ASSERT_TRUE(Rings(conveyor, kPatienceMs));
      conveyor.Hush();
    }
  }
}

}  // namespace
}  // namespace gimbal
