#pragma once

// What the members of a tablet say to each other: replication, promises and handover.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"
#include "store/record/record.h"
#include "wire/cluster_map.h"
#include "wire/timing.h"

namespace gimbal {

// Names one epoch of one tablet.
struct TabletRef {
  SlotRange slots;
  Epoch epoch{};
  GIMBAL_FIXED_FIELDS(slots, epoch)

  auto operator<=>(const TabletRef&) const = default;
};

// One write: records of one slot that take effect together, and carry the entry's version.
template <typename Bytes>
struct BasicEntry {
  Slot slot = 0;
  Version version{};
  Bytes records;
  GIMBAL_FIXED_FIELDS(slot, version, records)

  bool Valid() const { return slot < kSlotCount && IsValidRun(records); }
};
using Entry = BasicEntry<std::string>;
using EntryView = BasicEntry<std::string_view>;

// Of one entry's records. The largest request makes a little over half of this.
inline constexpr size_t kEntryBytesMax = size_t{16} << 20;
// An owner orders another entry only while less than this is pending. It is enough to keep a 1 GB/s
// link with a 2 ms round trip full, and little enough that a handover to a new member, which
// carries it all, stays short.
inline constexpr size_t kPendingBytesMax = size_t{2} << 20;
// The handover of a merged tablet carries the logs of all its parts.
inline constexpr size_t kTabletsPerMergeMax = 16;

// A server's memory for writes: its pool's Unreserved(), Allowance() and Leeway().
struct Room {
  uint64_t bytes = 0;
  uint64_t allowance = 0;
  uint64_t leeway = 0;
  // It is short of room only until a fill has freed its tombstones.
  bool is_expected = false;
  // MemoryPool::IsOverrun().
  bool is_overrun = false;
  GIMBAL_FIELDS(bytes, allowance, leeway, is_expected, is_overrun)
};

// Memory set aside for an owner's next entries. Only a claim with a higher id can be larger.
struct RoomClaim {
  uint64_t id = 0;
  uint64_t bytes = 0;
  GIMBAL_FIELDS(id, bytes)
};

// Owner to backup: the entries that follow `previous`, possibly none, and the commit point.
struct Append {
  TabletRef tablet;
  Version commit{};
  Version previous{};
  absl::InlinedVector<EntryView, 4> entries;
  RoomClaim claim;
  // The backup has not answered the claim yet.
  bool wants_ack = false;
  // Nobody is in a hurry for the commit, so this and its Ack may wait for their link's next tick.
  bool can_wait = false;
  // If set, the owner does not read past the entries after this, up to the last one here.
  Version guarded_after{};
  GIMBAL_FIELDS(tablet, commit, previous, entries, claim, wants_ack, can_wait, guarded_after)
};

// Backup to owner: it is installed, and has every entry up to `through`.
struct Ack {
  TabletRef tablet;
  Version through{};
  // So that the owner refuses writes that would not fit there.
  Room room;
  RoomClaim granted;
  // A read is waiting, so the commit point should not be left for the next Append to carry.
  bool wants_commit = false;
  // An Append did not follow on from `through`: send from there again. With no `through`, it is
  // not installed, and lacks entries that the Install left out.
  bool gap = false;
  // As every Append said that it answers.
  bool can_wait = false;
  // Clients have lately read from this backup.
  bool has_readers = false;
  // Replica::LacksThrough().
  Version lacks_through{};
  GIMBAL_FIELDS(tablet, through, room, granted, wants_commit, gap, can_wait, has_readers,
                lacks_through)
};

// A member to the others, when reads have waited too long for a commit.
struct CommitQuery {
  TabletRef tablet;
  uint64_t id = 0;
  // The sender has the entries up to `last`, and knows that all have those up to `everywhere`.
  Version last{};
  Version everywhere{};
  GIMBAL_FIELDS(tablet, id, last, everywhere)
};

// Every member has the entries up to `everywhere`, and none had applied a later one when the query
// was sent.
struct CommitReply {
  TabletRef tablet;
  uint64_t id = 0;
  Version everywhere{};
  GIMBAL_FIELDS(tablet, id, everywhere)
};

// Backup to owner: a read has met this key, which has expired by the backup's wall clock. If it has
// by the owner's too, the owner logs its deletion.
struct ExpiryWanted {
  Slot slot = 0;
  std::string_view key;
  Instant sent_at;
  GIMBAL_FIELDS(slot, key, sent_at)

  bool Valid() const { return slot < kSlotCount; }
};

// The answer if the key still lives by the owner's wall clock.
struct ExpiryRefused {
  ExpiryWanted wanted;
  WallMs owners_time = 0;
  GIMBAL_FIELDS(wanted, owners_time)
};

// Tests a link, and asks for a promise for each of the tablets.
struct Ping {
  Instant sent_at;
  MapVersion map_version = 0;
  std::vector<TabletRef> tablets;
  // As in the sender's reports.
  std::vector<ServerId> silent;
  // For how long the promises are to be fresh.
  Duration term = kPromise;
  // It rises while anyone reads the change feed, and is 0 once the sender has stopped keeping
  // writes for it. So a server that no reader has asked yet keeps them too.
  uint64_t feed_demand = 0;
  GIMBAL_FIELDS(sent_at, map_version, tablets, silent, term, feed_demand)

  bool Valid() const { return term > Duration{} && term <= kPromise; }
};

struct Pong {
  Instant ping_sent_at;
  MapVersion map_version = 0;
  Room room;
  std::vector<TabletRef> promised;
  // The sender's own wall clock.
  WallMs wall = 0;
  // As in the ping.
  Duration term = kPromise;
  // The sender's own.
  uint64_t feed_demand = 0;
  GIMBAL_FIELDS(ping_sent_at, map_version, room, promised, wall, term, feed_demand)

  bool Valid() const { return term > Duration{} && term <= kPromise; }
};

// The two ends of a seal and its answer, if another member passes them on. A program of format 6
// does not: it answers such a seal as if it had no detour.
struct Detour {
  NodeId owner;
  NodeId member;
  GIMBAL_FIELDS(owner, member)
};

// A member has its log's entries from its commit point `after`, up to `through`.
struct HeldEntries {
  SlotRange slots;
  Version after{};
  Version through{};
  GIMBAL_FIELDS(slots, after, through)
};
// In the order of their slots. Whoever tells none, as format 7 does, is sent whole logs.
using Holdings = std::vector<HeldEntries>;

// Entries that the receiver has already; see wire/abridged_log.h.
struct Omission {
  Version after{};
  Version through{};
  uint64_t digest = 0;
  GIMBAL_FIELDS(after, through, digest)

  bool Covers(Version version) const { return version > after && version <= through; }
};

// Owner of a proposal to the earlier members: serve no epoch before this one in these slots.
struct Seal {
  TabletRef proposal;
  std::optional<Detour> detour;
  Holdings has;
  GIMBAL_FIELDS(proposal, detour, has)
};

// A time for which a former member may still be answering reads.
struct OpenPromise {
  NodeId holder;
  Duration remaining{};
  // For so much of that, at its end, the promise is overdue.
  Duration overdue{};
  GIMBAL_FIELDS(holder, remaining, overdue)

  bool Valid() const { return remaining >= Duration{} && overdue >= Duration{}; }
  Duration FreshFor() const { return std::max(remaining - overdue, Duration{}); }
};

// A member's log, for slots that have the same story.
struct LogTail {
  SlotRange slots;
  // The epoch in which the member was last installed; 0 if it never was.
  Epoch installed{};
  Version commit{};
  // In order within each slot.
  std::vector<Entry> pending;
  // Promises that it gave in that epoch, and those that the epoch was itself still waiting out.
  std::vector<OpenPromise> promises;
  std::optional<Omission> omitted;
  GIMBAL_FIELDS(slots, installed, commit, pending, promises, omitted)

  bool Valid() const {
    return std::ranges::all_of(pending, [&](const Entry& e) { return slots.Contains(e.slot); });
  }
};

// Whether the tails are in order, and have each of the slots once.
inline bool Cover(const std::vector<LogTail>& tails, SlotRange slots) {
  size_t next = slots.first;
  for (const LogTail& tail : tails) {
    if (tail.slots.first != next) return false;
    next += tail.slots.Size();
  }
  return next == size_t{slots.last} + 1;
}

// For each slot of a tablet, a version after which it had no write up to its log's commit point.
// A copy that ends anywhere from there on lacks nothing, so a new copy begins there. It is
// empty if nothing is known, and without disks.
using LastWrites = std::vector<Version>;
inline constexpr Version kUnknownWrite{~uint64_t{0}};

inline bool Fit(const LastWrites& last_writes, SlotRange slots) {
  return last_writes.empty() || last_writes.size() == slots.Size();
}

struct Sealed {
  TabletRef proposal;
  std::vector<LogTail> tails;
  LastWrites last_writes;
  std::optional<Detour> detour;
  Holdings has;
  GIMBAL_FIELDS(proposal, tails, last_writes, detour, has)

  bool Valid() const { return Cover(tails, proposal.slots) && Fit(last_writes, proposal.slots); }
};

// Owner of a proposal to its backups: the chosen log. Answered by an Ack.
struct Install {
  TabletRef tablet;
  Nodes members;
  std::vector<LogTail> tails;
  // For the members that start an empty copy.
  LastWrites last_writes;
  // The tablet's, since a member's map may be behind.
  Voids voids;
  // The log has every write that was acknowledged before then.
  WallMs sealed_at = 0;
  RegionRole role;
  GIMBAL_FIELDS(tablet, members, tails, last_writes, voids, sealed_at, role)

  bool Valid() const {
    return members.size() >= kCopies && Cover(tails, tablet.slots) &&
           Fit(last_writes, tablet.slots) && AreWithin(voids, tablet.slots, tablet.epoch);
  }
};

// New owner to earlier members, once its epoch has started: the fate of entries that they hold
// replies for. Those listed committed, as did those of `commit`'s epoch up to `commit`.
struct Outcome {
  TabletRef tablet;
  Version commit{};
  std::vector<Version> inherited;
  GIMBAL_FIELDS(tablet, commit, inherited)
};

}  // namespace gimbal
