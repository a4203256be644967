#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/report_messages.h"
#include "protocol/timing.h"

namespace gimbal::coordination {

// A server that never comes back is remembered, and listed as down, for this long.
inline constexpr Duration kReportsKeptFor = 1h;

// The latest report of every shard. Standbys keep these too, so that they can act as they take
// over.
class Reports {
 public:
  struct Shard {
    Report report;
    Instant heard_at;
    // How much longer this report took to arrive than the one before it.
    Duration held_up{};
    bool any = false;
    // When the shard closed its connection, if it has not reported since.
    std::optional<Instant> hung_up_at;
  };

  struct Server {
    ServerInfo info;
    std::vector<Shard> shards;
    // Since this time, none of the server's shards has gone unheard.
    Instant steady_since;
    // The memory figures come from the newest report of any of the server's shards.
    uint64_t memory_used = 0;
    uint64_t memory_committed = 0;
    // These come from the shard whose map is newest.
    uint64_t cluster = 0;
    MapVersion map_version = 0;
    uint32_t format = 0;
  };

  explicit Reports(const Clock& clock) : clock_(clock) {}

  // Keeps the report. Returns false if a later one has already come, or if it makes no sense.
  bool Take(NodeId from, const Report& report);
  void NoteHangUp(NodeId from);
  void ForgetTheLongGone();

  const std::map<ServerId, Server>& servers() const { return servers_; }
  const Server* Find(ServerId id) const;
  const Report* Latest(NodeId shard) const;
  // Returns null unless the member has reported on exactly this epoch.
  const ReplicaStatus* StatusOf(NodeId member, const Tablet& tablet) const;
  // Whether the member says that it lacks the memory to go on filling this epoch of the tablet.
  bool LacksMemory(NodeId member, const Tablet& tablet) const;

  // Returns when the server's most silent shard was last heard, so that one stuck shard counts
  // against the server. For a server that was never heard, it returns this coordinator's start.
  Instant HeardAt(ServerId id) const;
  Duration Unheard(ServerId id) const { return clock_.Now() - HeardAt(id); }
  bool Hears(ServerId id) const;
  // Whether the server's process has ended: it closed its connections, which a network fault does
  // not do, and has not come back.
  bool HasHungUp(ServerId id, Duration for_at_least = kLate) const;
  size_t CountHeard() const;
  // Returns for how long shards have been reporting that a client scans them, if one still does.
  std::optional<Duration> ScannedFor() const;
  // The highest record format that any shard has wanted.
  uint32_t record_format_wanted() const { return record_format_wanted_; }
  // Every live server of the map has reported this format or a later one.
  bool AllHaveFormat(uint32_t format, const ClusterMap& map) const;
  // Whether another incarnation with the same name is heard.
  bool HasHeardRival(const ServerInfo& server) const;

 private:
  bool Hears(const Server& server) const;

  const Clock& clock_;
  std::map<ServerId, Server> servers_;
  uint32_t record_format_wanted_ = 0;
  Instant scanned_since_;
  Instant scanned_until_ = Instant::min();
};

// Whether the server has the map of another cluster.
inline bool IsForeign(const Reports::Server& server, const ClusterMap& map) {
  return server.map_version > 0 && server.cluster != map.cluster();
}

}  // namespace gimbal::coordination
