#include "bench/workload/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "bench/workload/answer_checker.h"
#include "bench/workload/key_picker.h"

namespace gimbal::bench {
namespace {

KeyRange Range(std::string_view text) { return KeyRange::Parse(text, 1000).value(); }

TEST(Key, HashesToItsSlotAndCoversItsRange) {
  std::set<Slot> slots;
  for (uint64_t index = 0; index < 5000; ++index) {
    const Key key({100, 199}, index);
    ASSERT_EQ(SlotOfKey(key.text()), key.slot());
    ASSERT_EQ(Key::IdUnlessAbsent(key.text()), key.id());
    slots.insert(key.slot());
  }
  EXPECT_EQ(slots.size(), 100);
  EXPECT_EQ(*slots.begin(), 100);
  EXPECT_EQ(*slots.rbegin(), 199);
}

TEST(Zipf, DrawsRanksInTheirProportions) {
  constexpr int kDraws = 400'000;
  for (const double exponent : {0.0, 0.99, 1.0, 1.4}) {
    const Zipf zipf(100, exponent);
    Random random(1);
    std::vector<int> counts(100);
    for (int i = 0; i < kDraws; ++i) ++counts.at(zipf.Draw(random));
    double total = 0;
    for (int rank = 1; rank <= 100; ++rank) total += std::pow(rank, -exponent);
    for (const int rank : {1, 2, 3, 10, 100}) {
      const double expected = kDraws * std::pow(rank, -exponent) / total;
      EXPECT_NEAR(counts[rank - 1], expected, 4 * std::sqrt(expected)) << exponent << " " << rank;
    }
  }
}

TEST(KeyPicker, ARangeRisesAndFalls) {
  KeyPicker picker({.ranges = {Range("0-9"), Range("10-19,share=3,from=10,until=30,ramp=6")}});
  Random random(1);
  const std::map<double, int> percent_at = {{9, 0}, {12, 50}, {20, 75}, {28, 50}, {31, 0}};
  for (const auto& [seconds, percent] : percent_at) {
    picker.SetTime(seconds);
    int in_second = 0;
    for (int i = 0; i < 10'000; ++i) in_second += picker.Pick(random, false).key.slot() >= 10;
    EXPECT_NEAR(in_second / 100, percent, 2) << seconds;
  }
}

TEST(KeyPicker, TheHottestKeyShifts) {
  KeyPicker picker({.ranges = {Range("0-9")}, .zipf = 10, .shift_seconds = 5});
  Random random(1);
  const auto hottest_at = [&](double seconds) {
    picker.SetTime(seconds);
    return picker.Pick(random, false).number;
  };
  EXPECT_EQ(hottest_at(1), hottest_at(4));
  EXPECT_NE(hottest_at(4), hottest_at(6));
}

TEST(KeyPicker, HotSlotsGetTheirShareAndTheirPartOfTheRest) {
  const KeyPicker picker(
      {.ranges = {{.keys = 100'000}}, .hot_slots = {{0, 4095}}, .hot_share = 0.5});
  Random random(1);
  int hot = 0;
  for (int i = 0; i < 8000; ++i) hot += picker.Pick(random, false).key.slot() < 4096;
  EXPECT_NEAR(hot, 5000, 200);
}

TEST(Workload, RefusesBadText) {
  for (const char* text : {"", "5-1", "0-16384", "0-9,keys=0", "0-9,share=x", "0-9,colour=1"}) {
    EXPECT_FALSE(KeyRange::Parse(text, 1).ok()) << text;
  }
  for (const char* text : {"", "8", "200:0", "300-200", "2000000", "200,"}) {
    EXPECT_FALSE(ValueSizes::Parse(text).ok()) << text;
  }
}

TEST(ValueSizes, FollowTheirWeights) {
  const ValueSizes sizes = ValueSizes::Parse("100:3,1000-1001").value();
  Random random(1);
  std::map<size_t, int> counts;
  for (int i = 0; i < 8000; ++i) ++counts[sizes.Draw(random)];
  EXPECT_EQ(counts.size(), 3);
  EXPECT_NEAR(counts[100], 6000, 200);
  EXPECT_NEAR(counts[1001], 1000, 150);
}

class AnswerCheckerTest : public testing::Test {
 protected:
  using enum AnswerChecker::WriteEnd;

  static std::string Value(const ValueLabel& label) {
    std::string value;
    MakeValue(label, 101, value);
    return value;
  }
  std::string BeginWrite() { return Value(checker_.BeginWrite(key_, {}).label); }
  std::string Write(AnswerChecker::WriteEnd end = kApplied) {
    const std::string value = BeginWrite();
    checker_.EndWrite(key_, end, {});
    return value;
  }
  std::string_view Read(std::optional<std::string_view> value) {
    return checker_.Judge(key_, checker_.BeginRead(key_, {}), value, {}).value_or("right");
  }

  AnswerChecker checker_{1, false};
  const PickedKey key_{Key(kAllSlots, 0), 0};
  const std::string loaded_ = Value({key_.key.id()});
};

TEST_F(AnswerCheckerTest, CatchesWhatIsNotTheKeysValue) {
  EXPECT_EQ(Read(loaded_), "right");
  EXPECT_EQ(Read(std::nullopt), "missing");
  EXPECT_EQ(Read(Value({key_.key.id() + 1})), "another key's value");
  EXPECT_EQ(Read(loaded_.substr(0, 100)), "damaged");
  for (size_t i = 0; i < loaded_.size(); ++i) {
    std::string flipped = loaded_;
    flipped[i] ^= 1;
    EXPECT_EQ(Read(flipped), "damaged") << i;
  }
  EXPECT_TRUE(checker_.Judge({key_.key, std::nullopt}, {}, loaded_, {}));
}

TEST_F(AnswerCheckerTest, AValueIsStaleOnlyOnceALaterWriteIsAcknowledged) {
  const std::string first = Write();
  EXPECT_EQ(Read(loaded_), "stale");
  Write(kNotApplied);
  const std::string second = BeginWrite();
  EXPECT_EQ(Read(first), "right");
  EXPECT_EQ(Read(second), "right");
  const AnswerChecker::Read earlier_read = checker_.BeginRead(key_, {});
  checker_.EndWrite(key_, kApplied, {});
  EXPECT_EQ(Read(first), "stale");
  EXPECT_FALSE(checker_.Judge(key_, earlier_read, first, {}));
}

TEST_F(AnswerCheckerTest, AWriteInDoubtMayLandAtAnyLaterTime) {
  const std::string doubtful = Write(kMayYetApply);
  Write();
  Write();
  EXPECT_EQ(Read(doubtful), "right");
  EXPECT_EQ(Read(loaded_), "stale");
}

TEST(AnswerChecker, RemembersAsManyWrittenKeysAsItHasPlaces) {
  constexpr uint64_t kKeys = 3'000'000'000;
  constexpr int kPlaces = 8;
  AnswerChecker checker(kKeys, false, {}, kPlaces);
  int stale = 0;
  for (uint64_t number = kKeys - 20; number < kKeys; ++number) {
    const PickedKey key{Key(kAllSlots, number), number};
    std::string loaded;
    std::string written;
    MakeValue({.key_id = key.key.id()}, 50, loaded);
    MakeValue(checker.BeginWrite(key, {}).label, 50, written);
    checker.EndWrite(key, AnswerChecker::WriteEnd::kApplied, {});
    const AnswerChecker::Read read = checker.BeginRead(key, {});
    EXPECT_FALSE(checker.Judge(key, read, written, {}));
    EXPECT_EQ(checker.Judge(key, read, std::nullopt, {}), "missing");
    stale += checker.Judge(key, read, loaded, {}) == "stale";
  }
  EXPECT_EQ(stale, kPlaces);
}

class TransientKeyTest : public AnswerCheckerTest {
 protected:
  // Writes at second 10 until a write is of this kind, and returns its value.
  std::string WriteUntil(WriteKind kind) {
    while (true) {
      const AnswerChecker::Write write = churning_.BeginWrite(key_, Instant{10s});
      churning_.EndWrite(key_, kApplied, Instant{10s});
      if (write.kind == kind) return Value(write.label);
    }
  }
  std::string_view ReadAt(Duration time, std::optional<std::string_view> value) {
    const Instant now{time};
    return churning_.Judge(key_, churning_.BeginRead(key_, now), value, now).value_or("right");
  }

  AnswerChecker churning_{1, false, {.transient_share = 1, .ttl = 2s}};
};

TEST_F(TransientKeyTest, IsMissingOnlyAfterADeletion) {
  EXPECT_EQ(ReadAt(1s, std::nullopt), "right");
  const std::string value = WriteUntil(WriteKind::kSet);
  EXPECT_EQ(ReadAt(99s, std::nullopt), "missing");
  EXPECT_EQ(ReadAt(99s, value), "right");
  const AnswerChecker::Read earlier_read = churning_.BeginRead(key_, Instant{10s});
  WriteUntil(WriteKind::kDelete);
  EXPECT_EQ(ReadAt(11s, std::nullopt), "right");
  EXPECT_EQ(ReadAt(11s, value), "stale");
  EXPECT_FALSE(churning_.Judge(key_, earlier_read, std::nullopt, Instant{11s}));
}

TEST_F(TransientKeyTest, ExpiresNeitherEarlyNorLate) {
  const std::string value = WriteUntil(WriteKind::kSetExpiring);
  EXPECT_EQ(ReadAt(11s, value), "right");
  EXPECT_EQ(ReadAt(11s, std::nullopt), "expired early");
  EXPECT_EQ(ReadAt(13s, value), "present after it expired");
  EXPECT_EQ(ReadAt(13s, std::nullopt), "right");
}

}  // namespace
}  // namespace gimbal::bench
