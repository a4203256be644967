#include "scheduler/load_spread.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

TEST(LoadSpread, GivesConnectionsAwayUntilTheThreadsAreAboutEven) {
  LoadSpread spread(3);
  spread.Report(0, 9000, true);
  spread.Report(1, 0, true);
  spread.Report(2, 0, true);
  std::vector<int> taken(3);
  while (const std::optional<size_t> to = spread.Place(0, 1000)) ++taken[*to];
  EXPECT_EQ(taken, (std::vector{0, 3, 3}));
}

TEST(LoadSpread, LeavesAConnectionThatWouldOnlyOverloadTheNextThread) {
  LoadSpread spread(2);
  spread.Report(0, 9000, true);
  spread.Report(1, 1000, true);
  EXPECT_EQ(spread.Place(0, 8000), std::nullopt);
  EXPECT_EQ(spread.Place(0, 0), std::nullopt);
  EXPECT_EQ(spread.Place(0, 1000), 1);
}

TEST(LoadSpread, GivesNoneToAThreadThatWouldRefuseIt) {
  LoadSpread spread(2);
  spread.Report(0, 9000, true);
  spread.Report(1, 0, false);
  EXPECT_EQ(spread.Place(0, 1000), std::nullopt);
}

}  // namespace
}  // namespace gimbal
