#include "tablet/handover/spans.h"

#include <algorithm>
#include <map>
#include <span>

namespace gimbal {
namespace {

// Of one slot's pending entries; see Span.
struct LogEnds {
  Version last{};
  Version of_first_epoch{};

  void Add(const Entry& entry) {
    if (of_first_epoch == Version{} && EpochOf(entry.version) != EpochOf(last))
      of_first_epoch = last;
    last = entry.version;
  }
};

// Its slots are left for the caller to set.
Span SpanOf(const SlotState& state, const Copy& copy, LogEnds ends) {
  const Version log_end = ends.last;
  const Version through = state.CommitOf(copy);
  // One that is absorbing an older copy needs nobody's help to become complete.
  Span span{.installed = copy.installed,
            .since = copy.MayLackKeys() ? copy.since : Version{},
            .through = through,
            .reach = std::max(through, copy.Reach()),
            .log_end = log_end,
            .has_whole_log = !copy.lacks_tail,
            .is_void = copy.IsVoid(),
            .saved_at = copy.loaded ? copy.as_of : 0,
            .first_epochs_end = ends.of_first_epoch};
  if (copy.thinned_through > through) span.thinned_through = copy.thinned_through;
  const bool has_records = copy.records->IndexSize() > 0 || log_end != Version{};
  if (has_records && (copy.MayLackKeys() || copy.IsVoid() || span.thinned_through != Version{})) {
    span.last_write = std::max(copy.last_write, log_end);
    // A void that has shrunk no longer says where its cut was.
    if (copy.ceiling != Version{}) span.last_write = std::min(span.last_write, copy.ceiling);
  }
  for (const Void& given_up : copy.voids) {
    if (given_up.epoch > state.recovered) span.unknown_voids.push_back(given_up);
  }
  return span;
}

}  // namespace

std::vector<Span> ListSpans(const SlotTable& slots, const Replicas& replicas) {
  std::map<Slot, LogEnds> members_log_ends;
  for (const Replica& replica : replicas.All()) {
    for (const Entry& entry : replica.log().entries()) members_log_ends[entry.slot].Add(entry);
  }
  std::vector<Span> spans;
  // Where those of the slot before begin.
  size_t previous = 0;
  std::vector<Span> own;
  for (const Slot slot : kAllSlots.Each()) {
    const SlotState& state = slots[slot];
    own.clear();
    for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
      LogEnds ends;
      for (const Entry& entry : copy->pending) ends.Add(entry);
      const auto members = members_log_ends.find(slot);
      if (copy == state.copy.get() && members != members_log_ends.end()) ends = members->second;
      own.push_back(SpanOf(state, *copy, ends));
      if (previous < spans.size()) own.back().slots = spans[previous].slots;
    }
    if (!std::ranges::equal(own, std::span(spans).subspan(previous))) {
      previous = spans.size();
      for (Span& span : own) span.slots.first = slot;
      spans.insert(spans.end(), own.begin(), own.end());
    }
    for (Span& span : std::span(spans).subspan(previous)) span.slots.last = slot;
  }
  return spans;
}

}  // namespace gimbal
