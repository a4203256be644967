#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/clients/client.h"

namespace gimbal::sim {

// Scans the cluster for some keys that never change, with SCAN at each primary of a map that it
// loads first, or with CLUSTERSCAN. As stock clients do, it repeats a request that got no answer,
// and so may go on at another process.
//
// A scan must list every key, and no cursor may list one twice. A node must list the keys of the
// slots that it owned when its part began. Before the first fault no request may fail; after that a
// scan may be delayed, but never refused.
class Scanner {
 public:
  // The keys must exist already.
  Scanner(World& world, Cluster& cluster, std::function<bool()> has_had_a_fault,
          std::vector<std::string> keys);

  // After `delay`, unless too many are running then.
  void ScanSoon(Duration delay);
  bool IsIdle() const { return running_ == 0; }

 private:
  struct Scan {
    bool by_slot = false;
    std::string count;
    // The last is being scanned.
    std::vector<Address> primaries;
    std::set<std::string, std::less<>> listed;

    // Of the present cursor's course.
    std::string cursor = "0";
    std::set<std::string, std::less<>> listed_here;
    // The slots that the node owned both before its first request and after the reply.
    std::map<Slot, Epoch> owed;
  };

  void Begin();
  Address AnyAddress();
  void Ask(const std::shared_ptr<Scan>& scan);
  void AskLater(const std::shared_ptr<Scan>& scan, Duration delay);
  void OnReply(const std::shared_ptr<Scan>& scan, std::string_view reply);
  bool IsADelay(const Scan& scan, std::string_view reply) const;
  void EndNode(const std::shared_ptr<Scan>& scan);
  // By the map of whichever process is there.
  std::map<Slot, Epoch> OwnedAt(Address address);

  World& world_;
  Cluster& cluster_;
  const std::function<bool()> has_had_a_fault_;
  Client client_;
  const std::vector<std::string> keys_;
  int running_ = 0;
};

}  // namespace gimbal::sim
