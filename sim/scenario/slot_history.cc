#include "sim/scenario/slot_history.h"

#include <algorithm>

#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

bool Has(const std::vector<WriteId>& state, WriteId id) {
  return std::ranges::find(state, id) != state.end();
}

std::string List(const std::vector<WriteId>& writes) {
  return fmt::format("[{}]", fmt::join(writes, " "));
}

// Whether the effect is on that name, or on the collection of that element.
bool Touches(const Effect& effect, const std::string& name) {
  return name == effect.name || name.starts_with(effect.name + "/");
}

void Apply(const Effect& effect, SlotContents& contents) {
  switch (effect.kind) {
    case Effect::Kind::kSet:
      contents[effect.name] = effect.value;
      return;
    case Effect::Kind::kAppend:
      contents[effect.name] += effect.value;
      return;
    case Effect::Kind::kErase:
      std::erase_if(contents, [&](const auto& entry) { return Touches(effect, entry.first); });
  }
}

}  // namespace

WriteId SlotHistory::OnSent(std::vector<Effect> effects, Instant now) {
  writes_.push_back({std::move(effects), era_, now});
  return writes_.size() - 1;
}

void SlotHistory::OnAcknowledged(WriteId id, Instant now) {
  const bool is_late = writes_[id].era != era_;
  writes_[id].is_owed |= !is_late;
  answers_.push_back({.era = writes_[id].era, .at = now, .writes = {id}, .is_in_doubt = is_late});
}

std::vector<Effect> SlotHistory::LastingSetsOf(WriteId id) const {
  std::vector<Effect> sets;
  for (WriteId later = id; later < writes_.size(); ++later) {
    for (const Effect& effect : writes_[later].effects) {
      std::erase_if(sets, [&](const Effect& set) { return Touches(effect, set.name); });
      if (later == id && effect.kind == Effect::Kind::kSet) sets.push_back(effect);
    }
  }
  return sets;
}

void SlotHistory::OnSeen(const SlotView& view, Instant now) {
  std::vector<WriteId> state;
  for (const auto& [version, id] : view.writes) state.push_back(id);
  ExpectPrefix(state, view);
  ExpectContents(state, view.contents);
  ExpectNoLoss(state, view.asked_at);

  for (WriteId id = 0; id < writes_.size(); ++id) {
    Write& write = writes_[id];
    if (write.era < era_ || Has(state, id)) write.is_owed = Has(state, id);
    if (write.is_owed) write.is_salvaged = false;
  }
  answers_.push_back({.era = era_, .at = now, .writes = std::move(state), .is_view = true});
}

// A view also told that the writes of earlier eras which it lacked were gone.
bool SlotHistory::Keeps(const std::vector<WriteId>& state, const Answer& answer) const {
  if (!answer.is_view) return Has(state, answer.writes.front());
  const auto [seen, next] = std::ranges::mismatch(answer.writes, state);
  return seen == answer.writes.end() && (next == state.end() || writes_[*next].era >= answer.era);
}

void SlotHistory::ExpectPrefix(const std::vector<WriteId>& state, const SlotView& view) {
  std::vector<WriteId> before;
  for (const auto& [version, id] : view.writes) {
    Write& write = writes_[id];
    Expect(!write.is_refused, "slot {} has its write {}, which was refused", slot_, id);
    Expect(before.empty() || writes_[before.back()].era <= write.era,
           "slot {} has its write {} after one of a later epoch: {}", slot_, id, List(state));
    if (!write.place) write.place.emplace(version, before);
    Expect(write.place->first == version && write.place->second == before,
           "slot {} is no prefix of its history: write {} came after {}, and now after {}", slot_,
           id, List(write.place->second), List(before));
    for (const Answer& answer : answers_) {
      const bool came_first = answer.is_view ? !Has(answer.writes, id) : answer.at <= write.sent_at;
      if (answer.era != write.era || !came_first || Keeps(before, answer)) continue;
      throw Failure(
          fmt::format("slot {} is no prefix of its history: write {} followed {}, and not {}",
                      slot_, id, List(answer.writes), List(before)));
    }
    before.push_back(id);
  }
}

void SlotHistory::ExpectContents(const std::vector<WriteId>& state,
                                 const SlotContents& seen) const {
  SlotContents expected;
  for (const WriteId id : state) {
    for (const Effect& effect : writes_[id].effects) Apply(effect, expected);
  }
  const auto [wanted, found] = std::ranges::mismatch(expected, seen);
  const auto show = [](auto at, const SlotContents& all) {
    return at == all.end() ? "no more" : fmt::format("{} = {}", at->first, Describe(at->second));
  };
  Expect(wanted == expected.end() && found == seen.end(),
         "slot {} is in a state that never was: it has {} where its writes {} leave {}", slot_,
         show(found, seen), List(state), show(wanted, expected));
}

void SlotHistory::ExpectNoLoss(const std::vector<WriteId>& state, Instant asked_at) const {
  for (const Answer& answer : answers_) {
    if (answer.at > asked_at || Keeps(state, answer)) continue;
    const auto fail = [&](std::string_view why) {
      return Failure(fmt::format("slot {} has {}, and has lost {} {} of {:.3f} s, {}", slot_,
                                 List(state), answer.is_view ? "the state" : "the write",
                                 List(answer.writes), Seconds(answer.at - Instant{}), why));
    };
    if (answer.era == era_) throw fail("with no operator's order");
    if (answer.is_saved) throw fail("which was saved");
    if (answer.is_promised) throw fail("though it was called whole as of a later time");
  }
  for (WriteId id = 0; id < writes_.size(); ++id) {
    const Write& write = writes_[id];
    if (!write.is_owed || write.era == era_ || Has(state, id)) continue;
    Expect(!write.must_be_served, "slot {} has {}, and lacks write {}, which a whole copy had",
           slot_, List(state), id);
    Expect(write.is_salvaged, "slot {} has {}: write {} was there, and is not served or salvaged",
           slot_, List(state), id);
  }
}

void SlotHistory::NoteSaved(Instant from, Instant to) {
  for (Answer& answer : answers_) {
    answer.is_saved |= !answer.is_in_doubt && from <= answer.at && answer.at <= to;
  }
}

void SlotHistory::NoteLoaded(const std::set<WriteId>& loaded) {
  for (const WriteId id : loaded) writes_[id].is_on_a_disk = true;
}

void SlotHistory::NoteLostDisk() {
  for (Answer& answer : answers_) answer.is_saved = false;
  for (Write& write : writes_) write.is_on_a_disk = false;
}

void SlotHistory::BeginEra(const Holdings& holdings) {
  ++era_;
  for (Answer& answer : answers_) {
    answer.is_in_doubt = true;
    answer.is_promised = false;
  }
  for (WriteId id = 0; id < writes_.size(); ++id) {
    Write& write = writes_[id];
    write.is_owed &= write.is_on_a_disk || holdings.held.contains(id);
    write.is_salvaged |= holdings.salvaged.contains(id);
    write.must_be_served = false;
  }
  // A copy from before an earlier order may have what that gave up, so it may only be salvaged.
  const auto is_owed = [&](WriteId id) { return writes_[id].is_owed; };
  const auto is_recent = [&](WriteId id) { return writes_[id].era + 1 == era_; };
  for (const std::set<WriteId>& copy : holdings.whole_copies) {
    if (!std::ranges::all_of(copy, is_owed) || std::ranges::none_of(copy, is_recent)) continue;
    for (const WriteId id : copy) writes_[id].must_be_served = true;
  }
}

void SlotHistory::NoteWholeAsOf(Instant moment) {
  for (Answer& answer : answers_) {
    answer.is_promised |= answer.era + 1 == era_ && answer.at < moment;
  }
}

}  // namespace gimbal::sim
