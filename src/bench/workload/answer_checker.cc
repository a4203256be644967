#include "bench/workload/answer_checker.h"

#include <algorithm>
#include <random>

namespace gimbal::bench {
namespace {

// How far the servers' clocks may disagree about when a key expires.
constexpr Duration kExpiryTolerance = 50ms;
// A key's place is among this many, from the one that its number hashes to.
constexpr uint64_t kProbesMax = 32;

}  // namespace

AnswerChecker::AnswerChecker(uint64_t key_count, bool other_writers, const Churn& churn,
                             uint64_t places_max)
    : states_(std::min(key_count, places_max)),
      occupants_(key_count > places_max ? places_max : 0),
      times_(churn.transient_share > 0 ? states_.size() : 0),
      churn_(churn),
      run_(std::random_device()() | 1),
      other_writers_(other_writers) {}

std::optional<uint64_t> AnswerChecker::Find(const PickedKey& key) const {
  if (!key.number || occupants_.empty()) return key.number;
  for (uint64_t probe = 0; probe < kProbesMax; ++probe) {
    const uint64_t place = (Random::Mix(*key.number) + probe) % places();
    const uint64_t occupant = occupants_[place].load();
    if (occupant == *key.number + 1) return place;
    if (occupant == 0) break;
  }
  return std::nullopt;
}

std::optional<uint64_t> AnswerChecker::FindOrClaim(const PickedKey& key) {
  if (occupants_.empty()) return key.number;
  for (uint64_t probe = 0; probe < kProbesMax; ++probe) {
    const uint64_t place = (Random::Mix(*key.number) + probe) % places();
    uint64_t occupant = 0;
    if (occupants_[place].compare_exchange_strong(occupant, *key.number + 1) ||
        occupant == *key.number + 1) {
      return place;
    }
  }
  return std::nullopt;
}

AnswerChecker::KeyState AnswerChecker::StateOf(const PickedKey& key) const {
  const std::optional<uint64_t> place = Find(key);
  return place ? states_[*place].load() : KeyState{};
}

std::optional<uint64_t> AnswerChecker::WrittenKeyAt(uint64_t place) const {
  if (states_[place].load().generation == 0) return std::nullopt;
  return occupants_.empty() ? place : occupants_[place].load() - 1;
}

template <typename Change>
AnswerChecker::KeyState AnswerChecker::Update(uint64_t place, Change change) {
  std::atomic<KeyState>& shared = states_[place];
  KeyState before = shared.load();
  KeyState after;
  do {
    after = before;
    change(after);
  } while (!shared.compare_exchange_weak(before, after));
  return after;
}

AnswerChecker::Write AnswerChecker::BeginWrite(const PickedKey& key, Instant now) {
  const std::optional<uint64_t> place = FindOrClaim(key);
  if (!place) return {{key.key.id(), run_, 0}, WriteKind::kSet};
  bool opens_generation = false;
  const KeyState begun = Update(*place, [&](KeyState& state) {
    opens_generation = state.in_flight == 0 && state.acknowledged;
    if (opens_generation) state = {state.generation + 1, 0, 0};
    ++state.in_flight;
  });
  // A write that joins the generation is sent later than this one was begun.
  if (opens_generation && !times_.empty()) times_[*place].first_began = now;
  return {{key.key.id(), run_, begun.generation},
          churn_.KindOf(key.key.id(), run_, begun.generation)};
}

void AnswerChecker::EndWrite(const PickedKey& key, WriteEnd end, Instant now) {
  const std::optional<uint64_t> place = Find(key);
  if (!place || end == WriteEnd::kMayYetApply) return;
  if (!times_.empty()) {
    std::atomic<Instant>& last_ended = times_[*place].last_ended;
    for (Instant seen = last_ended; seen < now;) last_ended.compare_exchange_weak(seen, now);
  }
  Update(*place, [end](KeyState& state) {
    state.acknowledged |= end == WriteEnd::kApplied;
    --state.in_flight;
  });
}

AnswerChecker::Read AnswerChecker::BeginRead(const PickedKey& key, Instant now) const {
  const KeyState state = StateOf(key);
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
  const uint32_t latest = StateOf(key).generation;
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
    const KeyState state = StateOf(key);
    return state.generation == generation && state.acknowledged && state.in_flight == 0;
  };
  const std::optional<uint64_t> place = Find(key);
  if (!place || !is_settled()) return std::nullopt;
  const Times& times = times_[*place];
  const Expiry expiry{times.first_began.load() + churn_.ttl - kExpiryTolerance,
                      times.last_ended.load() + churn_.ttl + kExpiryTolerance};
  // Again, since another thread may have begun the next generation meanwhile.
  return is_settled() ? std::optional(expiry) : std::nullopt;
}

}  // namespace gimbal::bench
