#include "bench/workload/answer_checker.h"

#include <random>

namespace gimbal::bench {
namespace {

// How far the servers' clocks may disagree about when a key expires.
constexpr Duration kExpiryTolerance = 50ms;

}  // namespace

AnswerChecker::AnswerChecker(uint64_t key_count, bool other_writers, const Churn& churn)
    : states_(key_count),
      times_(churn.transient_share > 0 ? key_count : 0),
      churn_(churn),
      run_(std::random_device()() | 1),
      other_writers_(other_writers) {}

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

AnswerChecker::Write AnswerChecker::BeginWrite(const PickedKey& key, Instant now) {
  bool opens_generation = false;
  const KeyState begun = Update(key, [&](KeyState& state) {
    opens_generation = state.in_flight == 0 && state.acknowledged;
    if (opens_generation) state = {state.generation + 1, 0, 0};
    ++state.in_flight;
  });
  // A write that joins the generation is sent later than this one was begun.
  if (opens_generation && !times_.empty()) times_[*key.number].first_began = now;
  return {{key.key.id(), run_, begun.generation},
          churn_.KindOf(key.key.id(), run_, begun.generation)};
}

void AnswerChecker::EndWrite(const PickedKey& key, WriteEnd end, Instant now) {
  if (end == WriteEnd::kMayYetApply) return;
  if (!times_.empty()) {
    std::atomic<Instant>& last_ended = times_[*key.number].last_ended;
    for (Instant seen = last_ended; seen < now;) last_ended.compare_exchange_weak(seen, now);
  }
  Update(key, [end](KeyState& state) {
    state.acknowledged |= end == WriteEnd::kApplied;
    --state.in_flight;
  });
}

AnswerChecker::Read AnswerChecker::BeginRead(const PickedKey& key, Instant now) const {
  if (!key.number) return {0, now};
  const KeyState state = states_[*key.number].load();
  return {state.acknowledged ? state.generation : state.generation - 1, now};
}

std::optional<std::string_view> AnswerChecker::Judge(const PickedKey& key, const Read& read,
                                                     std::optional<std::string_view> value,
                                                     Instant now) const {
  if (!key.number) return value ? std::optional("present, but never written") : std::nullopt;
  if (!value) return JudgeMissing(key, read, now);
  const std::optional<ValueLabel> label = ReadValue(*value);
  if (!label) return "damaged";
  if (label->key_id != key.key.id()) return "another key's value";
  if (label->run != run_ && label->run != 0 && other_writers_) return std::nullopt;
  const uint32_t generation = label->run == run_ ? label->generation : 0;
  if (generation < read.oldest_allowed) return "stale";
  const std::optional<Expiry> expiry = ExpiryOf(key, generation);
  if (expiry && read.began > expiry->latest) return "present after it expired";
  return std::nullopt;
}

std::optional<std::string_view> AnswerChecker::JudgeMissing(const PickedKey& key, const Read& read,
                                                            Instant now) const {
  if (!churn_.IsTransient(key.key.id())) return "missing";
  if (read.oldest_allowed == 0 || other_writers_) return std::nullopt;
  const std::optional<Expiry> expiry = ExpiryOf(key, read.oldest_allowed);
  if (expiry && now < expiry->earliest) return "expired early";
  const uint32_t latest = states_[*key.number].load().generation;
  for (uint32_t generation = read.oldest_allowed; generation <= latest; ++generation) {
    if (churn_.KindOf(key.key.id(), run_, generation) != WriteKind::kSet) return std::nullopt;
  }
  return "missing";
}

std::optional<AnswerChecker::Expiry> AnswerChecker::ExpiryOf(const PickedKey& key,
                                                             uint32_t generation) const {
  if (generation == 0 || churn_.KindOf(key.key.id(), run_, generation) != WriteKind::kSetExpiring)
    return std::nullopt;
  const auto is_settled = [&] {
    const KeyState state = states_[*key.number].load();
    return state.generation == generation && state.acknowledged && state.in_flight == 0;
  };
  if (!is_settled()) return std::nullopt;
  const Times& times = times_[*key.number];
  const Expiry expiry{times.first_began.load() + churn_.ttl - kExpiryTolerance,
                      times.last_ended.load() + churn_.ttl + kExpiryTolerance};
  // Again, since another thread may have begun the next generation meanwhile.
  return is_settled() ? std::optional(expiry) : std::nullopt;
}

}  // namespace gimbal::bench
