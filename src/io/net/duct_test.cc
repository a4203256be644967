#include "io/net/duct.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <thread>

namespace gimbal {
namespace {

void AwaitBell(const DuctEnd& end) {
  pollfd bell{.fd = end.bell(), .events = POLLIN};
  ASSERT_EQ(poll(&bell, 1, 60'000), 1);
}

// Both threads sleep whenever they cannot go on, so a lost ring would stop them.
TEST(Duct, CarriesMoreThanItHoldsInOrderAndThenItsEnd) {
  std::string sent;
  for (int i = 0; sent.size() < 5'000'000; ++i) sent += std::to_string(i);
  auto ends = DuctEnd::NewPair();
  const std::jthread sender([&sent, end = std::move(ends[0])]() mutable {
    size_t size = 1;
    for (std::string_view rest = sent; !rest.empty(); size = size * 7 % 900'001) {
      const std::string_view piece = rest.substr(0, size);
      const size_t count = end->Send(piece).value_or(0);
      rest.remove_prefix(count);
      if (count == piece.size()) continue;
      AwaitBell(*end);
      end->Receive({});
    }
    end.reset();
  });
  std::string received;
  std::array<char, 5000> buffer{};
  for (std::optional<size_t> count = 0; count; count = ends[1]->Receive(buffer)) {
    received.append(buffer.data(), *count);
    AwaitBell(*ends[1]);
  }
  EXPECT_TRUE(received == sent);
  EXPECT_EQ(ends[1]->Send("more"), std::nullopt);
}

}  // namespace
}  // namespace gimbal
