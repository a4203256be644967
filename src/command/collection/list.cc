#include "command/collection/list.h"

#include <utility>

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

// The value is a copy, since the next change may move it.
std::pair<uint64_t, std::string> PositionAndValueAt(size_t index, Collection& list) {
  std::pair<uint64_t, std::string> found;
  list.VisitRanks(index, 1, [&](Element element) {
    list.meter().ChargeRead(element.value.size());
    found = {TakeFixed<uint64_t>(element.name), std::string(element.value)};
  });
  return found;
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

// Where there is no gap, each element takes the place of the next, as far as the first gap.
void InsertAt(size_t index, std::string_view value, Collection& list) {
  if (index == 0) return Push(End::kHead, {&value, 1}, list);
  uint64_t before = PositionAt(index - 1, list);
  for (const size_t size = list.Size(); index < size && list.error().empty(); ++index) {
    auto [position, displaced] = PositionAndValueAt(index, list);
    if (position - before > 1) return PutAt(before + (position - before) / 2, value, list);
    PutAt(position, value, list);
    value = list.Keep(std::move(displaced));
    before = position;
  }
  PutAt(before + kPositionStep, value, list);
}

}  // namespace gimbal::collection
