#include "check/judge/judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "check/judge/availability.h"
#include "check/judge/key_judge.h"

namespace gimbal::check {
namespace {

// One broken rule usually breaks thousands of keys alike.
constexpr uint64_t kExamplesPerPromiseMax = 3;

// The promises that a single request can break.
void JudgeAlone(const Operation& op, const JudgeOptions& options, Verdict& verdict) {
  const auto report = [&](Promise promise) {
    verdict.Add({promise, op.key,
                 fmt::format("key {:x} in slot {}:\n  > {}\n", op.key, op.slot,
                             Describe(op, options.origin))});
  };
  ++verdict.operations;
  ++verdict.outcomes[static_cast<size_t>(op.outcome)];
  verdict.acknowledged_writes += !op.IsRead() && op.outcome == Outcome::kOk;
  if (op.outcome == Outcome::kTorn) report(Promise::kAtomicGroups);
  if (op.outcome == Outcome::kMalformed ||
      (op.outcome == Outcome::kClusterDown && !options.cluster_down_allowed)) {
    report(Promise::kDocumentedReplies);
  }
  const Duration took = op.completed - op.invoked;
  if (took > std::min(verdict.slowest_answer, options.answer_within) && options.WasReachable(op)) {
    verdict.slowest_answer = std::max(verdict.slowest_answer, took);
    if (took > options.answer_within) report(Promise::kTimely);
  }
}

auto LongestMs(const std::array<Unavailability, kRangeCount>& ranges) {
  return std::ranges::max(ranges, {}, &Unavailability::length).length / 1.0ms;
}

std::string DescribeDurability(const Verdict& verdict) {
  if (verdict.keys_out_of_reach == 0) return "kept";
  if (verdict.keys_read_back == 0) return "not judged";
  return fmt::format("not judged for {} keys that got CLUSTERDOWN; kept for {}",
                     verdict.keys_out_of_reach, verdict.keys_read_back);
}

}  // namespace

std::string_view NameOf(Promise promise) {
  static constexpr std::array<std::string_view, kPromiseCount> kNames = {
      "durable",       "linearizable", "in_order",           "versions_rise", "at_most_once",
      "atomic_groups", "timely",       "documented_replies", "available",     "decided"};
  return kNames.at(static_cast<size_t>(promise));
}

bool JudgeOptions::WasReachable(const Operation& op) const {
  return op.outcome != Outcome::kNotSent &&
         std::ranges::none_of(outages, [&](const Outage& outage) {
           return outage.first <= op.endpoint && op.endpoint <= outage.last &&
                  outage.from <= op.completed && op.invoked <= outage.to &&
                  outage.recorder.value_or(op.recorder) == op.recorder;
         });
}

void Verdict::Add(Violation violation) {
  if (++violations[static_cast<size_t>(violation.promise)] <= kExamplesPerPromiseMax) {
    examples.push_back(std::move(violation));
  }
}

void Judge(std::vector<Operation> history, const JudgeOptions& options, Verdict& verdict) {
  JudgeAvailability(history, options, verdict);
  for (const Operation& op : history) JudgeAlone(op, options, verdict);
  std::ranges::sort(history, {}, [](const Operation& op) { return std::tie(op.key, op.invoked); });
  for (auto first = history.begin(); first != history.end(); ++verdict.keys) {
    const auto last = std::find_if(first, history.end(),
                                   [&](const Operation& op) { return op.key != first->key; });
    JudgeKey({first, last}, options, verdict);
    first = last;
  }
}

Verdict Judge(std::vector<Operation> history, const JudgeOptions& options) {
  Verdict verdict;
  Judge(std::move(history), options, verdict);
  return verdict;
}

std::string Describe(const Verdict& verdict) {
  std::string text = fmt::format("{} operations on {} keys, {} of them acknowledged writes\n ",
                                 verdict.operations, verdict.keys, verdict.acknowledged_writes);
  for (size_t i = 0; i < kOutcomeCount; ++i) {
    if (verdict.outcomes[i] == 0) continue;
    text += fmt::format(" {} {}", NameOf(static_cast<Outcome>(i)), verdict.outcomes[i]);
  }
  text += fmt::format(
      "\nslowest answer {:.0f} ms; longest unavailable: reads {:.0f} ms, writes {:.0f} ms\n",
      verdict.slowest_answer / 1.0ms, LongestMs(verdict.reads_unavailable),
      LongestMs(verdict.writes_unavailable));
  for (size_t i = 0; i < kPromiseCount; ++i) {
    const uint64_t count = verdict.violations[i];
    const auto promise = static_cast<Promise>(i);
    std::string state = count == 0 ? "kept" : fmt::format("BROKEN {} times", count);
    if (promise == Promise::kAvailable && !verdict.availability_judged) state = "not judged";
    if (promise == Promise::kDurable && count == 0) state = DescribeDurability(verdict);
    text += fmt::format("  {:<20}{}\n", NameOf(promise), state);
  }
  for (const Violation& violation : verdict.examples) {
    text += fmt::format("\n{}: {}", NameOf(violation.promise), violation.counterexample);
  }
  return text;
}

}  // namespace gimbal::check
