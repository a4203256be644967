#include "tablet/handover/log_choice.h"

#include <gtest/gtest.h>

namespace gimbal {
namespace {

constexpr NodeId kA{ServerId{1}};
constexpr NodeId kB{ServerId{2}};
constexpr NodeId kC{ServerId{3}};
constexpr NodeId kD{ServerId{4}};
constexpr NodeId kE{ServerId{5}};
constexpr SlotRange kSlots{10, 19};

Version At(uint32_t epoch, uint64_t sequence) {
  return Version{static_cast<uint64_t>(StartOf(Epoch{epoch})) + sequence};
}

LogTail Tail(uint32_t installed, Version commit, std::vector<Entry> pending = {}) {
  return {kSlots, Epoch{installed}, commit, std::move(pending)};
}

// Epoch 5 served; epoch 6, which replaced A by D, may have.
Tablet AfterAStalledProposal() {
  return {.slots = kSlots,
          .epoch = Epoch{7},
          .members = {kB, kC, kE},
          .history = {{kSlots, Epoch{6}, {kD, kE, kC}}, {kSlots, Epoch{5}, {kA, kB, kC}}}};
}

TEST(ChooseLog, NeedsAnAnswerFromTheNewestEpoch) {
  EXPECT_FALSE(ChooseLog(AfterAStalledProposal(), {{kB, {Tail(5, At(5, 9))}}}));
}

TEST(ChooseLog, PrefersAnEpochThatMayHaveServed) {
  const auto tails =
      ChooseLog(AfterAStalledProposal(), {{kB, {Tail(5, At(5, 9))}}, {kE, {Tail(6, At(6, 2))}}});
  ASSERT_TRUE(tails);
  EXPECT_EQ(tails->front().commit, At(6, 2));
}

TEST(ChooseLog, FallsBackPastAnEpochWithAMemberNeverInstalled) {
  SealAnswers answers{{kE, {Tail(0, {})}}};
  EXPECT_FALSE(ChooseLog(AfterAStalledProposal(), answers));

  answers[kA] = {Tail(5, At(5, 8), {{12, At(5, 9)}, {13, At(5, 10)}})};
  answers[kB] = {Tail(5, At(5, 8), {{12, At(5, 9)}})};
  const auto tails = ChooseLog(AfterAStalledProposal(), answers);
  ASSERT_TRUE(tails);
  EXPECT_EQ(tails->front().pending.size(), 2U) << "the longest log abandons nothing";
}

TEST(ChooseLog, NeverTakesSlotsThatHaveSettledForNew) {
  Tablet proposal = AfterAStalledProposal();
  const SealAnswers without_copies{{kC, {Tail(0, {})}}};
  EXPECT_TRUE(ChooseLog(proposal, without_copies));
  proposal.settled = Epoch{5};
  EXPECT_FALSE(ChooseLog(proposal, without_copies));
}

TEST(ChooseLog, WaitsOnlyForPromisesToMembersThatWereNotSealed) {
  LogTail tail = Tail(6, At(6, 2));
  tail.promises = {{kD, 300ms}, {kC, 400ms}};
  const auto tails = ChooseLog(AfterAStalledProposal(), {{kE, {tail}}, {kC, {Tail(6, At(6, 1))}}});
  ASSERT_TRUE(tails);
  ASSERT_EQ(tails->front().promises.size(), 1U);
  EXPECT_EQ(tails->front().promises.front().holder, kD);
}

TEST(ChooseLog, KeepsTheLogsOfMergedTabletsApart) {
  const SlotRange low{10, 14};
  const SlotRange high{15, 19};
  const Tablet merged{.slots = kSlots,
                      .epoch = Epoch{9},
                      .members = {kA, kB, kC},
                      .history = {{high, Epoch{8}, {kA, kB, kC}}, {low, Epoch{3}, {kA, kB, kC}}}};
  const auto tails =
      ChooseLog(merged, {{kA, {{low, Epoch{3}, At(3, 70)}, {high, Epoch{8}, At(8, 1)}}}});
  ASSERT_TRUE(tails);
  ASSERT_TRUE(Cover(*tails, kSlots));
  EXPECT_EQ(tails->front().commit, At(3, 70));
  EXPECT_EQ(tails->back().commit, At(8, 1));
}

}  // namespace
}  // namespace gimbal
