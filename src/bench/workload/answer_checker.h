#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "bench/workload/key_picker.h"
#include "bench/workload/values.h"

namespace gimbal::bench {

// Judges the answers to reads, for all the threads of one process, in 8 bytes a key. If the
// workload has more keys than it has places for, a key takes a place of 16 bytes at its first
// write, and keeps it. A key that finds no place is judged as if this run had never written it.
//
// Writes to a key that overlap in time may take effect in any order, so they share a generation. A
// new one starts only when none is in flight. Once a write is acknowledged, every earlier
// generation is therefore gone for good, and a read that starts later must not return one.
//
// All the writes of a generation are of one kind, which follows from its number. So a transient key
// may be missing only if a generation that the read could have seen deletes it or lets it expire.
class AnswerChecker {
 public:
  enum class WriteEnd : uint8_t {
    kApplied,
    kNotApplied,
    kMayYetApply,  // It stays in flight, so that its generation never ends.
  };

  struct Write {
    ValueLabel label;
    WriteKind kind;
  };

  struct Read {
    uint32_t oldest_allowed = 0;
    Instant began;
  };

  // `other_writers`: values of other runs may be newer than ours, and are not taken as stale.
  AnswerChecker(uint64_t key_count, bool other_writers, const Churn& churn = {},
                uint64_t places_max = UINT64_MAX);

  // The time at which a request begins may be given too early, and that at which it ends too late.
  Write BeginWrite(const PickedKey& key, Instant now);
  void EndWrite(const PickedKey& key, WriteEnd end, Instant now);

  // Call before the read is sent, and pass the result to Judge().
  Read BeginRead(const PickedKey& key, Instant now) const;
  // What is wrong with the answer, if anything.
  std::optional<std::string_view> Judge(const PickedKey& key, const Read& read,
                                        std::optional<std::string_view> value, Instant now) const;

  uint64_t places() const { return states_.size(); }
  // The number of the key in this place, if this run has written it.
  std::optional<uint64_t> WrittenKeyAt(uint64_t place) const;

 private:
  struct KeyState {
    uint32_t generation = 0;  // 0 is whatever was there before this run.
    uint32_t acknowledged : 1 = 1;
    uint32_t in_flight : 31 = 0;
  };

  // When the writes of a key's latest generation began and ended.
  struct Times {
    std::atomic<Instant> first_began;
    std::atomic<Instant> last_ended;
  };

  struct Expiry {
    Instant earliest;
    Instant latest;
  };

  std::optional<uint64_t> Find(const PickedKey& key) const;
  std::optional<uint64_t> FindOrClaim(const PickedKey& key);
  KeyState StateOf(const PickedKey& key) const;

  // Known only while that generation is the key's latest, and all its writes have ended.
  std::optional<Expiry> ExpiryOf(const PickedKey& key, uint32_t generation) const;
  std::optional<std::string_view> JudgeMissing(const PickedKey& key, const Read& read,
                                               Instant now) const;

  template <typename Change>
  KeyState Update(uint64_t place, Change change);

  std::vector<std::atomic<KeyState>> states_;
  // One more than the number of each place's key, or 0. Empty if a key's number is its place.
  std::vector<std::atomic<uint64_t>> occupants_;
  std::vector<Times> times_;  // Empty unless some keys are transient.
  Churn churn_;
  uint32_t run_;
  bool other_writers_;
};

}  // namespace gimbal::bench
