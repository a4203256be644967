#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/time.h"
#include "coordinator/event_log.h"
#include "coordinator/watch/addresses.h"
#include "coordinator/watch/paces.h"
#include "coordinator/watch/reports.h"
#include "coordinator/watch/verdict.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// Gathers the evidence about servers, links and the network, and keeps the verdicts on them.
//
// - It holds no timeout of its own: the rules are in verdict.h.
// - Its answers change only in Review(), so one round of decisions sees one set of verdicts.
// - Standbys run it too, with an empty map, so that they can act as they take over.
class FailureDetector {
 public:
  FailureDetector(const Clock& clock, const Reports& reports, EventLog& events, Duration grace_min)
      : clock_(clock), reports_(reports), events_(events), network_{.grace_min = grace_min} {}

  // Call it with each report that Reports has taken.
  void Take(NodeId from, const Report& report);
  void Take(NodeId from, const LinkReport& report) { paces_.Take(from.server, report); }
  void TakeDial(ServerId id, bool reached) { addresses_.TakeDial(id, reached); }
  void SetNewcomers(std::set<ServerId> recorded) { addresses_.SetNewcomers(std::move(recorded)); }
  void Review(const ClusterMap& map);

  NetworkState network() const { return network_.state; }
  ServerVerdict VerdictOn(ServerId id) const;
  // Planners ask Context::FitnessOf(), which also knows whether it is up.
  Fitness FitnessOf(ServerId id) const;
  // A shard has lately called it silent.
  bool IsAccused(ServerId id) const { return accused_.contains(id); }
  const Addresses& addresses() const { return addresses_; }
  const Paces& paces() const { return paces_; }

  bool IsBroken(ServerId a, ServerId b) const { return broken_.contains(std::minmax(a, b)); }
  bool AnyBroken(const Nodes& nodes) const;
  bool IsAnyBroken() const { return !broken_.empty(); }
  size_t CountBroken(ServerId id) const { return CutOffFrom(id).size(); }
  // The other ends of its broken links.
  std::vector<ServerId> CutOffFrom(ServerId id) const;
  // It has a broken link to none of them.
  bool Reaches(ServerId id, const Nodes& nodes) const;

 private:
  struct Complaint {
    Instant first_at;
    Instant last_at;
    // The accused has complained of the accuser too, which a server that was paused does not.
    bool mutual = false;
  };

  // A link has an entry for each shard that complains of it.
  using SilentLinks = std::multimap<Link, LinkEvidence>;
  using SilentServers = std::map<ServerId, ServerEvidence>;

  void NoteHeldUp(ServerId server, Duration held_up);
  void NoteStall(Duration between_reports);
  void MatchComplaints();
  bool IsFull(ServerId id) const { return paces_.Of(id) == Pace::kFull; }
  bool IsMute(ServerId id) const { return paces_.Unanswered(id) >= kMuteAfter; }
  void AccuseThoseApart(const ClusterMap& map);
  SilentServers FindSilentServers(const ClusterMap& map) const;
  SilentLinks FindSilentLinks() const;
  size_t CountFaults(const SilentServers& servers, const SilentLinks& links) const;
  size_t CountLongSilences();
  bool IsSilenceConfined(const ClusterMap& map, const SilentServers& servers,
                         const SilentLinks& links = {}) const;
  void ReviewNetwork(const ClusterMap& map, const SilentServers& servers, const SilentLinks& links);
  void ReviewServers(SilentServers servers);
  void ReviewLinks(const ClusterMap& map, SilentLinks links);

  const Clock& clock_;
  const Reports& reports_;
  EventLog& events_;

  std::map<NodeId, std::map<ServerId, Complaint>> complaints_;
  std::set<ServerId> accused_;
  // When the network last held up a running server's messages, and the longest that it has lately.
  std::optional<Instant> held_up_at_;
  Duration held_up_longest_{};
  Instant report_held_up_at_ = Instant::min();
  // When a server last stalled and went on, and when that last happened soon after another time.
  std::optional<Instant> stalled_at_;
  std::optional<Instant> stalled_again_at_;
  // When each server's latest long silence began or ended.
  std::map<ServerId, Instant> long_silence_at_;
  std::optional<Instant> hears_most_since_;
  std::optional<Instant> confined_since_;
  // Those that were silent at the last review.
  SilentServers silent_servers_;
  std::set<Link> links_in_disruption_;
  Addresses addresses_{reports_, events_};
  Paces paces_{clock_, reports_, events_};

  Network network_;
  std::set<Link> broken_;
  std::map<ServerId, Instant> broken_at_;
};

}  // namespace gimbal::coordination
