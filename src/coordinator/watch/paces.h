#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "coordinator/event_log.h"
#include "coordinator/watch/fitness.h"
#include "coordinator/watch/link_quality.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

// The part of the failure detector that tells a lack of capacity from a fault. Its verdicts change
// in Review(), once in each kSpeedPeriod, but a server that says that it is full is so at once.
// See journal/slowness-is-a-lack-of-capacity.md.
class Paces {
 public:
  Paces(const Clock& clock, const Reports& reports, EventLog& events)
      : clock_(clock), reports_(reports), events_(events) {}

  void Take(ServerId from, const LinkReport& report);
  void Review();

  Pace Of(ServerId id) const;
  // Its zone does, and no other.
  bool LosesPackets(ServerId id) const { return lossy_.contains(id); }
  bool IsAnyZoneLossy() const { return !lossy_.empty(); }
  // Links are full all over the cluster, and so every server counts as full.
  bool lacks_capacity() const { return lacks_capacity_; }
  // The servers that stay slow with more to do than the others, and the share of their work that
  // they must give up before they can be called limping.
  const std::map<ServerId, double>& excesses() const { return excesses_; }

  // Since that server last answered a ping, however late; and since that link carried anything.
  Duration Unanswered(ServerId id) const { return Unanswered({id, id}); }
  Duration Unanswered(Link link) const;

 private:
  struct History {
    LimpEvidence evidence;
    // When it last began or ceased to limp.
    Instant changed_at;
    uint32_t full_periods = 0;
    Pace pace = Pace::kBrisk;
  };

  void NoteFull(History& history);
  void ReviewCapacity();
  void ReviewZones(const std::map<ServerId, SpeedEvidence>& period);
  void NotePeriod(ServerId id, SpeedEvidence& latest);
  void ReviewLimp(ServerId id, const SpeedEvidence& latest, size_t suspects, size_t servers);

  const Clock& clock_;
  const Reports& reports_;
  EventLog& events_;

  LinkQuality link_quality_;
  absl::flat_hash_map<Link, Instant> answered_at_;
  Instant period_ends_at_;
  uint32_t strained_periods_ = 0;
  std::map<ServerId, History> histories_;
  std::map<std::string, LimpEvidence> zones_;
  ChangeBudget budget_;

  bool lacks_capacity_ = false;
  std::map<ServerId, double> excesses_;
  std::set<ServerId> lossy_;
};

}  // namespace gimbal::coordination
