#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "check/workload/workload.h"
#include "sim/clients/client.h"
#include "sim/clients/proxy_process.h"

namespace gimbal::sim {

struct TrafficOptions {
  size_t clients = 4;
  // The mean time between requests, outside bursts.
  Duration gap = 20ms;
  check::WorkloadOptions workload;
  // ONCE is followed by SINCE, from the map that the client had at the first attempt.
  bool since = false;
  // All clients but the first go through a proxy of their own.
  bool proxies = false;
};

// Clients that run the checker's workload, open loop, and the history of what they saw.
class Traffic {
 public:
  Traffic(World& world, Cluster& cluster, const TrafficOptions& options);

  void Start();
  // A handover lasts a few round trips, so steady traffic would rarely meet one. This sends
  // `requests` more, at random moments within `span`.
  void Burst(size_t requests, Duration span);
  // No more requests until the read-back.
  void Hush() { hushed_ = true; }
  // Forgets the history, and goes on with other keys. No request may be in flight.
  void BeginAnew();
  std::string NameOf(check::KeyId key) const { return workload_->NameOf(key); }
  // From here on, requests only read back every key that was written.
  void StartReadBack();
  bool ReadBackDone() const { return workload_->KeysLeftToReadBack() == 0 && in_flight_ == 0; }

  size_t in_flight() const { return in_flight_; }
  size_t clients() const { return users_.size(); }
  Client& client(size_t index) { return users_[index].client; }
  const std::vector<check::Operation>& history() const { return history_; }

 private:
  struct User {
    Client client;
    // The chance that a failure or a redirect makes it fetch the map. Those that rarely do keep
    // asking servers that have lost their tablets.
    double curiosity;
    std::unique_ptr<ProxyProcess> proxy;
    std::shared_ptr<const ClusterMap> map;
    // Of that map, once it has been needed.
    std::unique_ptr<Topology> topology;
    std::map<Slot, Address> redirects;
    // If set, its connections are all at this thread of their servers.
    std::optional<uint16_t> thread;
  };

  void Tick();
  void Issue(User& user);
  void AddSince(const User& user, check::Request& request);
  void OnError(User& user, Slot slot, Address from, std::string_view error);
  Address Route(User& user, const check::Request& request);
  void Finish(User& user, const check::Operation& op);

  World& world_;
  Cluster& cluster_;
  const TrafficOptions options_;
  std::optional<check::Workload> workload_;
  std::deque<User> users_;
  // Every map that a user has had.
  std::vector<std::shared_ptr<const ClusterMap>> old_maps_;
  std::vector<check::Operation> history_;
  std::map<uint64_t, Version> since_of_once_;
  size_t in_flight_ = 0;
  bool hushed_ = false;
  bool reading_back_ = false;
};

}  // namespace gimbal::sim
