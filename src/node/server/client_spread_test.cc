#include "node/server/client_spread.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(ClientSpread, EvensOutTheWorkOfALibraryThatUsesEverySecondConnection) {
  ClientSpread spread(4);
  std::vector<uint16_t> dealt_to;
  for (uint16_t thread = 0; thread < 4; ++thread) {
    spread.SetTaker(thread, [&, thread](ClientSpread::Dealt) { dealt_to.push_back(thread); });
  }
  for (int i = 0; i < 80; ++i) spread.Deal(0, {Socket(Descriptor())});
  std::vector<int> working(4);
  for (int i = 0; i < 80; i += 2) ++working[spread.NoteWorking(dealt_to[i], /*may_move=*/true)];
  EXPECT_LE(std::ranges::max(working) - std::ranges::min(working), 2);
}

}  // namespace
}  // namespace gimbal
