#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/clients/client.h"

namespace gimbal::sim {

// Runs SCAN from end to end at the owners of some keys that never change. A scan that ends without
// an error must list every one of those whose slot the node owned when it began. A node may fail a
// scan only if it has lost a slot or has been restarted.
class Scanner {
 public:
  // The keys must exist already.
  Scanner(World& world, Cluster& cluster, std::vector<std::string> keys);

  // To be called whenever the cluster's map has changed.
  void OnNewMap();
  // After `delay`, unless too many are running then.
  void ScanSoon(Duration delay);

 private:
  struct Scan {
    NodeId node;
    std::string count;
    // Of the slots that the node owned at the start.
    std::map<Slot, Epoch> owned;
    // Of the node's map at the start; 0 if it had none.
    MapVersion map_version = 0;
    std::set<std::string, std::less<>> listed;
    bool has_begun = false;
    // The slots that it still owned at the first reply.
    std::set<Slot> owed;
  };

  struct Losses {
    // The version of the map in which the node last lost a slot. One that started without slots
    // counts as having lost some before all else.
    MapVersion latest = 1;
    // It has failed a scan for those up to this version, and may not do so again.
    MapVersion reported = 0;
  };

  void Begin();
  bool IsExcused(const Scan& scan, std::string_view error);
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
  std::shared_ptr<const ClusterMap> map_;
  std::map<NodeId, Losses> losses_;
};

}  // namespace gimbal::sim
