#include "transfer/backup_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "command/collection/head.h"
#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

TEST(BackupFile, ACollectionThatLacksItsPagesIsNamedAndTheRestIsSaved) {
  std::string run;
  std::string buffer;
  const collection::Head head{.kind = collection::Kind::kSet, .paging = {{.size = 1000}}};
  AppendRecord(RecordOf({"{a}torn"}, head, buffer), run);
  std::string sound;
  AppendRecord({{"{a}sound"}, "value", Version{7}}, sound);

  std::stringstream file;
  BackupWriter writer(file, "backup");
  const std::string_view runs[] = {run, sound};
  ASSERT_TRUE(writer.AddSlot(runs).ok());
  writer.Finish();
  EXPECT_EQ(writer.tally().records, 1);
  EXPECT_THAT(writer.tally().left_out_examples,
              testing::ElementsAre(testing::StartsWith("'{a}torn' is")));

  BackupPosition at;
  EXPECT_EQ(ReadBackupFrame(file, at, buffer).value_or(""), sound);
  EXPECT_EQ(ReadBackupFrame(file, at, buffer).value_or("damaged"), "");
  EXPECT_TRUE(at.is_end);
}

TEST(BackupFile, NoFrameBeginsWithATag) {
  std::stringstream file;
  BackupWriter writer(file, "backup");
  const auto add = [&](const Record& record) { writer.Add(record); };
  std::string buffer;
  const collection::Head head{.kind = collection::Kind::kSet, .paging = {{.size = 1}}};
  for (int size = 1; size < 300; ++size) {
    collection::PartWriter parts({"key"}, head.kind, Version{7}, 0, add);
    for (int i = 0; i < size; ++i) parts.Add({std::string(200, 'e') + std::to_string(i)});
    parts.Finish();
    collection::WriteTag(RecordOf({"key"}, head, buffer), Version{}, add);
  }
  writer.Finish();

  BackupPosition at;
  while (!at.is_end) {
    std::string_view run = ReadBackupFrame(file, at, buffer).value();
    const std::optional<Record> first = TakeRecord(run);
    ASSERT_FALSE(first && collection::TagIn(*first)) << at.frame;
  }
  EXPECT_GT(at.frame, 100);
}

}  // namespace
}  // namespace gimbal::transfer
