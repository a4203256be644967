#include "command/collection/patchwork.h"

#include <gtest/gtest-spi.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "command/collection/collection_testing.h"

namespace gimbal::collection_testing {
namespace {

using collection::Patchwork;

class PatchworkTest : public CollectionTest {
 protected:
  struct State {
    Version version{};
    std::map<PageNumber, std::string> pages;
  };

  State Now() {
    const Record head = *node_.FindStored({"z"});
    const collection::Head::Paging paging = *collection::HeadOf(head)->paging;
    State state{head.version};
    for (auto number = static_cast<uint64_t>(PageNumber::kRootByName);
         PageNumber{number} < paging.next_free; ++number) {
      const auto page = node_.FindStored(PageKey(paging.id, PageNumber{number}).key());
      state.pages[PageNumber{number}] = page ? page->value : "";
    }
    return state;
  }

  // What a new member has that joined at `before`, and has pulled nothing.
  State WrittenSince(const State& before) {
    State state = Now();
    std::erase_if(state.pages, [&](const auto& page) {
      return before.pages.contains(page.first) && before.pages.at(page.first) == page.second;
    });
    return state;
  }

  Words Salvage(collection::Kind kind, const std::vector<State>& copies, Version named_at = {}) {
    Patchwork patchwork(kind, Now().version, 0);
    for (const State& copy : copies) {
      patchwork.AddCopy({copy.pages.begin(), copy.pages.end()}, copy.version);
    }
    patchwork.NoteNamedAt(named_at);
    Words file;
    patchwork.Write({"z"}, [&](const Record& one) { AppendRecord(one, file.emplace_back()); });
    return file;
  }

  void Restore(const std::vector<Words>& files) {
    std::vector<std::vector<Record>> saved;
    for (const Words& file : files) {
      saved.emplace_back();
      for (std::string_view run : file) saved.back().push_back(*TakeRecord(run));
    }
    Words parts;
    ++loads_;
    collection::JoinSaved(saved, [&](const Record& one) {
      collection::Head head = *collection::HeadOf(one);
      head.part.load = loads_;
      std::string buffer;
      Record part = collection::RecordOf(one.key, head, buffer);
      part.version = one.version;
      AppendRecord(part, parts.emplace_back());
    });
    Run({"del", "z"});
    Load("replace", parts);
  }

  std::map<std::string, std::string> Fields() {
    const Words all = Run({"hgetall", "z"});
    std::map<std::string, std::string> fields;
    for (size_t i = 0; i + 1 < all.size(); i += 2) fields[all[i]] = all[i + 1];
    return fields;
  }

  // Returns the fields that it changed.
  std::set<std::string> Churn(size_t writes) {
    std::set<std::string> changed;
    while (changed.size() < writes) {
      const std::string field = fmt::format("e{}", random_() % 3000);
      if (random_() % 2 == 0) {
        Run({"hset", "z", field, std::to_string(random_())});
      } else if (Run({"hdel", "z", field})[0] == "0") {
        continue;
      }
      changed.insert(field);
    }
    return changed;
  }

  std::mt19937 random_{1};
  uint64_t loads_ = 0;
};

TEST_F(PatchworkTest, ABackupAndAllLaterPagesGiveTheExactHash) {
  Fill("hset", "z", 2000);
  for (const size_t writes : {1, 10, 100, 1000}) {
    const State old_disk = Now();
    Churn(300);
    const Words backup = Dump("z");
    const State joined = Now();
    Churn(writes);
    const auto expected = Fields();
    Restore({backup, Salvage(collection::Kind::kHash, {WrittenSince(joined), old_disk})});
    EXPECT_EQ(Fields(), expected) << writes;
  }
}

TEST_F(PatchworkTest, AcrossAGapEachFieldIsAsAtTheCutOrAsAtTheEnd) {
  Fill("hset", "z", 2000);
  for (int round = 0; round < 40; ++round) {
    const State cut = Now();
    auto at_cut = Fields();
    Churn(random_() % 1000);
    const State joined = Now();
    const std::set<std::string> surviving = Churn(1 + random_() % 200);
    auto at_end = Fields();
    Restore({Salvage(collection::Kind::kHash, {cut, WrittenSince(joined)})});
    auto restored = Fields();
    for (int i = 0; i < 3000; ++i) {
      const std::string field = fmt::format("e{}", i);
      ASSERT_TRUE(restored[field] == at_end[field] ||
                  (restored[field] == at_cut[field] && !surviving.contains(field)))
          << field << " in round " << round;
    }
  }
}

// A sorted set has each member in two leaves, and a filling copy may have pulled either.
TEST_F(PatchworkTest, AMemberThatOnlyTheTreeByOrderHasIsExpectedToFailToBeSalvaged) {
  Fill("zadd", "z", 2000);
  const State whole = Now();
  const auto has_it = [](const std::string& bytes) { return bytes.find("e1234") != bytes.npos; };
  size_t leaves = 0;
  size_t salvaged = 0;
  for (const auto& [number, page] : whole.pages) {
    if (!page.starts_with('\0') || !has_it(page)) continue;
    ++leaves;
    const State copy{whole.version, {{number, page}}};
    salvaged += std::ranges::any_of(Salvage(collection::Kind::kSortedSet, {copy}), has_it) ? 1 : 0;
  }
  ASSERT_EQ(leaves, 2);
  ASSERT_GE(salvaged, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(salvaged, leaves), "");
}

TEST_F(PatchworkTest, AFieldThatFilledItsPageStaysDeleted) {
  for (int i = 0; i < 50; ++i) Run({"hset", "z", std::to_string(i), std::string(1000, 'v')});
  const State cut = Now();
  Say("hdel z 7 30");
  const auto expected = Fields();
  Restore({Salvage(collection::Kind::kHash, {cut, WrittenSince(cut)})});
  EXPECT_EQ(Fields(), expected);
}

TEST_F(PatchworkTest, ABackupBringsBackNoJobThatWasPoppedAtEitherEnd) {
  for (int i = 0; i < 50; ++i) Run({"rpush", "z", fmt::format("{:01000}", i)});
  const Words backup = Dump("z");
  const State joined = Now();
  Say("lpop z 3");
  Say("rpop z 5");
  const std::string expected = Say("lrange z 0 -1");
  Restore({Salvage(collection::Kind::kList, {WrittenSince(joined)}), backup});
  EXPECT_EQ(Say("lrange z 0 -1"), expected);
}

TEST_F(PatchworkTest, ElementsThatLeftFromInsideAListCostItNoneAtItsEnd) {
  for (const std::string_view later : {"lpush z urgent", "lpop z 1000"}) {
    Say("del z");
    Fill("rpush", "z", 12'000);
    const State old_disk = Now();
    for (int i = 11'970; i < 11'980; ++i) Say(fmt::format("lrem z -1 e{}", i));
    const Words backup = Dump("z");
    const State joined = Now();
    Say(later);
    const std::string expected = Say("lrange z -50 -1");
    const Words salvage = Salvage(collection::Kind::kList, {WrittenSince(joined), old_disk});
    Restore({salvage, backup});
    EXPECT_EQ(Say("lrange z -50 -1"), expected) << later;
    Restore({salvage});
    EXPECT_EQ(Say("lindex z -1"), "e11999") << later;
  }
}

TEST_F(PatchworkTest, WhatAKeyHeldBeforeARenameReplacesNothing) {
  Fill("hset", "z", 2000);
  const State cut = Now();
  Say("rename z {z}next");
  Say("hset z other 1");
  std::string other;
  AppendRecord(*node_.FindStored({"z"}), other);
  Say("rename {z}next z");
  const auto expected = Fields();
  Restore({Salvage(collection::Kind::kHash, {cut}, Now().version), {other}});
  EXPECT_EQ(Fields(), expected);
}

}  // namespace
}  // namespace gimbal::collection_testing
