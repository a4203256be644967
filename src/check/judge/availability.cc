#include "check/judge/availability.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

namespace gimbal::check {
namespace {

// If nobody asked for a range for this long, nobody knows that it was unavailable meanwhile.
constexpr Duration kSilenceMax = 500ms;

// Fewer for one slot may be bad luck, since a recorder sends some requests by an old map on
// purpose.
constexpr uint32_t kSlotRequestsMin = 10;

// A request that fails shows that the range was unavailable when it was sent, but not for as long
// as it waited: a deposed owner may hold it while another serves.
Instant ShownAt(const Operation& op) { return op.Answered() ? op.completed : op.invoked; }

// Follows the reads, or the writes, of one range in order of ShownAt().
class Meter {
 public:
  // A client waited in vain from `from` to `to`, and then was `served` or not. It could not
  // ask again before `free_at`, so the silence until then does not end an outage.
  void Add(Instant from, Instant to, Instant free_at, bool served, Unavailability& longest) {
    if (to <= last_served_) return;
    from = std::max(from, last_served_);
    if (!waiting_ || from > last_asked_ + kSilenceMax) outage_ = {.from = from};
    outage_.from = std::min(outage_.from, from);
    outage_.length = to - outage_.from;
    ++outage_.requests;
    last_asked_ = served ? to : std::max(last_asked_, free_at);
    waiting_ = !served;
    if (served) last_served_ = to;
    if (outage_.length > longest.length) longest = outage_;
  }

 private:
  bool waiting_ = false;
  Unavailability outage_;
  Instant last_asked_{};
  Instant last_served_ = Instant::min();
};

// Follows the reads, or the writes, of one slot, whose outage its neighbours' answers would hide
// from its range's Meter. A slot has few requests, so only the times at which they failed count.
class SlotMeter {
 public:
  void Add(Instant at, bool served, Unavailability& longest) {
    if (served || at > outage_.from + outage_.length + kGapMax) outage_ = {};
    if (served) return;
    if (outage_.requests++ == 0) outage_.from = at;
    outage_.length = at - outage_.from;
    if (outage_.requests >= kSlotRequestsMin && outage_.length > longest.length) longest = outage_;
  }

 private:
  // The workload leaves a key alone for 500 ms while its requests are held, and probes every 200.
  static constexpr Duration kGapMax = 750ms;

  Unavailability outage_;
};

// A server holds a request for over a second before it refuses it, and
// those of an outage's last second are held and served. SlotMeter misses them, and this does not.
// It is sure of what it reports: from the first request's sending to the last one's, one server
// held or refused them all, and no server served the slot.
class HoldMeter {
 public:
  // Takes operations in order of ShownAt(). They must outlive it.
  void Add(const Operation& op, bool is_reachable) {
    if (op.Answered()) served_at_[{op.slot, op.IsRead()}].push_back(op.completed);
    const bool was_put_off =
        op.Answered() ? op.completed - op.invoked >= kHeldMin
                      : op.outcome == Outcome::kTryAgain || op.outcome == Outcome::kUncertain;
    if (was_put_off && is_reachable) put_off_[{op.slot, op.IsRead(), op.endpoint}].push_back(&op);
  }

  void Finish(Verdict& verdict) {
    for (auto& [key, requests] : put_off_) {
      const auto& [slot, is_read, endpoint] = key;
      auto& longest = is_read ? verdict.reads_unavailable : verdict.writes_unavailable;
      std::ranges::sort(requests, {}, &Operation::invoked);
      Follow(requests, served_at_[{slot, is_read}], longest[slot / kSlotsPerRange]);
    }
  }

 private:
  static constexpr Duration kHeldMin = 300ms;
  // From a refusal to the next request, with probes every 200 ms.
  static constexpr Duration kGapMax = 300ms;

  static void Follow(const std::vector<const Operation*>& requests,
                     const std::vector<Instant>& served_at, Unavailability& longest) {
    Unavailability outage;
    Instant held_until = Instant::min();
    for (const Operation* op : requests) {
      const auto served = std::ranges::lower_bound(served_at, outage.from);
      if (op->invoked > held_until + kGapMax ||
          (served != served_at.end() && *served <= op->invoked)) {
        outage = {.from = op->invoked};
        held_until = op->completed;
      }
      held_until = std::max(held_until, op->completed);
      outage.length = op->invoked - outage.from;
      if (++outage.requests >= kSlotRequestsMin && outage.length > longest.length) longest = outage;
    }
  }

  absl::flat_hash_map<std::pair<Slot, bool>, std::vector<Instant>> served_at_;
  std::map<std::tuple<Slot, bool, EndpointId>, std::vector<const Operation*>> put_off_;
};

// One MOVED only shows that the client's map was old. Another, when it had had the first and no
// answer since, shows that it is being sent round in circles.
class Redirects {
 public:
  // Takes every operation, in order of ShownAt().
  bool IsFirst(const Operation& op) {
    const std::pair client(op.recorder, op.key);
    if (op.Answered()) first_came_at_.erase(client);
    if (op.outcome != Outcome::kMoved) return false;
    const auto [first, is_new] = first_came_at_.try_emplace(client, op.completed);
    return is_new || op.invoked < first->second;
  }

 private:
  absl::flat_hash_map<std::pair<uint16_t, KeyId>, Instant> first_came_at_;
};

void Measure(std::vector<Operation>& history, const JudgeOptions& options, Verdict& verdict) {
  std::ranges::sort(history, {}, ShownAt);
  // By range, and by whether they read. One more failure can also cut an outage short, by showing a
  // silence before it, so each range is followed with its redirects and without.
  std::array<std::array<Meter, 2>, kRangeCount> with_redirects;
  std::array<std::array<Meter, 2>, kRangeCount> without;
  absl::flat_hash_map<std::pair<Slot, bool>, SlotMeter> slots;
  HoldMeter holds;
  Redirects redirects;
  for (const Operation& op : history) {
    // A failed condition is neither a committed write nor a sign that none could be made.
    if (redirects.IsFirst(op) || op.outcome == Outcome::kNoEffect ||
        op.outcome == Outcome::kAborted) {
      continue;
    }
    // A client behind a cut may wait for the cut, not for the cluster, even if it is answered in
    // the end. An answer from across the cut counts only as service at that moment.
    const bool stranded = std::ranges::count(options.stranded, op.recorder) > 0;
    if (stranded && !op.Answered()) continue;
    const bool reachable = options.WasReachable(op);
    const Instant from = stranded && !reachable ? ShownAt(op) : op.invoked;
    const Instant free_at = reachable ? op.completed : ShownAt(op);
    const size_t range = op.slot / kSlotsPerRange;
    auto& longest = op.IsRead() ? verdict.reads_unavailable : verdict.writes_unavailable;
    const auto add_to = [&](auto& meters) {
      meters[range][op.IsRead()].Add(from, ShownAt(op), free_at, op.Answered(), longest[range]);
    };
    add_to(with_redirects);
    if (op.outcome != Outcome::kMoved) add_to(without);
    slots[{op.slot, op.IsRead()}].Add(ShownAt(op), op.Answered(), longest[range]);
    holds.Add(op, reachable && !stranded);
  }
  holds.Finish(verdict);
}

}  // namespace

void JudgeAvailability(std::vector<Operation>& history, const JudgeOptions& options,
                       Verdict& verdict) {
  Measure(history, options, verdict);
  verdict.availability_judged = options.available_within.has_value();
  if (!options.available_within) return;
  // The verdict may also have the ranges of earlier parts, which have been judged.
  std::array<bool, kRangeCount> present{};
  for (const Operation& op : history) present[op.slot / kSlotsPerRange] = true;
  for (size_t range = 0; range < kRangeCount; ++range) {
    const Unavailability worst =
        std::ranges::max(verdict.reads_unavailable[range], verdict.writes_unavailable[range], {},
                         &Unavailability::length);
    if (!present[range] || worst.length <= *options.available_within) continue;
    verdict.Add(
        {Promise::kAvailable, 0,
         fmt::format(
             "some of slots {}-{} were unavailable for {:.0f} ms from {:.3f} s, to {} requests\n",
             range * kSlotsPerRange, (range + 1) * kSlotsPerRange - 1, worst.length / 1.0ms,
             (worst.from - options.origin) / 1.0s, worst.requests)});
  }
}

}  // namespace gimbal::check
