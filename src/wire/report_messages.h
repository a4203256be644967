#pragma once

// What shards tell the coordinators. All that comes back is MapUpdate, MapChecked, ScansGoOn,
// StopAnyway and SpanQuery.

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/latency_counts.h"
#include "wire/cluster_map.h"
#include "wire/disk_status.h"
#include "wire/log_messages.h"
#include "wire/timing.h"

namespace gimbal {

// What a member has pulled for a tablet in its current epoch.
struct FillCounts {
  uint64_t bytes = 0;  // Live key and value bytes of the slots that it completed.
  uint64_t records = 0;
  uint64_t priority_pulls = 0;
  uint64_t priority_keys = 0;
  GIMBAL_FIELDS(bytes, records, priority_pulls, priority_keys)

  void Add(const FillCounts& other) {
    bytes += other.bytes;
    records += other.records;
    priority_pulls += other.priority_pulls;
    priority_keys += other.priority_keys;
  }
};

// From a member that is installed and unsealed.
struct ReplicaStatus {
  TabletRef tablet;
  // From the owner: every member is installed, and the inherited entries have committed.
  bool started = false;
  // From the owner: from sending the seals until it started.
  Duration handover{};
  // From the owner: half of the epoch's sequence numbers are used, so it should be renewed.
  bool worn = false;
  uint32_t slots_incomplete = 0;
  // Of those, how many no live donor can complete.
  uint32_t slots_lost = 0;
  FillCounts filled;
  OnDisk on_disk = OnDisk::kNo;
  // From the owner: a client has asked for a next epoch that has this role, and is at least that.
  RegionRole wanted_role;
  Epoch wanted_epoch{};
  GIMBAL_FIELDS(tablet, started, handover, worn, slots_incomplete, slots_lost, filled, on_disk,
                wanted_role, wanted_epoch)
};

// A copy that a shard is filling, or that it keeps as a donor.
struct CopySize {
  TabletRef tablet;
  // How much of the tablet it has.
  uint64_t bytes_held = 0;
  // What a complete copy needs. 0 from a donor, and from a filler that has not yet been told.
  uint64_t bytes_whole = 0;
  // The fill cannot go on for lack of memory.
  bool lacks_memory = false;
  GIMBAL_FIELDS(tablet, bytes_held, bytes_whole, lacks_memory)
};

// Two servers that call each other silent, the lower id first.
struct ServersApart {
  ServerId one{};
  ServerId other{};
  GIMBAL_FIELDS(one, other)
};

// Every shard to every coordinator: each kReportInterval, and at once when there is news (a peer
// fell silent, an epoch started, a copy became complete, freeing ended). Each is the whole truth,
// so any may be lost; but long lists are not repeated in each.
struct Report {
  // Rises, so that an overtaken report can be told.
  uint64_t sequence = 0;
  ServerInfo server;
  uint64_t cluster = 0;
  MapVersion map_version = 0;
  // Servers that have not answered its pings for kSuspicion. It pings the members of its tablets
  // and proposals, and goes on pinging a silent server until that answers or the map has it down.
  std::vector<ServerId> silent;
  // Only those that the map does not show as settled, and worn ones.
  std::vector<ReplicaStatus> replicas;
  // Of the whole server.
  uint64_t memory_used = 0;
  // Of this shard: every copy held, donors' too.
  uint64_t records = 0;
  // As of `map_version`, memory that it may free has not all gone back to its pool yet.
  bool freeing = false;
  DiskStatus disk;
  // It has been told to stop, and asks to be taken out of its tablets first.
  bool leaving = false;
  // Since it sent the last one. If they arrive further apart, that is the network's doing.
  Duration interval{};
  // How many coordinators it has a connection to; 0 if that is not known.
  uint16_t coordinators_reached = 0;
  // Since a client last sent it a SCAN or a FLUSHALL, perhaps on its way through the whole cluster.
  BySweep<std::optional<Duration>> swept_ago;
  // Of the whole server: MemoryPool::Committed(), and the Overhead() in that.
  uint64_t memory_committed = 0;
  uint64_t memory_overhead = 0;
  std::vector<CopySize> copy_sizes;
  // It has been sealed for an epoch that its map does not have yet.
  bool ahead_of_its_map = false;
  // Unless this is 0, `replicas` and `copy_sizes` are left out, and those of that report stand.
  uint64_t lists_as_of = 0;
  // What its peers say in their pings, for the case that the coordinator hears neither of them.
  std::vector<ServersApart> apart;
  // ClusterClock::OwnError().
  WallMs clock_ahead = 0;
  // It is `leaving` only to be started again at once.
  bool restarting = false;
  // For how long its bulk pulls have brought nothing at all.
  Duration pulled_in_vain_for{};
  // It is `leaving`, and has ceased to serve and to answer its peers, for good.
  bool has_stopped = false;
  // In the last second it has sent some of a handover's log, or of what queues ahead of one.
  bool carries_a_handover = false;
  // If it is restarted, its next process will find its copies in memory.
  bool keeps_memory = false;
  GIMBAL_FIELDS(sequence, server, cluster, map_version, silent, replicas, memory_used, records,
                freeing, disk, leaving, interval, swept_ago, memory_committed, copy_sizes,
                ahead_of_its_map, lists_as_of, apart, clock_ahead, coordinators_reached, restarting,
                memory_overhead, pulled_in_vain_for, has_stopped, carries_a_handover, keeps_memory)
};

struct SlotLoad {
  Slot slot = 0;
  uint32_t reads = 0;
  uint32_t writes = 0;
  uint32_t records = 0;
  uint64_t key_value_bytes = 0;
  uint64_t memory_bytes = 0;
  // Those of `reads` that any copy could have answered. Since format 8.
  uint32_t free_reads = 0;
  GIMBAL_FIELDS(slot, reads, writes, records, key_value_bytes, memory_bytes, free_reads)

  bool Valid() const { return slot < kSlotCount; }
};

// One count for each slot from `first` on.
struct ReadCounts {
  Slot first = 0;
  std::vector<uint32_t> counts;
  GIMBAL_FIELDS(first, counts)

  bool Valid() const { return first + counts.size() <= kSlotCount; }
};

struct CommitPoint {
  SlotRange slots;
  Version commit{};
  // None of the slots was written after this and up to `commit`. 0 stands for `commit`.
  Version last_write{};
  GIMBAL_FIELDS(slots, commit, last_write)
};

// Owner to every coordinator, for some of its slots; it gets round them all each kLoadInterval.
// Requests are counted over `period`. Sizes are of what has arrived, and so fall short while the
// owner is filling.
struct LoadReport {
  Duration period{};
  std::vector<SlotLoad> slots;
  // From every member with a disk. No write that was acknowledged by `commits_at` is beyond these.
  // Of two for one slot, the first counts.
  std::vector<CommitPoint> commits;
  WallMs commits_at = 0;
  // From a member that is sealed, or has lost its owner. Nothing later has committed in that epoch.
  std::vector<CommitPoint> log_ends;
  // From every backup. Since format 8.
  std::vector<ReadCounts> reads_at_backup;
  GIMBAL_FIELDS(period, slots, commits, commits_at, log_ends, reads_at_backup)
};

// The requests that one member has run for one tablet.
struct TabletTraffic {
  SlotRange slots;
  uint32_t reads = 0;
  uint32_t writes = 0;
  // Those of clients that keep their reads away from filling members.
  uint32_t skipping = 0;
  // Those of other clients that looked a key up, and so would wait for a priority pull if this
  // member lacked it.
  uint32_t exposed = 0;
  // Those that did wait for one.
  uint32_t misses = 0;
  GIMBAL_FIELDS(slots, reads, writes, skipping, exposed, misses)
};

// An estimate of the requests that one member has run for one key.
struct KeyTraffic {
  static constexpr size_t kKeyBytesMax = 64;

  Slot slot = 0;
  std::string key;
  // Of the whole key, if it was longer and has been cut. Otherwise 0.
  uint64_t digest = 0;
  uint32_t reads = 0;
  uint32_t writes = 0;
  GIMBAL_FIELDS(slot, key, digest, reads, writes)

  bool Valid() const { return slot < kSlotCount && key.size() <= kKeyBytesMax; }
};

// A request that needed more than a slice of its shard's time, and so may have held others up.
struct CostlyRequest {
  static constexpr size_t kTextBytesMax = 128;

  // The command, and the start of its first key.
  std::string what;
  // Its address, and the start of its name.
  std::string client;
  Duration took{};
  GIMBAL_FIELDS(what, client, took)

  bool Valid() const { return what.size() <= kTextBytesMax && client.size() <= kTextBytesMax; }
};

// Shard to every coordinator while it has requests: those since the last report. It is sent a few
// times a second, and each kMoveReportInterval while some of them are for a tablet that is moving.
struct LatencyReport {
  LatencyCounts requests;
  Duration period{};
  // The share of its time that the shard spends on requests.
  double load = 0;
  // Two parts of `requests`: those that waited only for a commit, and those that were held.
  LatencyCounts replicated;
  LatencyCounts held;
  std::vector<TabletTraffic> tablets;
  std::vector<KeyTraffic> hot_keys;
  // These two are of the whole server, since any of its shards last reported. Since format 8.
  std::optional<CostlyRequest> costliest;
  // The requests and keys that its gateway has given up for lack of time.
  uint64_t given_up = 0;
  GIMBAL_FIELDS(requests, period, load, replicated, held, kRetired, tablets, hot_keys, costliest,
                given_up)

  bool Valid() const { return load >= 0 && load <= 1; }
};

// What has passed between two servers on the urgent lane.
struct LinkCounts {
  // The pings that were answered, and the sum of their round trips.
  uint32_t pings = 0;
  uint64_t ping_us = 0;
  // TCP's segments of data, and those that it had to send again.
  uint32_t segments = 0;
  uint32_t segments_lost = 0;
  uint64_t bytes = 0;
  GIMBAL_FIELDS(pings, ping_us, segments, segments_lost, bytes)

  void Add(const LinkCounts& other) {
    pings += other.pings;
    ping_us += other.ping_us;
    segments += other.segments;
    segments_lost += other.segments_lost;
    bytes += other.bytes;
  }
  bool Valid() const { return ping_us <= uint64_t{pings} * (kSuspicion / 1us); }
};
using LinkCountsByServer = std::map<ServerId, LinkCounts>;

// Every shard to every coordinator, each kLinkReportInterval: the counts since the last one.
struct LinkReport {
  struct Link {
    ServerId peer{};
    LinkCounts counts;
    GIMBAL_FIELDS(peer, counts)
  };

  // It had a CPU, and yet fell behind its input. Its round trips then show only how busy it is.
  bool overloaded = false;
  std::vector<Link> links;
  // By all the threads of its server, to clients and peers alike.
  uint64_t sent_per_second = 0;
  // It has held its clients back for lack of room on its link, which keeps its round trips short.
  bool link_is_full = false;
  // Of its machine's CPU time, what the host has lately taken. Only from a server's first shard.
  uint8_t percent_stolen = 0;
  GIMBAL_FIELDS(overloaded, links, sent_per_second, link_is_full, percent_stolen)
};

// To a peer whose map is newer, from a shard that the coordinator has not reached.
struct MapWanted {
  MapVersion have = 0;
  GIMBAL_FIELDS(have)
};

// To every coordinator, from a shard that must know whether its map is current before it answers,
// or must renew its membership lease. If they are silent it may ask other shards.
struct MapCheck {
  Instant sent_at;
  GIMBAL_FIELDS(sent_at)
};

// The answer of the active coordinator, or of a shard: `age` before it was sent, etcd held no later
// map than `version`.
struct MapChecked {
  Instant check_sent_at;
  MapVersion version = 0;
  Duration age{};
  // That map has the asker's server, and not as down.
  bool lists_asker = false;
  // From a coordinator: it has yet to reach the asker's server at its address. Since format 7.
  bool doubts_address = false;
  GIMBAL_FIELDS(check_sent_at, version, age, lists_asker, doubts_address)
};

// From a server's witness: every thread that could answer a client has died. A coordinator sends it
// back, to say that it has heard.
struct DeathNotice {
  ServerId server{};
  GIMBAL_FIELDS(server)
};

// A process with that name is loading its disk, and will join when it has. It is repeated
// meanwhile.
struct LoadNotice {
  std::string name;
  GIMBAL_FIELDS(name)
};

// From the active coordinator, after `gimbal shutdown --force`: the server may exit even if its
// disk cannot save its copies.
struct StopAnyway {
  ServerId server{};
  GIMBAL_FIELDS(server)
};

}  // namespace gimbal
