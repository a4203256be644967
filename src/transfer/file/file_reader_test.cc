#include "transfer/file/file_reader.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <map>

#include "transfer/commands/command_file.h"
#include "transfer/file/rows.h"

namespace gimbal::transfer {
namespace {

constexpr size_t kSmallWindow = 4096;
constexpr int kItems = 2000;

class WindowsTest : public testing::Test {
 protected:
  Windows WindowsOf(const OpenedReader& reader) {
    return {**reader, file_.size(), /*threads=*/3, progress_, kSmallWindow};
  }

  std::string file_;
  const Options options_{.on_progress = [](double, const Tally&) {}};
  Progress progress_{options_};
};

TEST_F(WindowsTest, EachKeysRowsComeOnceAndInOrder) {
  std::map<std::string, std::vector<std::string>> written;
  file_ = "id,text\n";
  for (int i = 0; i < kItems; ++i) {
    file_ += fmt::format("k{},\"{}\n\"\n", i % 7, i);
    written[fmt::format("k{}", i % 7)].push_back(fmt::format("{}\n", i));
  }
  const OpenedReader reader = OpenCsv(file_, {.value = "text"});
  Windows windows = WindowsOf(reader);
  ASSERT_TRUE(windows.Check().ok());

  std::map<std::string, std::vector<std::string>> read;
  int count = 0;
  const auto store = [&](std::span<Piece> window, double /*share*/) {
    ++count;
    for (const Slot slot : SlotsIn(window)) {
      for (const Piece& piece : window) {
        for (std::string_view run = piece.Of(slot); const auto record = TakeRecord(run);) {
          read[std::string(record->key.bytes)].emplace_back(record->value);
        }
      }
    }
    return absl::OkStatus();
  };
  EXPECT_TRUE(windows.StoreEach(store).ok());
  EXPECT_EQ(read, written);
  EXPECT_GE(count, 5);
}

TEST_F(WindowsTest, CommandsKeepTheirNumbersAndABadOneInALaterWindowFailsTheCheck) {
  for (int i = 1; i <= kItems; ++i) file_ += fmt::format("\nSET k {}\n", i);
  int stored = 0;
  const auto store = [&](std::span<Piece> window, double /*share*/) {
    for (const Piece& piece : window) {
      for (std::string_view items = piece.Of(SlotOfKey("k")); !items.empty();) {
        const CommandItem command = CommandItem::Take(items);
        EXPECT_EQ(command.Word(2), std::to_string(++stored));
        EXPECT_EQ(piece.first_number + command.index, stored);
      }
    }
    return absl::OkStatus();
  };
  const OpenedReader good = OpenCommands(file_);
  Windows windows = WindowsOf(good);
  EXPECT_TRUE(windows.Check().ok() && windows.StoreEach(store).ok());
  EXPECT_EQ(stored, kItems);

  file_ += "GET k\n" + file_ + "PING\n";
  EXPECT_THAT(std::string(WindowsOf(OpenCommands(file_)).Check().message()),
              testing::StartsWith("line 4001, command 2001: 'GET'"));
}

}  // namespace
}  // namespace gimbal::transfer
