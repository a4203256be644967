#pragma once

// One key's history, arranged for the search in linearizability.cc.

#include <absl/container/flat_hash_map.h>
#include <absl/numeric/int128.h>

#include <span>
#include <vector>
#include "check/operation.h"

namespace gimbal::check {

// Whether two writes do the same, apart from when they expire.
bool SameEffect(const Operation& a, const Operation& b);

class Timeline {
 public:
  using Lanes = absl::uint128;
  static constexpr uint32_t kNoEntry = ~uint32_t{0};

  // An operation that is known to have run.
  struct Entry {
    Operation op;
    uint32_t previous = kNoEntry;        // The entry that was sent before it on its connection.
    uint32_t writer = kNoEntry;          // Of a read: the only entry that wrote its value.
    Instant last_read = Instant::min();  // Of such a writer: when the last such read began.
    Lanes lane = 0;                      // One bit, which no concurrent entry shares.
  };

  // Writes of unknown outcome that nothing tells apart, by the time they were sent. The search
  // only counts how many of them it has used. One that expires stands alone.
  using Alike = std::vector<Operation>;

  explicit Timeline(std::span<const Operation> history);

  // False if more entries were concurrent than there are lanes.
  bool Fits() const { return fits_; }
  // In order of completion.
  const std::vector<Entry>& entries() const { return entries_; }
  const std::vector<Alike>& unknowns() const { return unknowns_; }

  // The entries in progress as entry `index` completes, in order; the first is itself.
  std::span<const uint32_t> OpenAt(uint32_t index) const {
    return {open_.data() + open_starts_[index], open_.data() + open_starts_[index + 1]};
  }

 private:
  struct ValueUse {
    uint32_t writers = 0;
    uint32_t entry = kNoEntry;
    Instant first_read = Instant::max();
  };
  using ValueUses = absl::flat_hash_map<ValueId, ValueUse>;

  static ValueUses FindValueUses(std::span<const Operation> history);
  void Add(const Operation& op);
  void AddPut(Operation op, const ValueUse& use);
  void AssignLanes();
  void LinkConnections();
  void LinkReadsToWriters(ValueUses& values);

  std::vector<Entry> entries_;
  std::vector<Alike> unknowns_;
  std::vector<uint32_t> open_;
  std::vector<size_t> open_starts_;
  bool fits_ = true;
};

}  // namespace gimbal::check
