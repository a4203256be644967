#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "wire/report_messages.h"
#include "wire/timing.h"

namespace gimbal::coordination {

// A report is missing, and the next is due.
inline constexpr Duration kLate = 2 * kReportInterval;
// Two reports in a row are missing, and the third is due.
inline constexpr Duration kUnheard = 3 * kReportInterval;
// A server that never comes back is remembered, and listed as down, for this long.
inline constexpr Duration kReportsKeptFor = 1h;
// A shard whose pulls have brought nothing for this long is not just slow.
inline constexpr Duration kPullsInVainMax = 10s;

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
    // When it closed its connection, if it has not reported since.
    std::optional<Instant> hung_up_at;
  };

  struct Server {
    ServerInfo info;
    std::vector<Shard> shards;
    // No shard has gone unheard since.
    Instant steady_since;
    // When it first reported that it has stopped serving.
    std::optional<Instant> stopped_at;
    // When it was heard again after each of its last silences, the latest first.
    std::array<Instant, 2> back_at{Instant::min(), Instant::min()};
    // It is of a copy of this cluster. See decide/provenance.h.
    bool is_stray = false;
    // From the newest report of any shard.
    uint64_t memory_used = 0;
    uint64_t memory_committed = 0;
    uint64_t memory_overhead = 0;
    // From the shard whose map is newest.
    uint64_t cluster = 0;
    MapVersion map_version = 0;
    // By its witness. It then counts as unheard and as hung up.
    bool has_died = false;
    // When another process with its name first and last said that it was loading its disk.
    std::optional<Instant> reloading_since;
    Instant reloading_at;
    // When GetsNoData() last held of one of its shards.
    Instant got_no_data_at = Instant::min();
  };

  explicit Reports(const Clock& clock) : clock_(clock) {}

  // False if the report is overtaken or makes no sense.
  bool Take(NodeId from, const Report& report);
  void NoteHangUp(NodeId from);
  void NoteDeath(ServerId id);
  void NoteLoading(ServerId loader, std::string_view name);
  void ForgetTheLongGone();
  void SetStrays(std::set<ServerId> strays);

  const std::map<ServerId, Server>& servers() const { return servers_; }
  const Server* Find(ServerId id) const;
  const Report* Latest(NodeId shard) const;
  // Nothing unless the member has spoken of exactly this epoch.
  const ReplicaStatus* StatusOf(NodeId member, const Tablet& tablet) const;
  // It says that it cannot go on filling this epoch of the tablet.
  bool LacksMemory(NodeId member, const Tablet& tablet) const;
  // It says that its pulls go unanswered, as they do on a link that loses only large packets.
  bool GetsNoData(NodeId shard) const;
  // That stops showing once it has nothing to copy, so it is remembered for a while.
  bool LatelyGotNoData(ServerId id) const;

  // Of its most silent shard: one that is stuck counts against the server. For a server never
  // heard, this coordinator's start.
  Instant HeardAt(ServerId id) const;
  Duration Unheard(ServerId id) const { return clock_.Now() - HeardAt(id); }
  bool Hears(ServerId id) const;
  // Its process has ended: it closed its connections, which no network does, and has not come back.
  bool HasHungUp(ServerId id, Duration for_at_least = kLate) const;
  bool HasDied(ServerId id) const { return Find(id) != nullptr && Find(id)->has_died; }
  size_t CountHeard() const;
  // Without those that keep falling silent, if they are few: the fault is then theirs, and every
  // coordinator misses them in turn.
  size_t CountReliablyHeard() const;
  // For how long some shard or other has been saying that it is scanned, if one still does.
  std::optional<Duration> ScannedFor() const;
  // When any shard last had such a request, as far as is known; Instant::min() for never.
  Instant SweptAt(Sweep sweep) const { return swept_at_[sweep]; }
  // Another incarnation with that name is heard.
  bool HasHeardRival(const ServerInfo& server) const;

  // By name, the processes that have just said that they are loading their disks.
  std::map<std::string, ServerId> Loaders() const;

  // Nearly every decision looks up the servers that it concerns, so this measures their work.
  uint64_t look_ups() const { return look_ups_; }

 private:
  bool Hears(const Server& server) const;

  const Clock& clock_;
  std::map<ServerId, Server> servers_;
  // The same servers.
  std::set<std::pair<std::string, ServerId>> by_name_;
  std::map<std::string, std::pair<ServerId, Instant>> load_notices_;
  std::set<ServerId> strays_;
  mutable uint64_t look_ups_ = 0;
  BySweep<Instant> swept_at_{Instant::min(), Instant::min()};
  // The latest of the servers' own.
  Instant got_no_data_at_ = Instant::min();
  Instant scanned_since_;
  Instant scanned_until_ = Instant::min();
};

// It has the map of another cluster, or of a copy of this one.
inline bool IsForeign(const Reports::Server& server, const ClusterMap& map) {
  if (server.is_stray && map.FindServer(server.info.id) == nullptr) return true;
  return server.map_version > 0 && server.cluster != map.cluster() &&
         server.cluster != map.former_cluster();
}

}  // namespace gimbal::coordination
