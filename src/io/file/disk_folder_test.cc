#include "io/file/disk_folder.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <fstream>
#include <map>
#include <random>
#include <sstream>

namespace gimbal {
namespace {

namespace fs = std::filesystem;

// Older kernels refuse direct I/O in /dev/shm.
class DiskFolderTest : public testing::TestWithParam<std::string> {
 protected:
  static fs::path MakeFolder() {
    std::string pattern = GetParam() + "/gimbal-XXXXXX";
    return mkdtemp(pattern.data());
  }
  void TearDown() override { fs::remove_all(path_); }

  std::string RandomBytes(size_t size) {
    std::string bytes(size, 0);
    for (char& byte : bytes) byte = static_cast<char>(random_());
    return bytes;
  }
  std::string ReadPlainly(const std::string& name) const {
    return (std::ostringstream() << std::ifstream(path_ / name).rdbuf()).str();
  }

  std::mt19937 random_{1};
  const fs::path path_ = MakeFolder();
  DiskFolder folder_{path_};
};

INSTANTIATE_TEST_SUITE_P(FileSystems, DiskFolderTest,
                         testing::Values(fs::temp_directory_path(), "/dev/shm"));

TEST_P(DiskFolderTest, AFileIsExactlyWhatWasAppendedAtEverySync) {
  std::map<std::string, std::string> files;
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_TRUE(folder_.Create(name).ok());
    for (const size_t size : {0, 1, 4035, 4076, 100, 9000, name == "b" ? 5'000'000 : 7}) {
      const std::string head = RandomBytes(20);
      const std::string rest = RandomBytes(size);
      ASSERT_TRUE(folder_.Append(std::vector<std::string_view>{head, rest}).ok());
      files[name] += head + rest;
      if (size == 100) continue;
      ASSERT_TRUE(folder_.Sync().ok());
      ASSERT_TRUE(ReadPlainly(name) == files[name]) << size;
    }
  }
  std::map<std::string, std::string> read;
  folder_.ReadEach(*folder_.List(),
                   [&](const std::string& name, const auto& bytes) { read[name] = *bytes; });
  EXPECT_TRUE(read == files);
}

TEST_P(DiskFolderTest, FilesThatWereNeverSyncedDoNotPileUp) {
  for (const std::string name : {"a", "b", "c", "d", "e"}) {
    ASSERT_TRUE(folder_.Create(name).ok());
    ASSERT_TRUE(name != "b" || folder_.Sync().ok());
  }
  EXPECT_THAT(*folder_.List(), testing::ElementsAre("b", "e"));
}

TEST_P(DiskFolderTest, AFileThatCannotBeReadIsNamedAndTheRestAreRead) {
  ASSERT_TRUE(folder_.Create("empty").ok());
  std::vector<std::string> seen;
  folder_.ReadEach(std::vector<std::string>{"empty", "gone", "empty"},
                   [&](const std::string&, const absl::StatusOr<std::string_view>& bytes) {
                     seen.push_back(bytes.ok() ? std::string(*bytes) : bytes.status().ToString());
                   });
  EXPECT_THAT(seen, testing::ElementsAre("", testing::HasSubstr("gone: No such file"), ""));
}

}  // namespace
}  // namespace gimbal
