#include "bench/workload/answer_checker.h"

#include <random>

namespace gimbal::bench {

AnswerChecker::AnswerChecker(uint64_t key_count, bool other_writers)
    : states_(key_count), run_(std::random_device()() | 1), other_writers_(other_writers) {}

template <typename Change>
AnswerChecker::KeyState AnswerChecker::Update(const PickedKey& key, Change change) {
  std::atomic<KeyState>& shared = states_[*key.number];
  KeyState before = shared.load();
  KeyState after;
  do {
    after = before;
    change(after);
  } while (!shared.compare_exchange_weak(before, after));
  return after;
}

ValueLabel AnswerChecker::BeginWrite(const PickedKey& key) {
  const KeyState now = Update(key, [](KeyState& state) {
    if (state.in_flight == 0 && state.acknowledged) state = {state.generation + 1, 0, 0};
    ++state.in_flight;
  });
  return {key.key.id(), run_, now.generation};
}

void AnswerChecker::EndWrite(const PickedKey& key, WriteEnd end) {
  if (end == WriteEnd::kMayYetApply) return;
  Update(key, [end](KeyState& state) {
    state.acknowledged |= end == WriteEnd::kApplied;
    --state.in_flight;
  });
}

uint32_t AnswerChecker::OldestAllowed(const PickedKey& key) const {
  if (!key.number) return 0;
  const KeyState state = states_[*key.number].load();
  return state.acknowledged ? state.generation : state.generation - 1;
}

std::optional<std::string_view> AnswerChecker::Judge(const PickedKey& key, uint32_t oldest_allowed,
                                                     std::optional<std::string_view> value) const {
  if (!key.number) return value ? std::optional("present, but never written") : std::nullopt;
  if (!value) return "missing";
  const std::optional<ValueLabel> label = ReadValue(*value);
  if (!label) return "damaged";
  if (label->key_id != key.key.id()) return "another key's value";
  if (label->run != run_ && label->run != 0 && other_writers_) return std::nullopt;
  if ((label->run == run_ ? label->generation : 0) < oldest_allowed) return "stale";
  return std::nullopt;
}

}  // namespace gimbal::bench
