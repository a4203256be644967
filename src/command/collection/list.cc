#include "command/collection/list.h"

#include <algorithm>
#include <optional>
#include <vector>

namespace gimbal::collection {
namespace {

constexpr uint64_t kFirstPosition = uint64_t{1} << 63;
// A list that is never empty can be pushed to 2^54 times at each end.
constexpr uint64_t kPositionStep = 256;
constexpr uint64_t kPositionMargin = uint64_t{1} << 62;

std::string NameOfPosition(uint64_t position) {
  std::string name;
  AppendFixed(position, name);
  return name;
}

uint64_t PositionAt(size_t index, Collection& list) {
  uint64_t position = kFirstPosition;
  list.VisitRanks(index, 1, [&](Element element) { position = TakeFixed<uint64_t>(element.name); });
  return position;
}

void PutAt(uint64_t position, std::string_view value, Collection& list) {
  list.meter().Charge(50ns);
  list.Put({list.Keep(NameOfPosition(position)), value});
}

// The elements from a place in the list to one of its ends, nearest first. Their distances are from
// the element on the place's other side.
class Side {
 public:
  Side(End end, size_t index, Collection& list)
      : rises_(end == End::kTail),
        index_(index),
        size_(rises_ ? list.Size() - index : index),
        origin_(PositionAt(rises_ ? index - 1 : index, list)),
        list_(list) {}

  uint64_t PositionAtDistance(uint64_t distance) const {
    return rises_ ? origin_ + distance : origin_ - distance;
  }

  std::vector<uint64_t> Distances(size_t count) const {
    std::vector<uint64_t> distances;
    Visit(std::min(count, size_), [&](Element element) {
      const auto position = TakeFixed<uint64_t>(element.name);
      distances.push_back(rises_ ? position - origin_ : origin_ - position);
    });
    if (!rises_) std::ranges::reverse(distances);
    return distances;
  }

  // Moves as few as will do, and at most `reach`. Returns the new distance of the first.
  std::optional<uint64_t> SpreadOut(size_t reach) const {
    // A short stretch must give room for many insertions. A long one is costly, so any will do.
    constexpr size_t kShortStretchMax = 64;
    constexpr uint64_t kRoomPerElement = 4;
    std::vector<uint64_t> distances = Distances(reach + 1);
    if (!list_.error().empty()) return std::nullopt;
    if (size_ <= reach) distances.push_back(distances.back() + 2 * (size_ + 1) * kPositionStep);
    for (size_t count = 1; count < distances.size(); ++count) {
      const uint64_t needed = count > kShortStretchMax ? count + 2 : kRoomPerElement * (count + 1);
      if (distances[count] >= needed) return Move({distances.data(), count}, distances[count]);
    }
    return std::nullopt;
  }

 private:
  void Visit(size_t count, ElementVisitor visit) const {
    list_.VisitRanks(rises_ ? index_ : index_ - count, count, visit);
  }

  // They share the further half of the room below `limit`.
  uint64_t Move(std::span<const uint64_t> from, uint64_t limit) const {
    const uint64_t step = std::max<uint64_t>(limit / (2 * (from.size() + 1)), 1);
    const uint64_t first = limit - from.size() * step;
    // Copies, since a change may move the others.
    std::vector<std::string_view> values;
    Visit(from.size(), [&](const Element& element) {
      list_.meter().ChargeRead(element.value.size());
      values.push_back(list_.Keep(std::string(element.value)));
    });
    if (!rises_) std::ranges::reverse(values);
    for (size_t i = 0; i < values.size(); ++i) {
      PutAt(PositionAtDistance(first + i * step), values[i], list_);
    }
    for (const uint64_t distance : from) {
      if (distance >= first && (distance - first) % step == 0) continue;
      list_.Erase(NameOfPosition(PositionAtDistance(distance)));
    }
    return first;
  }

  const bool rises_;
  const size_t index_;
  const size_t size_;
  const uint64_t origin_;
  Collection& list_;
};

}  // namespace

std::string ListPositionAt(size_t index) {
  return NameOfPosition(kFirstPosition + index * kPositionStep);
}

bool IsListPosition(std::string_view name) {
  if (name.size() != sizeof(uint64_t)) return false;
  const auto position = TakeFixed<uint64_t>(name);
  return position >= kFirstPosition - kPositionMargin &&
         position <= kFirstPosition + kPositionMargin;
}

void Push(End end, std::span<const std::string_view> values, Collection& list) {
  const size_t size = list.Size();
  uint64_t position =
      size == 0 ? kFirstPosition : PositionAt(end == End::kHead ? 0 : size - 1, list);
  for (const std::string_view value : values) {
    position = end == End::kHead ? position - kPositionStep : position + kPositionStep;
    PutAt(position, value, list);
  }
}

// A run of insertions at one pivot grows towards it, so a new element that would join such a run
// leaves it the whole gap. Where there is no gap, the side that makes room soonest is spread out.
void InsertBeside(size_t pivot, End end, std::string_view value, Collection& list) {
  const size_t index = end == End::kTail ? pivot + 1 : pivot;
  if (index == 0 || index == list.Size()) return Push(end, {&value, 1}, list);
  const Side far(end, index, list);
  const Side near(end == End::kTail ? End::kHead : End::kTail, index, list);
  const std::vector<uint64_t> next = far.Distances(2);
  if (!list.error().empty()) return;
  if (next[0] > 1) {
    const bool joins_a_run = next.size() == 2 && next[1] == next[0] + 1;
    return PutAt(far.PositionAtDistance(joins_a_run ? next[0] - 1 : next[0] / 2), value, list);
  }
  for (size_t reach = 1; list.error().empty(); reach *= 2) {
    if (near.SpreadOut(reach)) return PutAt(near.PositionAtDistance(1), value, list);
    if (const std::optional<uint64_t> gap = far.SpreadOut(reach)) {
      return PutAt(far.PositionAtDistance(*gap - 1), value, list);
    }
  }
}

}  // namespace gimbal::collection
