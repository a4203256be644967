#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <vector>

#include "bench/workload/keys.h"
#include "bench/workload/workload.h"
#include "bench/workload/zipf.h"

namespace gimbal::bench {

struct PickedKey {
  Key key;
  // The key's place among all the workload's keys, or nothing if it is absent.
  std::optional<uint64_t> number;
};

// Draws keys as the workload says they are wanted at some moment of the run.
class KeyPicker {
 public:
  explicit KeyPicker(const Workload& workload);

  void SetTime(double seconds);
  PickedKey Pick(Random& random, bool absent) const;
  PickedKey KeyWithNumber(uint64_t number) const;

  uint64_t key_count() const { return key_count_; }

 private:
  struct Source {
    KeyRange range;
    Zipf ranks;
    uint64_t first_number;
    double share_so_far = 0;
    uint64_t hottest_index = 0;
  };

  std::vector<Source> sources_;
  std::bitset<kSlotCount> hot_slots_;
  double hot_share_;
  double shift_seconds_;
  uint64_t key_count_ = 0;
};

}  // namespace gimbal::bench
