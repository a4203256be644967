#pragma once

// Where the recorder sends requests. Besides the newest map it keeps old ones, since a client with
// a stale map is the one that finds a deposed owner still answering.

#include <deque>
#include <map>
#include <random>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "check/operation.h"
#include "io/net/address.h"

namespace gimbal::check {

// Nothing if the host's name does not resolve.
std::optional<EndpointId> IdOf(const Endpoint& endpoint);

class Routes {
 public:
  Routes(std::vector<Endpoint> seeds, uint64_t seed)
      : known_(std::move(seeds)), seen_(known_.begin(), known_.end()), random_(seed) {}

  // Takes a reply to CLUSTER SLOTS or GIMBAL MAP, and ignores anything else.
  void Learn(std::string_view reply, Instant now);
  void LearnMoved(Slot slot, std::string_view reply);
  bool HasMap() const { return !for_clients_.current.empty(); }

  const Endpoint& Choose(Slot slot, bool any_member, bool stale);
  const Endpoint& Anyone() { return known_[random_() % known_.size()]; }

 private:
  // Members, owner first, by the last slot of their range.
  using Map = std::map<Slot, std::vector<Endpoint>>;

  struct Maps {
    Map current;
    std::string current_reply;
    std::deque<Map> old;
    Instant kept_at{};
  };

  // Returns those that it is now the newest of, or null if it is not a map.
  Maps* Adopt(std::string_view reply);

  std::vector<Endpoint> known_;
  std::set<Endpoint> seen_;  // The same, to search.
  std::mt19937_64 random_;
  Maps for_clients_;
  // A slot's backups need not be the replicas that clients are told of. Redis gives no such maps.
  Maps of_members_;
  std::map<Slot, Endpoint> moved_;  // Since the last map for clients came.
};

}  // namespace gimbal::check
