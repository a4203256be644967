#include "check/judge.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "check/key_judge.h"

namespace gimbal::check {
namespace {

// One broken rule usually breaks thousands of keys alike.
constexpr uint64_t kExamplesPerPromiseMax = 3;

// If nobody asked for a range for this long, nobody knows that it was unavailable meanwhile.
constexpr Duration kSilenceMax = 500ms;

double Milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

bool Reachable(const Operation& op, const JudgeOptions& options) {
  return op.outcome != Outcome::kNotSent &&
         std::ranges::none_of(options.outages, [&](const Outage& outage) {
           return outage.first <= op.endpoint && op.endpoint <= outage.last &&
                  outage.from <= op.completed && op.invoked <= outage.to &&
                  outage.recorder.value_or(op.recorder) == op.recorder;
         });
}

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
  if (took > std::min(verdict.slowest_answer, options.answer_within) && Reachable(op, options)) {
    verdict.slowest_answer = std::max(verdict.slowest_answer, took);
    if (took > options.answer_within) report(Promise::kTimely);
  }
}

// A request that fails shows that the range was unavailable when it was sent, but not for as long
// as it waited: a deposed owner may hold it while another serves.
Instant ShownAt(const Operation& op) { return op.Answered() ? op.completed : op.invoked; }

// Follows the reads, or the writes, of one range in order of ShownAt().
class AvailabilityMeter {
 public:
  // A client waited in vain from `from` to `to`, and then was `served` or not. It could not
  // ask again before `free_at`, so the silence until then does not end an outage.
  void Add(Instant from, Instant to, Instant free_at, bool served, Unavailability& longest) {
    if (to <= last_served_) return;
    from = std::max(from, last_served_);
    if (!waiting_ || from > last_asked_ + kSilenceMax) since_ = from;
    since_ = std::min(since_, from);
    last_asked_ = served ? to : std::max(last_asked_, free_at);
    waiting_ = !served;
    if (served) last_served_ = to;
    if (to - since_ > longest.length) longest = {since_, to - since_};
  }

 private:
  bool waiting_ = false;
  Instant since_{};
  Instant last_asked_{};
  Instant last_served_ = Instant::min();
};

void JudgeAvailability(std::vector<Operation>& history, const JudgeOptions& options,
                       Verdict& verdict) {
  std::ranges::sort(history, {}, ShownAt);
  std::array<std::array<AvailabilityMeter, 2>, kRangeCount> meters;
  std::array<bool, kRangeCount> present{};
  for (const Operation& op : history) {
    // A failed condition is neither a committed write nor a sign that none could be made.
    if (op.outcome == Outcome::kMoved || op.outcome == Outcome::kNoEffect) continue;
    // A client behind a cut may wait for the cut, not for the cluster, even if it is answered in
    // the end. An answer from across the cut counts only as service at that moment.
    const bool stranded = std::ranges::count(options.stranded, op.recorder) > 0;
    if (stranded && !op.Answered()) continue;
    const Instant from = stranded && !Reachable(op, options) ? ShownAt(op) : op.invoked;
    const size_t range = op.slot / kSlotsPerRange;
    present[range] = true;
    auto& longest = op.IsRead() ? verdict.reads_unavailable : verdict.writes_unavailable;
    const Instant free_at = Reachable(op, options) ? op.completed : ShownAt(op);
    meters[range][op.IsRead()].Add(from, ShownAt(op), free_at, op.Answered(), longest[range]);
  }
  for (size_t range = 0; range < kRangeCount && options.available_within; ++range) {
    const Unavailability worst =
        std::ranges::max(verdict.reads_unavailable[range], verdict.writes_unavailable[range], {},
                         &Unavailability::length);
    if (!present[range] || worst.length <= *options.available_within) continue;
    verdict.Add({Promise::kAvailable, 0,
                 fmt::format("slots {}-{} were unavailable for {:.0f} ms from {:.3f} s\n",
                             range * kSlotsPerRange, (range + 1) * kSlotsPerRange - 1,
                             Milliseconds(worst.length),
                             Milliseconds(worst.from - options.origin) / 1000)});
  }
}

double LongestMs(const std::array<Unavailability, kRangeCount>& ranges) {
  return Milliseconds(std::ranges::max(ranges, {}, &Unavailability::length).length);
}

}  // namespace

std::string_view NameOf(Promise promise) {
  static constexpr std::array<std::string_view, kPromiseCount> kNames = {
      "durable", "linearizable",       "versions_rise", "at_most_once", "atomic_groups",
      "timely",  "documented_replies", "available",     "decided"};
  return kNames.at(static_cast<size_t>(promise));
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
      Milliseconds(verdict.slowest_answer), LongestMs(verdict.reads_unavailable),
      LongestMs(verdict.writes_unavailable));
  for (size_t i = 0; i < kPromiseCount; ++i) {
    const uint64_t count = verdict.violations[i];
    text += fmt::format("  {:<20}{}\n", NameOf(static_cast<Promise>(i)),
                        count == 0 ? "kept" : fmt::format("BROKEN {} times", count));
  }
  for (const Violation& violation : verdict.examples) {
    text += fmt::format("\n{}: {}", NameOf(violation.promise), violation.counterexample);
  }
  return text;
}

}  // namespace gimbal::check
