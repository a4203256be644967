#pragma once

// What shards tell the coordinators. All that comes back is MapUpdate and MapChecked.

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/latency_counts.h"
#include "protocol/cluster_map.h"
#include "protocol/disk_status.h"
#include "protocol/log_messages.h"
#include "protocol/timing.h"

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

// The state of one replica, as reported by a member that is installed and unsealed.
struct ReplicaStatus {
  TabletRef tablet;
  // Set only by the owner. Every member is installed, and the inherited entries have committed.
  bool started = false;
  // Set only by the owner. The time from sending the seals until the epoch started.
  Duration handover{};
  // Set only by the owner. Half of the epoch's sequence numbers are used, so it needs a new epoch.
  bool worn = false;
  uint32_t slots_incomplete = 0;
  // How many of the incomplete slots no live donor can complete.
  uint32_t slots_lost = 0;
  FillCounts filled;
  OnDisk on_disk = OnDisk::kNo;
  GIMBAL_FIELDS(tablet, started, handover, worn, slots_incomplete, slots_lost, filled, on_disk)
};

// A copy that a shard is filling, or that it keeps as a donor or from its disk.
struct CopySize {
  TabletRef tablet;
  // How much of the tablet the shard has.
  uint64_t bytes_held = 0;
  // What a complete copy needs. 0 from a donor, and from a filler that has not yet been told.
  uint64_t bytes_whole = 0;
  // The fill cannot go on for lack of memory.
  bool lacks_memory = false;
  GIMBAL_FIELDS(tablet, bytes_held, bytes_whole, lacks_memory)
};

// Every shard sends this to every coordinator each kReportInterval, and at once when there is news:
// a peer fell silent, an epoch started, a copy became complete, or freeing ended. Each report has
// the shard's whole state, so any may be lost.
struct Report {
  // Rises with each report, so that one which arrives late can be ignored.
  uint64_t sequence = 0;
  ServerInfo server;
  uint64_t cluster = 0;
  MapVersion map_version = 0;
  // The servers that have not answered the shard's pings for kSuspicion. A shard pings the members
  // of its tablets and proposals. It goes on pinging a silent server until that answers or is down
  // in the map.
  std::vector<ServerId> silent;
  // Lists only the replicas that the map does not show as settled, and those that are worn.
  std::vector<ReplicaStatus> replicas;
  // The memory in use on the whole server.
  uint64_t memory_used = 0;
  // The records in all of this shard's copies, including those that it keeps as a donor.
  uint64_t records = 0;
  // Some memory that the map of `map_version` allows the shard to free is not yet back in its pool.
  bool freeing = false;
  DiskStatus disk;
  // The server has been told to stop, and asks to be taken out of its tablets first.
  bool leaving = false;
  // The time since the shard sent its last report. If reports arrive further apart than this, the
  // network has delayed them.
  Duration interval{};
  // A client has sent the shard a SCAN lately, and may be going through the whole cluster.
  bool scanned = false;
  // MemoryPool::Committed() of the whole server. It is 0 from a program of the previous format.
  uint64_t memory_committed = 0;
  std::vector<CopySize> copy_sizes;
  // The program's format, or 0 if that is below 3, and the map's record_format() that it wants.
  uint32_t format = 0;
  uint32_t record_format_wanted = 0;
  GIMBAL_FIELDS(sequence, server, cluster, map_version, silent, replicas, memory_used, records,
                freeing, disk, leaving, interval, scanned, memory_committed, copy_sizes, format,
                record_format_wanted)
  static constexpr size_t kFieldsAdded = 4;
};

struct SlotLoad {
  Slot slot = 0;
  uint32_t reads = 0;
  uint32_t writes = 0;
  uint32_t records = 0;
  uint64_t key_value_bytes = 0;
  uint64_t memory_bytes = 0;
  GIMBAL_FIELDS(slot, reads, writes, records, key_value_bytes, memory_bytes)

  bool Valid() const { return slot < kSlotCount; }
};

// The reads that one member has answered for a slot.
struct SlotReads {
  Slot slot = 0;
  bool as_owner = false;
  uint32_t reads = 0;
  // Those that came on a multiplexed connection, and so ran on any of the server's threads.
  uint32_t multiplexed = 0;
  GIMBAL_FIELDS(slot, as_owner, reads, multiplexed)

  bool Valid() const { return slot < kSlotCount && multiplexed <= reads; }
};

// A shard sends this to every coordinator, for some of its slots at a time, and covers them all in
// each kLoadInterval. Requests are counted over `period`. Sizes count only what has arrived, so
// they are too low while the owner is filling.
struct LoadReport {
  Duration period{};
  // Those that it owns.
  std::vector<SlotLoad> slots;
  // Those that have had multiplexed reads, or that it has served as a backup.
  std::vector<SlotReads> reads;
  GIMBAL_FIELDS(period, slots, reads)
  static constexpr size_t kFieldsAdded = 1;
};

// The requests that one member has run for one tablet.
struct TabletTraffic {
  SlotRange slots;
  uint32_t reads = 0;
  uint32_t writes = 0;
  // The requests of clients that keep their reads away from filling members.
  uint32_t skipping = 0;
  // The requests of other clients that looked a key up, and so would wait for a priority pull if
  // this member lacked it.
  uint32_t exposed = 0;
  // The requests that did wait for a priority pull.
  uint32_t misses = 0;
  GIMBAL_FIELDS(slots, reads, writes, skipping, exposed, misses)
};

// A key that many requests have named. The number of those is estimated from a sample.
struct HotKey {
  static constexpr size_t kBytesMax = 96;
  static constexpr size_t kPerReportMax = 5;

  Slot slot = 0;
  // A long key is cut short.
  std::string key;
  uint32_t requests = 0;
  GIMBAL_FIELDS(slot, key, requests)

  bool Valid() const { return slot < kSlotCount && key.size() <= kBytesMax; }
};

// The latencies of a shard's requests since its last such report. While it has work, a shard
// sends this to every coordinator a few times a second, or each kMoveReportInterval if some are for
// a tablet that is moving.
struct LatencyReport {
  LatencyCounts requests;
  Duration period{};
  // The share of its time that the shard spends on requests.
  double load = 0;
  // Two parts of `requests`: those that waited only for a commit, and those that were held.
  LatencyCounts replicated;
  LatencyCounts held;
  // The round trips of the shard's pings, which wait in the same queues as a priority pull.
  LatencyCounts round_trips;
  std::vector<TabletTraffic> tablets;
  // Error replies, of which redirects are counted apart.
  uint32_t errors = 0;
  uint32_t redirects = 0;
  // About one report a second has these, for the time since the last that did.
  std::vector<HotKey> hot_keys;
  GIMBAL_FIELDS(requests, period, load, replicated, held, round_trips, tablets, errors, redirects,
                hot_keys)
  static constexpr size_t kFieldsAdded = 9;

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

// Every shard sends this to every coordinator each kLinkReportInterval, with the counts since its
// last one.
struct LinkReport {
  struct Link {
    ServerId peer{};
    LinkCounts counts;
    GIMBAL_FIELDS(peer, counts)
  };

  // The shard had a CPU and still fell behind its input. Its round trips then show how busy it is,
  // and not how good its links are.
  bool overloaded = false;
  std::vector<Link> links;
  GIMBAL_FIELDS(overloaded, links)
};

// A shard that the coordinator has not reached sends this to a peer whose map is newer.
struct MapWanted {
  MapVersion have = 0;
  GIMBAL_FIELDS(have)
};

// A shard sends this to every coordinator when it must know whether its map is current before it
// answers a request.
struct MapCheck {
  Instant sent_at;
  GIMBAL_FIELDS(sent_at)
};

// The active coordinator's answer: `age` before it was sent, etcd held no later map than `version`.
struct MapChecked {
  Instant check_sent_at;
  MapVersion version = 0;
  Duration age{};
  GIMBAL_FIELDS(check_sent_at, version, age)
};

}  // namespace gimbal
