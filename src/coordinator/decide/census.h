#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/memory_account.h"

namespace gimbal::coordination {

// What a server carries, once the moves under way have ended.
struct Share {
  // Of the tablets that it is a member of: see Census::Weight().
  double weight = 0;
  // Here and in `copying`, capped moves do not count, since they leave the server time to spare.
  int tablets_filling = 0;
  // Of the tablets that it owns.
  double requests = 0;
  double slots_owned = 0;

  struct Shard {
    double weight = 0;
    double requests = 0;
    // With those of the tablets that it has yet to hand over, and without those yet to come to it.
    double requests_now = 0;
    double slots_owned = 0;
    // Tablets being copied, to it or from it.
    int copying = 0;
  };
  std::vector<Shard> shards;
  // How many tablets it has in common with each peer.
  std::map<ServerId, int> peers;
};

// Every server's share, counted from the draft for one round of decisions.
class Census {
 public:
  explicit Census(const Context& context);

  // Keep it in step with what is decided, or being considered.
  void Add(const Tablet& tablet) {
    Count(tablet, 1);
    memory_.Count(tablet, 1);
  }
  void Remove(const Tablet& tablet) {
    Count(tablet, -1);
    memory_.Count(tablet, -1);
  }

  const Share& Of(ServerId id) const { return shares_.at(id); }
  // Bytes of one copy, with a little for each slot, so that an empty cluster is even too.
  double Weight(SlotRange slots) const;
  // Weight for each byte of its budget, were it to take `more`.
  double Fullness(ServerId id, double more = 0) const;
  const MemoryAccount& memory() const { return memory_; }

 private:
  void Count(const Tablet& tablet, int sign);

  const Context& context_;
  const double slot_weight_;
  MemoryAccount memory_;
  absl::flat_hash_map<ServerId, Share> shares_;
};

}  // namespace gimbal::coordination
