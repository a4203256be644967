#include "shard/lookahead.h"

#include <span>
#include <utility>

#include "base/prefetch.h"
#include "base/slot.h"
#include "command/data/once_name.h"
#include "command/table.h"
#include "shard/shard_group.h"
#include "store/outcome_floor.h"

namespace gimbal {
namespace {

// A large request is offered again and again while it arrives, and gains nothing from a hint.
constexpr size_t kLookaheadBytesMax = size_t{16} * 1024;

bool OnlyReads(std::string_view name) {
  const Command* command = FindCommand(name);
  return command != nullptr && command->access != Access::kWrite;
}

}  // namespace

size_t Lookahead::Note(std::string_view input) {
  input = input.substr(0, kLookaheadBytesMax);
  const size_t offered = input.size();
  parser_.Restart();
  while (!IsFull() && parser_.Parse(input) == RequestParser::Status::kRequest) Note(parser_.args());
  return offered - input.size();
}

void Lookahead::Note(Args args) {
  if (args.size() < 2 || IsFull()) return;
  LikelyKeys likely = args.size() <= 3 ? LikelyKeys{args[1]} : GuessKeys(args);
  const Slot slot = SlotOfKey(likely.key);
  const uint16_t shard = group_.directory().ShardOf(slot, shard_);
  SlotTable* slots = group_.slots(shard);
  // A write's record would only have to be taken back by the thread that changes it.
  if (slots == nullptr || (shard != shard_ && args.size() > 2 && !OnlyReads(args[0]))) return;
  SlotState& state = (*slots)[slot];
  PrefetchToWrite(&state.shared, 1);
  const auto want = [&](const Key& key) {
    wanted_[size_++] = {&state.shared, IndexHashOf(slots_.secret(), key)};
  };
  want({likely.key});
  if (shard != shard_ || args.size() == 2) return;
  written_.push_back(&state);
  if (!likely.outcome) return;
  want(likely.outcome->OfPart(0));
  want(OutcomeFloor::kKey);
}

void Lookahead::Fetch() {
  std::array<SlotStore::Probe, kKeysMax> probes{};
  size_t latched = 0;
  size_t probed = 0;
  for (const SlotState* state : written_) {
    if (state->copy != nullptr) PrefetchLines(state->copy.get(), 1);
  }
  written_.clear();
  for (const Wanted wanted : std::span(wanted_).first(std::exchange(size_, 0))) {
    if (latched > 0 && wanted_[latched - 1].slot == wanted.slot) {
      probes[probed++] = {wanted.slot->records, wanted.hash};
      continue;
    }
    if (!wanted.slot->latch.TryRead()) continue;
    if (wanted.slot->records == nullptr) {
      wanted.slot->latch.EndRead();
      continue;
    }
    probes[probed++] = {wanted.slot->records, wanted.hash};
    wanted_[latched++] = wanted;
  }
  SlotStore::Prefetch(std::span(probes).first(probed), SlotStore::Purpose::kFind);
  for (const Wanted& wanted : std::span(wanted_).first(latched)) wanted.slot->latch.EndRead();
}

}  // namespace gimbal
