#include "wire/codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <optional>
#include <random>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"

namespace gimbal {
namespace {

using testing::ElementsAre;

struct Inner {
  uint16_t number = 0;
  GIMBAL_FIELDS(number)
};

struct Outer {
  std::vector<Inner> inners;
  std::string doomed = "default";
  Duration time{};
  GIMBAL_FIELDS(inners, doomed, time)
};

// The same two, a format later.
struct LaterInner {
  uint32_t number = 0;
  int32_t added = 7;
  GIMBAL_FIELDS(number, added)
};

struct LaterOuter {
  std::vector<LaterInner> inners;
  Duration time{};
  std::optional<LaterInner> optional;
  std::vector<std::vector<NodeId>> lists;
  std::vector<Version> versions;
  double share = 0;
  GIMBAL_FIELDS(inners, kRetired, time, optional, lists, versions, share)
};

template <typename To, typename From>
std::optional<To> SentAs(const From& value) {
  std::string bytes;
  Encode(value, bytes);
  EXPECT_EQ(bytes.size(), EncodedBytes(value));
  std::string_view in = bytes;
  To decoded;
  return Decode(in, decoded) && in.empty() ? std::optional(decoded) : std::nullopt;
}

LaterOuter Full() {
  return {.inners = {{1, -2}, {3, 0}},
          .time = -5s,
          .optional = LaterInner{},
          .lists = {{}, {{ServerId{~uint64_t{0}}, 2}}},
          .versions = {Version{}, StartOf(kEpochMax)},
          .share = 0.25};
}

TEST(Codec, EveryKindOfFieldArrivesAsItWas) {
  const LaterOuter got = SentAs<LaterOuter>(Full()).value();
  ASSERT_EQ(got.inners.size(), 2);
  EXPECT_EQ(got.inners[0].Fields(), Full().inners[0].Fields());
  EXPECT_EQ(got.inners[1].added, 0);
  EXPECT_EQ(got.time, -5s);
  EXPECT_TRUE(got.optional.has_value());
  EXPECT_EQ(got.lists, Full().lists);
  EXPECT_THAT(got.versions, ElementsAre(Version{}, StartOf(kEpochMax)));
  EXPECT_EQ(got.share, 0.25);
  EXPECT_FALSE(SentAs<LaterOuter>(LaterOuter{}).value().optional.has_value());
}

TEST(Codec, AnOlderReaderSkipsNewFieldsAtAnyDepth) {
  const Outer got = SentAs<Outer>(Full()).value();
  ASSERT_EQ(got.inners.size(), 2);
  EXPECT_EQ(got.inners[1].number, 3);
  EXPECT_EQ(got.doomed, "default");
  EXPECT_EQ(got.time, -5s);
}

TEST(Codec, ANewerReaderKeepsItsDefaultsAndSkipsRetiredFields) {
  const LaterOuter got = SentAs<LaterOuter>(Outer{{{4}}, "text", 1ms}).value();
  EXPECT_EQ(got.inners.at(0).number, 4);
  EXPECT_EQ(got.inners.at(0).added, 7);
  EXPECT_EQ(got.time, 1ms);
}

TEST(Codec, ANumberThatDoesNotFitOrAFieldOfAnotherKindIsRefused) {
  EXPECT_TRUE(SentAs<Inner>(LaterInner{.number = 65'535}));
  EXPECT_FALSE(SentAs<Inner>(LaterInner{.number = 65'536}));
  EXPECT_FALSE(SentAs<Inner>(Outer{{{4}}}));
  EXPECT_FALSE(SentAs<Outer>(Inner{4}));
}

struct Positive {
  uint32_t number = 0;
  GIMBAL_FIELDS(number)

  bool Valid() const { return number > 0; }
};

struct Checked {
  uint16_t number = 0;
  Positive positive;
  SlotRange slots;
  GIMBAL_FIELDS(number, positive, slots)
};

TEST(Codec, ChecksHoldForFieldsThatWereLeftOutToo) {
  EXPECT_TRUE(SentAs<Checked>(Checked{.positive = {1}}));
  EXPECT_FALSE(SentAs<Checked>(Checked{.positive = {0}}));
  EXPECT_FALSE(SentAs<Checked>(Checked{.positive = {1}, .slots = {2, 1}}));
  EXPECT_FALSE(SentAs<Checked>(Inner{}));
}

TEST(Codec, AValueThatIsCutShortIsRefusedAndDamageIsSurvived) {
  std::string whole;
  Encode(Full(), whole);
  const auto decodes = [](std::string_view in) {
    LaterOuter value;
    return Decode(in, value);
  };
  for (size_t size = 0; size < whole.size(); ++size) {
    EXPECT_FALSE(decodes(whole.substr(0, size))) << size;
  }
  std::mt19937 random(1);
  int refused = 0;
  for (int i = 0; i < 10'000; ++i) {
    std::string damaged = whole;
    damaged[random() % damaged.size()] = static_cast<char>(random());
    refused += decodes(damaged) ? 0 : 1;
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace gimbal
