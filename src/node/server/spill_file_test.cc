#include "node/server/spill_file.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>

#include "store/paging/region.h"

namespace gimbal {
namespace {

TEST(SpillFile, KeepsWhatChangesWhileAPieceIsWritten) {
  constexpr size_t kBytes = 17 * kMiB + 5;
  const Region region(kBytes, /*huge_pages=*/true);
  const std::span memory(region.Base(), kBytes);
  std::ranges::fill(memory, 'a');
  absl::StatusOr<SpillFile> file = SpillFile::Create(testing::TempDir(), memory);
  ASSERT_TRUE(file.ok()) << file.status();
  while (!file->IsDone()) {
    ASSERT_TRUE(file->WritePiece().ok());
    if (memory[7] != 'b') memory[7] = 'b';
    file->MapPiece();
  }

  // Whatever is not in the file is lost now.
  ASSERT_EQ(madvise(memory.data(), memory.size(), MADV_DONTNEED), 0);
  EXPECT_EQ(memory[7], 'b');
  EXPECT_EQ(std::ranges::count(memory, 'a'), kBytes - 1);
}

TEST(SpillFile, FailsWithoutAFolder) { EXPECT_FALSE(SpillFile::Create("/no/such", {}).ok()); }

}  // namespace
}  // namespace gimbal
