#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "bench/workload/key_picker.h"
#include "bench/workload/values.h"

namespace gimbal::bench {

// Judges the answers to reads, for all the threads of one process, in 8 bytes a key.
//
// Writes to a key that overlap in time may take effect in any order, so they share a generation. A
// new one starts only when none is in flight. Once a write is acknowledged, every earlier
// generation is therefore gone for good, and a read that starts later must not return one.
class AnswerChecker {
 public:
  enum class WriteEnd : uint8_t {
    kApplied,
    kNotApplied,
    kMayYetApply,  // It stays in flight, so that its generation never ends.
  };

  // `other_writers`: values of other runs may be newer than ours, and are not taken as stale.
  AnswerChecker(uint64_t key_count, bool other_writers);

  ValueLabel BeginWrite(const PickedKey& key);
  void EndWrite(const PickedKey& key, WriteEnd end);

  // Call before the read is sent, and pass the result to Judge().
  uint32_t OldestAllowed(const PickedKey& key) const;
  // What is wrong with the answer, if anything.
  std::optional<std::string_view> Judge(const PickedKey& key, uint32_t oldest_allowed,
                                        std::optional<std::string_view> value) const;

 private:
  struct KeyState {
    uint32_t generation = 0;  // 0 is whatever was there before this run.
    uint32_t acknowledged : 1 = 1;
    uint32_t in_flight : 31 = 0;
  };

  template <typename Change>
  KeyState Update(const PickedKey& key, Change change);

  std::vector<std::atomic<KeyState>> states_;
  uint32_t run_;
  bool other_writers_;
};

}  // namespace gimbal::bench
