#include "check/judge/linearizability.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <tuple>
#include "check/judge/timeline.h"

namespace gimbal::check {
namespace {

// A sound history takes one or two steps an operation. This bounds time and memory on one that is
// too concurrent to decide.
constexpr size_t kStepsMax = 4'000'000;
constexpr size_t kStepsPerEntryMax = 50;

// A point in the search: everything before entry `next` is ordered, and so are the open entries in
// `ordered`. Operations are ordered as late as possible: only when entry `next` must complete.
struct Point {
  uint32_t next = 0;
  Timeline::Lanes ordered = 0;
  KeyState state;
  absl::InlinedVector<uint32_t, 4> unknowns_used;  // Sorted indexes of Timeline::unknowns().
  uint32_t choice = 0;                             // The next one to try from here.
};

// Points that need no second visit. One with a lower bound on its version that is no higher, and
// no fewer unknown writes in hand, can do all that another can.
class Visited {
 public:
  void Add(const Point& point) { points_[KeyOf(point)].push_back(point); }

  bool Covers(const Point& point) const {
    if (points_.empty()) return false;
    const auto found = points_.find(KeyOf(point));
    return found != points_.end() && std::ranges::any_of(found->second, [&](const Point& other) {
             return other.state.version <= point.state.version &&
                    std::ranges::includes(point.unknowns_used, other.unknowns_used);
           });
  }

 private:
  using Key = std::tuple<uint32_t, Timeline::Lanes, ValueId, uint64_t, int64_t, int64_t>;

  static Key KeyOf(const Point& point) {
    const KeyState& state = point.state;
    return {point.next,
            point.ordered,
            state.value,
            state.version_exact ? state.version : 0,
            state.may_expire.time_since_epoch().count(),
            state.must_expire.time_since_epoch().count()};
  }

  absl::flat_hash_map<Key, std::vector<Point>> points_;
};

class Search {
 public:
  Search(std::span<const Operation> history, const KeyModel& model)
      : timeline_(history), entries_(timeline_.entries()), model_(model) {}

  SearchResult Run() {
    using enum SearchResult::Status;
    if (!timeline_.Fits()) return {kUndecided, entries_.front().op};
    std::vector<Point> path(1);
    if (!Settle(path.back())) path.clear();
    for (size_t steps = kStepsMax + kStepsPerEntryMax * entries_.size(); !path.empty();) {
      Point& point = path.back();
      if (point.next == entries_.size()) return {kLinearizable};
      if (point.choice == 1) visited_.Add(point);
      if (point.choice == ChoicesAt(point)) {
        path.pop_back();
      } else if (std::optional<Point> next = Follow(point, point.choice++)) {
        if (--steps == 0) return {kUndecided, entries_[stuck_at_].op};
        if (Settle(*next) && !visited_.Covers(*next)) path.push_back(*std::move(next));
      }
    }
    return {kViolated, entries_[stuck_at_].op};
  }

 private:
  // Each open entry, then expiry, then each kind of unknown write.
  size_t ChoicesAt(const Point& point) const {
    return timeline_.OpenAt(point.next).size() + 1 + timeline_.unknowns().size();
  }

  std::optional<Point> Follow(const Point& point, uint32_t choice) const {
    const std::span<const uint32_t> open = timeline_.OpenAt(point.next);
    const Instant now = entries_[point.next].op.completed;
    if (choice < open.size()) {
      const Timeline::Entry& entry = entries_[open[choice]];
      if (IsOrdered(point, open[choice]) || !IsNextOnItsConnection(point, entry) ||
          TooEarlyFor(point, open[choice])) {
        return std::nullopt;
      }
      return After(point, model_.Step(point.state, entry.op), entry.lane);
    }
    if (choice == open.size()) {
      if (now < point.state.may_expire) return std::nullopt;
      return After(point, KeyModel::Expired(point.state), 0);
    }
    const uint32_t kind = choice - open.size() - 1;
    const Timeline::Alike& alike = timeline_.unknowns()[kind];
    const size_t used = std::ranges::equal_range(point.unknowns_used, kind).size();
    if (used == alike.size() || alike[used].invoked > now || HasRipeTwin(point, kind, now)) {
      return std::nullopt;
    }
    std::optional<Point> next = After(point, model_.Step(point.state, alike[used]), 0);
    if (next) next->unknowns_used.insert(std::ranges::upper_bound(next->unknowns_used, kind), kind);
    return next;
  }

  bool IsOrdered(const Point& point, uint32_t index) const {
    const Timeline::Entry& entry = entries_[index];
    return index < point.next ||
           (entry.op.invoked <= entries_[point.next].op.completed && (point.ordered & entry.lane));
  }

  bool IsNextOnItsConnection(const Point& point, const Timeline::Entry& entry) const {
    return entry.previous == Timeline::kNoEntry || IsOrdered(point, entry.previous);
  }

  // Whether an entry that completes sooner would then overwrite a value that is still to be read,
  // or show a lower version.
  bool TooEarlyFor(const Point& point, uint32_t index) const {
    const Timeline::Entry& entry = entries_[index];
    for (uint32_t i = point.next; i < index; ++i) {
      if (IsOrdered(point, i)) continue;
      const Operation& other = entries_[i].op;
      if (other.Changes() && other.completed < entry.last_read) return true;
      if (model_.versions && other.version != 0 && other.version < entry.op.version) return true;
    }
    return false;
  }

  // Unknown writes become alike once they are old enough to expire at once: try only the first.
  bool HasRipeTwin(const Point& point, uint32_t kind, Instant now) const {
    const auto ripe = [&](const Operation& op) {
      return op.ttl_ms != 0 && op.invoked + 1ms * op.ttl_ms <= now;
    };
    const Operation& op = timeline_.unknowns()[kind].front();
    for (uint32_t i = 0; ripe(op) && i < kind; ++i) {
      const Operation& twin = timeline_.unknowns()[i].front();
      if (ripe(twin) && SameEffect(op, twin) &&
          !std::ranges::binary_search(point.unknowns_used, i)) {
        return true;
      }
    }
    return false;
  }

  static std::optional<Point> After(const Point& point, const std::optional<KeyState>& state,
                                    Timeline::Lanes lane) {
    if (!state) return std::nullopt;
    return Point{point.next, point.ordered | lane, *state, point.unknowns_used};
  }

  // Takes the steps that need no choice. False if the point leads nowhere.
  bool Settle(Point& point) {
    for (; point.next < entries_.size(); ++point.next) {
      if (point.state.may_expire <= entries_[point.next].op.completed) {
        point.state.may_expire = Instant::min();  // Since when no longer matters.
      }
      if (point.next > furthest_) furthest_ = stuck_at_ = point.next;
      for (const uint32_t index : timeline_.OpenAt(point.next)) {
        const Timeline::Entry& entry = entries_[index];
        if ((point.ordered & entry.lane) || OrderIfHarmless(point, entry)) continue;
        if (!TooLateFor(point, entry)) continue;
        if (point.next == furthest_) stuck_at_ = index;
        return false;
      }
      const Timeline::Lanes lane = entries_[point.next].lane;
      if (!(point.ordered & lane)) break;
      point.ordered &= ~lane;
    }
    return true;
  }

  // Nothing is lost by ordering at once an entry that only shows what is there.
  bool OrderIfHarmless(Point& point, const Timeline::Entry& entry) const {
    if (entry.op.Changes() || !IsNextOnItsConnection(point, entry)) return false;
    const std::optional<KeyState> state = model_.Step(point.state, entry.op);
    if (!state || (*state != point.state && entry.writer == Timeline::kNoEntry)) return false;
    point.state = *state;
    point.ordered |= entry.lane;
    return true;
  }

  // Whether the version or the value that `entry` shows has gone for good.
  bool TooLateFor(const Point& point, const Timeline::Entry& entry) const {
    if (model_.versions && entry.op.version != 0 && entry.op.version < point.state.version) {
      return true;
    }
    if (entry.writer == Timeline::kNoEntry || entry.op.value == point.state.value) return false;
    return IsOrdered(point, entry.writer);
  }

  const Timeline timeline_;
  const std::vector<Timeline::Entry>& entries_;
  const KeyModel& model_;
  Visited visited_;
  uint32_t furthest_ = 0;
  uint32_t stuck_at_ = 0;
};

}  // namespace

SearchResult FindOrder(std::span<const Operation> history, const KeyModel& model) {
  return Search(history, model).Run();
}

}  // namespace gimbal::check
