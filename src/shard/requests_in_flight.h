#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>

#include "shard/request.h"

namespace gimbal {

// One connection's requests that have no reply yet: those in flight, which a shard has, and the
// unsent ones. It keeps their order across the server's shards, by three rules:
//
// - The requests in flight for one slot are all at one shard, which got them in the order sent.
// - No request is sent while an earlier one is unsent.
// - Unsent requests go only once none is in flight, since more may be on their way back.
//
// None of them binds the requests of a multiplexed connection, which keep no order.
class RequestsInFlight {
 public:
  // Sets `follows`, `follows_a_write` and `ahead`. Returns false if the request may not go to that
  // shard yet.
  bool Prepare(Call& call, uint16_t shard) const {
    call.ahead = static_cast<uint32_t>(size_);
    call.follows = call.follows_a_write = false;
    return size_ == 0 || !call.keeps_order || PrepareBehindOthers(call, shard);
  }
  void NoteSent(Request& request, uint16_t shard);
  void NoteReturned(const Request& request);

  void KeepUnsent(std::unique_ptr<Request> request);
  bool HasUnsent() const { return !unsent_.empty(); }
  bool MayResend() const {
    return HasUnsent() && (FirstUnsent().call.keeps_order ? size_ == 0 : !costly_);
  }
  Request& FirstUnsent() const { return *unsent_.begin()->second; }
  std::unique_ptr<Request> TakeFirstUnsent();

  // These two are of the requests in flight for that slot.
  std::optional<uint16_t> ShardOf(Slot slot) const {
    const auto found = by_slot_.find(slot);
    return found == by_slot_.end() ? std::nullopt : std::optional(found->second.shard);
  }
  bool HasAWriteIn(Slot slot) const {
    const auto found = by_slot_.find(slot);
    return found != by_slot_.end() && found->second.count > found->second.reads_of_keys;
  }

  size_t size() const { return size_; }
  bool IsIdle() const { return size_ == 0 && unsent_.empty(); }
  // Nothing is sent behind such a request until it has run, so that large replies are made as they
  // are read, and a pipeline does not use up its time in a shard's queue.
  void NoteCostly(const Request& request) { costly_ = request.at_connection.number; }
  void NoteRan(Request& request);
  bool HasCostly() const { return costly_.has_value(); }
  size_t bytes() const { return bytes_; }
  size_t MemoryBytes() const { return bytes_ + by_slot_.capacity() * sizeof(uint64_t); }
  void ReleaseSpareMemory() { by_slot_.rehash(0); }

 private:
  struct OfSlot {
    uint16_t shard = 0;
    uint16_t count = 0;
    uint16_t reads_of_keys = 0;
  };

  bool PrepareBehindOthers(Call& call, uint16_t shard) const;
  void Charge(Request& request);

  size_t size_ = 0;
  // Also of the unsent ones.
  size_t bytes_ = 0;
  std::optional<uint64_t> costly_;
  // By their numbers.
  std::map<uint64_t, std::unique_ptr<Request>> unsent_;
  // These two are only of requests that keep order.
  absl::flat_hash_map<Slot, OfSlot> by_slot_;
  size_t spanning_slots_ = 0;
};

}  // namespace gimbal
