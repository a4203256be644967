#include "transfer/backup_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "command/collection/head.h"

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

}  // namespace
}  // namespace gimbal::transfer
