#include "tablet/log/pending_log.h"

#include <gtest/gtest.h>

#include <random>
#include <string>

namespace gimbal {
namespace {

std::optional<std::string> SearchEveryEntry(const PendingLog& log, Slot slot, const Key& key) {
  std::optional<std::string> latest;
  for (const Entry& entry : log.entries()) {
    std::string_view run = entry.records;
    while (const std::optional<Record> record = TakeRecord(run)) {
      if (entry.slot == slot && record->key == key) latest = record->value;
    }
  }
  return latest;
}

TEST(PendingLog, FindsTheLatestRecordWhileItGrowsAndShrinks) {
  std::mt19937 random(1);
  const auto any_name = [&] { return std::to_string(random() % 300); };
  const auto any_space = [&] { return static_cast<KeySpace>(random() % 2); };
  PendingLog log;
  int found = 0;
  for (int step = 0; step < 12000; ++step) {
    const bool growing = step / 1500 % 2 == 0;
    const auto slot = static_cast<Slot>(random() % 2);
    if (random() % 10 < (growing ? 8U : 1U)) {
      Entry entry{.slot = slot};
      for (auto left = 1 + random() % 3; left > 0; --left) {
        AppendRecord({{any_name(), any_space()}, std::to_string(random())}, entry.records);
      }
      log.Push(std::move(entry));
    } else if (!log.empty()) {
      log.PopFront();
    }
    if (random() % 4 != 0) continue;
    const std::string name = any_name();
    const Key key{name, any_space()};
    const std::optional<Record> record = log.Find(slot, key);
    ASSERT_EQ(record ? std::optional<std::string>(record->value) : std::nullopt,
              SearchEveryEntry(log, slot, key));
    found += record.has_value();
  }
  EXPECT_GT(found, 500);
}

}  // namespace
}  // namespace gimbal
