#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/clients/client.h"

namespace gimbal::sim {

// Runs SCAN from end to end at the owners of some keys that never change. A scan that ends without
// an error must list every one of those whose slot the node owned when it began.
class Scanner {
 public:
  // The keys must exist already.
  Scanner(World& world, Cluster& cluster, std::vector<std::string> keys)
      : world_(world), cluster_(cluster), client_(world, cluster), keys_(std::move(keys)) {}

  // After `delay`, unless too many are running then.
  void ScanSoon(Duration delay);

 private:
  struct Scan {
    NodeId node;
    std::string count;
    // Of the slots that the node owned at the start.
    std::map<Slot, Epoch> owned;
    std::set<std::string, std::less<>> listed;
    bool has_begun = false;
    // The slots that it still owned at the first reply.
    std::set<Slot> owed;
  };

  void Begin();
  void GoOn(const std::shared_ptr<Scan>& scan, const std::string& cursor);
  void OnReply(const std::shared_ptr<Scan>& scan, std::string_view reply);
  void ExpectNoneMissed(const Scan& scan);
  // By the node's own map; nothing once it is gone.
  std::map<Slot, Epoch> OwnedBy(NodeId node);

  World& world_;
  Cluster& cluster_;
  Client client_;
  const std::vector<std::string> keys_;
  int running_ = 0;
};

}  // namespace gimbal::sim
