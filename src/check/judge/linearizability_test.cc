#include "check/judge/linearizability.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace gimbal::check {
namespace {

using History = std::vector<Operation>;

// Tries every order, with none of the search's shortcuts.
bool BruteForce(const History& left, const KeyState& state, const KeyModel& model) {
  Instant deadline = Instant::max();
  for (const Operation& op : left) {
    if (op.Answered()) deadline = std::min(deadline, op.completed);
  }
  if (deadline == Instant::max()) return true;
  if (state.may_expire <= deadline && BruteForce(left, KeyModel::Expired(state), model)) {
    return true;
  }
  for (size_t i = 0; i < left.size(); ++i) {
    if (left[i].Refused() || left[i].invoked > deadline) continue;
    const std::optional<KeyState> next = model.Step(state, left[i]);
    if (!next) continue;
    History rest = left;
    rest.erase(rest.begin() + i);
    if (BruteForce(rest, *next, model)) return true;
  }
  return false;
}

// Answers drawn from so few values and versions that many histories happen to be sound.
History RandomHistory(std::mt19937& random) {
  const auto below = [&](uint32_t bound) { return random() % bound; };
  const bool counter = below(4) == 0;
  History history(2 + below(7));
  ValueId written = 0;
  for (size_t i = 0; i < history.size(); ++i) {
    Operation& op = history[i];
    op.invoked = Instant(1ms * (2 * i + below(4)));
    op.completed = op.invoked + 1ms * below(9);
    op.outcome = Outcome::kOk;
    const uint64_t version = below(2) * (1 + i / 2 + below(3));
    if (below(3) == 0) {
      op.verb = Verb::kGetV;
      op.value = below(written + 1);
      op.version = op.value == kAbsent ? 0 : version;
      continue;
    }
    op.verb = counter && below(2) ? Verb::kIncr : below(4) ? Verb::kSetV : Verb::kDelV;
    if (!op.IsDelete()) op.value = below(8) ? ++written : 1;
    if (op.IsPut() && below(2)) op.condition = static_cast<Condition>(below(4));
    if (op.IsPut() && below(5) == 0) op.ttl_ms = 1 + below(6);
    if (op.condition == Condition::kIfVersion) op.if_version = 1 + below(4);
    if (below(3) == 0) {
      op.outcome = below(5) ? Outcome::kUncertain : Outcome::kMoved;
    } else if ((op.condition != Condition::kNone || op.IsDelete()) && below(2)) {
      op.outcome = Outcome::kNoEffect;
      if (op.condition == Condition::kIfVersion) op.version = version;
    } else {
      op.version = version;
    }
  }
  return history;
}

TEST(Linearizability, AgreesWithBruteForce) {
  constexpr int kHistories = 300'000;
  int sound = 0;
  std::mt19937 random(1);
  for (int i = 0; i < kHistories; ++i) {
    const History history = RandomHistory(random);
    const KeyModel model{.versions = i % 4 != 0};
    const bool expected = BruteForce(history, {}, model);
    sound += expected;
    using enum SearchResult::Status;
    if (FindOrder(history, model).status == (expected ? kLinearizable : kViolated)) continue;
    std::string text;
    for (const Operation& op : history) text += Describe(op, {}) + "\n";
    FAIL() << "history " << i << " is " << (expected ? "sound" : "unsound") << ":\n" << text;
  }
  EXPECT_GT(sound, kHistories / 5);
  EXPECT_LT(sound, kHistories * 4 / 5);
}

TEST(Linearizability, ManyUnknownWritesDoNotHideAStaleRead) {
  History history;
  for (ValueId i = 1; i <= 3000; ++i) {
    const Instant at(10ms * i);
    history.push_back({.invoked = at,
                       .completed = at + 1ms,
                       .value = i,
                       .verb = Verb::kSet,
                       .outcome = Outcome::kOk});
    history.push_back(
        {.invoked = at + 2ms, .completed = at + 3ms, .value = i, .outcome = Outcome::kOk});
    if (i % 10 == 0) {
      history.push_back({.invoked = at, .completed = at, .value = 10'000 + i, .verb = Verb::kSet});
    }
    if (i % 10 == 5) history.push_back({.invoked = at, .completed = at, .verb = Verb::kDel});
  }
  EXPECT_EQ(FindOrder(history, {}).status, SearchResult::Status::kLinearizable);

  history.push_back(
      {.invoked = Instant(60s), .completed = Instant(61s), .value = 2999, .outcome = Outcome::kOk});
  const SearchResult result = FindOrder(history, {});
  EXPECT_EQ(result.status, SearchResult::Status::kViolated);
  EXPECT_EQ(result.stuck_at.invoked, Instant(60s));
}

}  // namespace
}  // namespace gimbal::check
