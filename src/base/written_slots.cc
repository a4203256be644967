#include "base/written_slots.h"

namespace gimbal {

// Makes one range of the write and all that is in its tablet. The rest of a range that has been
// split keeps its version, since the new one is not in its log.
void WrittenSlots::Gather(Range write, SlotRange tablet) {
  const auto is_later = [&](const Range& range) {
    return range.slots.Overlaps(tablet) && EpochOf(range.last) > EpochOf(write.last);
  };
  // The write's reply has come late, and its tablet is no more.
  if (std::ranges::any_of(ranges_, is_later)) tablet = write.slots;
  const auto first = std::ranges::lower_bound(ranges_, tablet.first, {}, LastSlotOf);
  auto end = first;
  std::vector<Range> rest;
  write.serial = ++writes_;
  for (; end != ranges_.end() && end->slots.Overlaps(tablet); ++end) {
    Range inside = *end;
    if (inside.slots.first < tablet.first) {
      rest.push_back(inside);
      rest.back().slots.last = tablet.first - 1;
    }
    if (inside.slots.last > tablet.last) {
      rest.push_back(inside);
      rest.back().slots.first = tablet.last + 1;
    }
    const SlotRange slots = inside.slots.Intersect(tablet);
    inside.slots = {std::min(slots.first, write.slots.first),
                    std::max(slots.last, write.slots.last)};
    Join(write, inside);
    write = inside;
  }
  rest.push_back(write);
  std::ranges::sort(rest, {}, LastSlotOf);
  ranges_.insert(ranges_.erase(first, end), rest.begin(), rest.end());
}

void WrittenSlots::NoteDisks(const Range& range, size_t disks) {
  const auto found = std::ranges::lower_bound(ranges_, range.slots.first, {}, LastSlotOf);
  if (found == ranges_.end() || found->slots != range.slots || found->serial != range.serial)
    return;
  found->disks = std::max(found->disks, disks);
  if (disks > 0) found->in_doubt_until.reset();
  if (disks >= DisksWanted::kAll) ranges_.erase(found);
}

}  // namespace gimbal
