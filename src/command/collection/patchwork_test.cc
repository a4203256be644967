#include "command/collection/patchwork.h"

#include <deque>
#include <map>
#include <random>
#include <set>

#include "command/collection/collection_testing.h"
#include "command/collection/tree.h"

namespace gimbal::collection_testing {
namespace {

using collection::Patchwork;
using collection::Tree;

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

  static State WithoutTreeByName(State state, PageNumber root = PageNumber::kRootByName) {
    const std::string page = std::move(state.pages.extract(root).mapped());
    for (const auto& child : Tree::ChildrenOf(collection::Pages::WithoutPadding(page))) {
      state = WithoutTreeByName(std::move(state), child.page);
    }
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

  std::map<std::string, std::string> Fields() { return PairsOf(Run({"hgetall", "z"})); }
  std::map<std::string, std::string> Scores() {
    return PairsOf(Run({"zrange", "z", "0", "-1", "withscores"}));
  }
  static std::map<std::string, std::string> PairsOf(const Words& all) {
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
TEST_F(PatchworkTest, EitherLeafOfAMemberIsEnoughToSalvageIt) {
  Fill("zadd", "z", 2000);
  const State whole = Now();
  size_t leaves = 0;
  for (const auto& [number, page] : whole.pages) {
    if (!page.starts_with('\0') || page.find("e1234") == page.npos) continue;
    ++leaves;
    Restore({Salvage(collection::Kind::kSortedSet, {{whole.version, {{number, page}}}})});
    EXPECT_EQ(Say("zscore z e1234"), "1234");
  }
  EXPECT_EQ(leaves, 2);
}

TEST_F(PatchworkTest, TheTreeByOrderGivesNewerScoresAndHidesNoOtherMember) {
  Fill("zadd", "z", 2000);
  const Words backup = Dump("z");
  for (int i = 0; i < 2000; i += 7) Say(fmt::format("zadd z -{} e{} 0.5 new{}", i + 1, i, i));
  const std::string expected = Say("zrange z 0 -1 withscores");
  Restore({backup, Salvage(collection::Kind::kSortedSet, {WithoutTreeByName(Now())})});
  EXPECT_EQ(Say("zrange z 0 -1 withscores"), expected);
}

TEST_F(PatchworkTest, AnOldTreeByOrderUndoesNoLaterChange) {
  Fill("zadd", "z", 2000);
  const State old_disk = WithoutTreeByName(Now());
  Say("zrem z e5 e1234");
  Say("zadd z -1 e77");
  const std::string expected = Say("zrange z 0 -1 withscores");
  const Words backup = Dump("z");
  const Words of_both = Salvage(collection::Kind::kSortedSet, {old_disk, Now()});
  const Words of_the_old = Salvage(collection::Kind::kSortedSet, {old_disk});
  Restore({of_both});
  EXPECT_EQ(Say("zrange z 0 -1 withscores"), expected);
  Restore({of_the_old, backup});
  EXPECT_EQ(Say("zrange z 0 -1 withscores"), expected);
}

TEST_F(PatchworkTest, APartialCopyOfASortedSetLosesNothingThatAnOlderOneHas) {
  Fill("zadd", "z", 2000);
  for (int round = 0; round < 40; ++round) {
    const State cut = Now();
    auto at_cut = Scores();
    for (size_t writes = random_() % 1000; writes > 0; --writes) {
      const std::string member = fmt::format("e{}", random_() % 3000);
      Say(random_() % 2 == 0 ? "zrem z " + member
                             : fmt::format("zadd z {} {}", random_() % 5000, member));
    }
    auto at_end = Scores();
    State partial = Now();
    std::erase_if(partial.pages, [&](const auto&) { return random_() % 2 == 0; });
    Restore({Salvage(collection::Kind::kSortedSet, {cut, partial})});
    auto restored = Scores();
    for (int i = 0; i < 3000; ++i) {
      const std::string member = fmt::format("e{}", i);
      ASSERT_THAT(restored[member], testing::AnyOf(at_cut[member], at_end[member]))
          << member << " in round " << round;
    }
  }
}

// It has their deadlines, but not their values.
TEST_F(PatchworkTest, TheTreeByOrderReplacesNoFieldOfAHash) {
  Fill("hset", "z", 2000);
  const State old_disk = Now();
  const auto expected = Fields();
  Say("hexpire z 1000 fields 1 e1234");
  Restore({Salvage(collection::Kind::kHash, {old_disk, WithoutTreeByName(Now())})});
  EXPECT_EQ(Fields(), expected);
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
