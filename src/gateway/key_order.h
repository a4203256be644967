#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "base/slot.h"
#include "gateway/relayed_request.h"

namespace gimbal::gateway {

// Keeps one connection's requests on each slot in their order. The library gives requests that are
// in flight together no order, so a request may be sent only when it has no blockers, which is when
// the previous request on each of its slots has ended; or in one Run with that. Requests on
// different slots do not wait. A KeyRow has only keys that have no blockers.
class KeyOrder {
 public:
  // Call it for each slot of the connection's newest request.
  void Add(RelayedRequest& request, Slot slot) {
    RelayedRequest* previous = std::exchange(latest_[slot], &request);
    if (previous == &request) return;
    request.slots.push_back(slot);
    if (previous != nullptr) {
      previous->followers.push_back(&request);
      ++request.blockers;
    } else if (KeyRow* row = Planted("gateway.overtakes_a_row") ? nullptr : RowWith(slot)) {
      request.blockers += row->AddFollower(slot, request);
    }
  }

  // Whether a new request on the slot would have to wait.
  bool HoldsUp(Slot slot) const {
    if (!latest_.empty() && latest_.contains(slot)) return true;
    const KeyRow* row = RowWith(slot);
    return row != nullptr && row->Awaits(slot);
  }

  void AddRow(KeyRow& row) {
    if (in_a_row_ == nullptr) in_a_row_ = std::make_unique<std::bitset<kSlotCount>>();
    rows_.push_back(&row);
  }
  // For the next key of the newest row. Returns false if it would have to wait.
  bool AddToRow(Slot slot, bool is_one_command) {
    if ((*in_a_row_)[slot] || !latest_.empty()) {
      KeyRow* row = RowWith(slot);
      if (row == rows_.back()) return is_one_command;
      if (HoldsUp(slot)) return false;
      if (row != nullptr) row->CedeSlot(slot);
    }
    (*in_a_row_)[slot] = true;
    return true;
  }
  // Each of its keys has let its own follower go.
  void RemoveRow(KeyRow& row) {
    std::erase(rows_, &row);
    for (size_t key = 0; key < row.size(); ++key) {
      if (!row[key].has_ceded_its_slot) (*in_a_row_)[row.SlotOf(key)] = false;
    }
  }

  // Calls `unblocked` with each request that was waiting only for this one.
  template <typename Unblocked>
  void Remove(RelayedRequest& request, Unblocked unblocked) {
    for (const uint64_t slot : request.slots) {
      const auto latest = latest_.find(slot);
      if (latest != latest_.end() && latest->second == &request) latest_.erase(latest);
    }
    for (RelayedRequest* follower : request.followers) {
      if (--follower->blockers == 0) unblocked(*follower);
    }
    request.slots.clear();
    request.followers.clear();
  }

  size_t MemoryBytes() const {
    return (2 * latest_.capacity() + rows_.capacity()) * sizeof(uint64_t) +
           (in_a_row_ == nullptr ? 0 : sizeof *in_a_row_);
  }
  void ReleaseSpareMemory() {
    latest_.rehash(0);
    if (rows_.empty()) in_a_row_.reset();
  }

 private:
  // The newest unfinished row that has a key in the slot, if any.
  KeyRow* RowWith(Slot slot) const {
    if (in_a_row_ == nullptr || !(*in_a_row_)[slot]) return nullptr;
    const auto has_it = [slot](const KeyRow* row) { return row->HasKeyIn(slot); };
    return *std::find_if(rows_.rbegin(), rows_.rend(), has_it);
  }

  // Of the requests that are not rows. Each is newer than any key of a row that is awaited there.
  absl::flat_hash_map<uint64_t, RelayedRequest*> latest_;
  // Those that are unfinished, oldest first, and the slots of their keys.
  std::vector<KeyRow*> rows_;
  std::unique_ptr<std::bitset<kSlotCount>> in_a_row_;
};

}  // namespace gimbal::gateway
