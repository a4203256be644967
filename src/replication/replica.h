#pragma once

#include <cstdint>
#include <vector>

#include "protocol/log_messages.h"
#include "protocol/report_messages.h"
#include "replication/context.h"
#include "replication/leases.h"
#include "replication/pending_log.h"
#include "replication/slots/prefetcher.h"
#include "replication/slots/slot_table.h"
#include "store/memory/reservation.h"

namespace gimbal {

class Backup;
class Owner;

// A shard's membership of one tablet in one epoch, from its install until its seal. This class has
// what owners and backups have in common: the pending log, the commit point and the leases.
//
// Invariants:
// - The shard is one of at least kCopies members. The replica is an Owner if the shard is the first
//   of them, and a Backup otherwise.
// - last() is of this epoch, and so is commit() once the epoch has started. commit() <= last().
// - Once the epoch has started, the log has exactly the entries after commit(), up to last().
//   Before that it also has the entries that were inherited from earlier epochs.
class Replica {
 public:
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;
  virtual ~Replica() = default;

  const TabletRef& ref() const { return ref_; }
  const Nodes& members() const { return members_; }
  bool IsOwner() const { return members_.front() == context_.self; }
  // Exactly one of these is not null.
  virtual Owner* AsOwner() { return nullptr; }
  virtual Backup* AsBackup() { return nullptr; }
  const PendingLog& log() const { return log_; }
  Leases& leases() { return leases_; }
  // Counted since the last latency report.
  TabletTraffic& traffic() { return traffic_; }

  // The commit point. It is 0 until the epoch starts, when all the inherited entries commit
  // together.
  Version commit() const { return commit_; }
  bool HasStarted() const { return commit_ != Version{}; }
  // The version of this epoch's newest entry, or the epoch's start if there is none.
  Version last() const { return last_; }

  // Gives the prefetcher the keys that Flush() is about to apply, or as many of them as fit.
  void Foresee(Prefetcher& prefetcher) { Foresee(CommitDue(), prefetcher); }
  // Applies what this turn has shown to be committed, and sends what it has gathered.
  virtual void Flush() = 0;
  // Repeats what may have been lost.
  virtual void Tick(Instant now) = 0;

  // Hands the log back to the slots' copies. The replica must then be destroyed.
  void Seal();

  // Applies the entries up to a commit point of this epoch.
  void CommitThrough(Version commit);

  virtual void CheckInvariants() const;

 protected:
  // Installs the chosen log in the slots, which must all be sealed.
  Replica(Context& context, SlotTable& slots, const Install& install);

  // The commit point that the messages so far allow.
  virtual Version CommitDue() const = 0;

  void Add(Entry entry);
  // Keeps memory set aside for the pending entries, and for as much of the claim as it can grant.
  void Reserve(const RoomClaim& claim);
  const RoomClaim& granted() const { return granted_; }

  Context& context_;

 private:
  friend class Replicas;

  void Adopt(const LogTail& tail);
  void Foresee(Version commit, Prefetcher& prefetcher);

  SlotTable& slots_;
  TabletRef ref_;
  Nodes members_;
  PendingLog log_;
  Leases leases_;
  TabletTraffic traffic_;
  Reservation reservation_;
  RoomClaim granted_;
  Version commit_{};
  Version last_;
  // How many entries at the front of the log have had their keys prefetched.
  size_t foreseen_ = 0;
  // The replica is in the list of those that Replicas flushes at the end of this turn.
  bool touched_ = false;
};

}  // namespace gimbal
