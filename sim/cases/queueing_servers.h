#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "client/resp_reader.h"
#include "sim/clients/client_process.h"
#include "wire/cluster_map.h"

namespace gimbal::sim {

// Stand-ins for servers, for a crowd of real clients. They hold no data, but unlike the simulated
// shards they pay for every message, and so can be overloaded. Each serves its connections in the
// order in which they became ready, and takes all that one has sent by then.
class QueueingServers {
 public:
  static constexpr size_t kZones = 3;

  struct Counts {
    uint64_t messages = 0;
    uint64_t reads = 0;
    uint64_t reads_across_zones = 0;
    uint64_t pings = 0;
    uint64_t maps = 0;
    uint64_t map_bytes = 0;
    Duration busy{};
  };

  QueueingServers(World& world, size_t servers, size_t tablets);

  static std::string ZoneName(size_t zone) { return "z" + std::to_string(zone % kZones); }
  ClientProcess::Dialer DialerIn(size_t zone);
  std::string AnySeed() const;

  // It goes silent, as a machine does that loses its power.
  void PowerOff(size_t server) { servers_[server].is_off = true; }
  // It goes on with all that it was sent meanwhile.
  void Resume(size_t server) {
    servers_[server].is_off = false;
    ServeNext(servers_[server]);
  }
  // The map gives its places to others.
  void Replace(size_t server);

  Duration time_per_message{};
  Counts counts;

 private:
  class Stream;
  struct Socket;

  struct Server {
    std::deque<std::shared_ptr<Socket>> ready;
    bool is_busy = false;
    bool is_off = false;
  };

  void OnInput(const std::shared_ptr<Socket>& socket, std::string_view bytes);
  void ServeNext(Server& server);
  void Answer(Socket& socket, std::string& out);

  World& world_;
  std::vector<Server> servers_;
  ClusterMap map_;
  RespValue command_;
};

}  // namespace gimbal::sim
