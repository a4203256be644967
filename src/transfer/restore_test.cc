#include <fmt/format.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

#include "command/collection/head.h"
#include "transfer/backup_file.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

uint64_t BytesReadSoFar() {
  std::string label;
  uint64_t bytes = 0;
  std::ifstream("/proc/self/io") >> label >> bytes;
  return bytes;
}

// As 0.1.0 wrote them. Each record is a tag and fills a frame, so nothing is sent to a cluster.
absl::Status SpreadSlots(BackupWriter& writer) {
  for (int i = 0; i < 200; ++i) {
    const std::string key = fmt::format("{{{}}}{:040000}", i % 100, i);
    std::string buffer;
    Record tag = collection::RecordOf({key}, {.part = {.has_later = true}}, buffer);
    tag.version = Version{1};
    writer.Add(tag);
  }
  return absl::OkStatus();
}

TEST(RestoreTest, ASlotThatIsSpreadOverAFileCostsOnlyItsOwnFrames) {
  const std::filesystem::path file = fmt::format("{}spread-{}", testing::TempDir(), getpid());
  const uint64_t before = BytesReadSoFar();
  if (before == 0) GTEST_SKIP() << "the kernel does not count what is read";
  ASSERT_TRUE(WriteBackup(file, SpreadSlots).ok());
  const Options options{.cluster = {.seeds = {{"127.0.0.1", 1}}},
                        .on_progress = [](double, const Tally&) {}};
  EXPECT_TRUE(Restore(options, {.files = {file, file}}).ok());
  EXPECT_LT(BytesReadSoFar() - before, 6 * std::filesystem::file_size(file));
  std::filesystem::remove(file);
}

}  // namespace
}  // namespace gimbal::transfer
