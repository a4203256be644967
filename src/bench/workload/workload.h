#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <limits>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/time.h"
#include "bench/workload/random.h"

namespace gimbal::bench {

// Some keys, spread evenly over a range of slots, and the traffic that they get. Runs that name the
// same slots share the keys.
struct KeyRange {
  SlotRange slots = kAllSlots;
  uint64_t keys = 0;
  double share = 1;  // Of the traffic, relative to the other ranges.
  // Seconds into the run. The share rises from nothing after `from`, and has fallen by `until`.
  double from = -std::numeric_limits<double>::infinity();
  double until = std::numeric_limits<double>::infinity();
  double ramp = 0;

  // FIRST-LAST[,keys=N][,share=W][,from=S][,until=S][,ramp=S]
  static absl::StatusOr<KeyRange> Parse(std::string_view text, uint64_t default_keys);
  double ShareAt(double seconds) const;
};

class ValueSizes {
 public:
  // SIZE or LEAST-MOST, each with an optional :WEIGHT, separated by commas.
  static absl::StatusOr<ValueSizes> Parse(std::string_view text);

  size_t Draw(Random& random) const;

 private:
  struct Band {
    size_t least;
    size_t most;
    double weight_so_far;
  };
  std::vector<Band> bands_;
};

enum class WriteKind : uint8_t { kSet, kSetExpiring, kDelete };

// How keys come and go. Only transient keys do, so that any other that is missing has been lost.
// Which keys are transient follows from their ids, so all runs agree about it.
struct Churn {
  double transient_share = 0;  // Of the keys.
  double delete_share = 0.3;   // Of the writes to transient keys.
  double expiring_share = 0.3;
  Duration ttl = 2s;

  bool IsTransient(uint64_t key_id) const;
  // Half of the transient keys are left for the traffic to create.
  bool IsLoaded(uint64_t key_id) const;
  // What the writes of one generation of a key do; see AnswerChecker.
  WriteKind KindOf(uint64_t key_id, uint32_t run, uint32_t generation) const;
};

struct Workload {
  std::vector<KeyRange> ranges;
  ValueSizes value_sizes;
  Churn churn;
  // If not 0, each record is a field of one of this many hashes of its slot. None is transient.
  size_t hashes_per_slot = 0;
  // This share of the requests goes only to keys in the hot slots, and the rest to any key.
  std::vector<SlotRange> hot_slots;
  double hot_share = 0.5;
  double zipf = 0;           // The exponent, within each range.
  double shift_seconds = 0;  // How often other keys become the popular ones; 0 for never.
  double write_share = 1.0 / 9;
  double absent_share = 0;  // Of reads.
  size_t auction_keys = 0;  // If not 0, reads come in auctions of this many.
  size_t batch = 1;         // This many of the other requests are sent together.
};

}  // namespace gimbal::bench
