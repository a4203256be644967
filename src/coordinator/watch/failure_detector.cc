#include "coordinator/watch/failure_detector.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

// A delay of half a timeout is a near miss. One that no grace would have covered is an outage, and
// teaches nothing.
constexpr Duration kHeldUpMin = kUnheard / 2;
constexpr Duration kHeldUpMax = kUnheard + kDisruptionGrace;
constexpr Duration kLongSilence = 2 * kUnheard;

// For how long each kind of evidence counts.
constexpr Duration kHeldUpCountsFor = 10min;
constexpr Duration kLongSilenceCountsFor = 2500ms;
constexpr Duration kBrokenLinkCountsFor = 10s;
constexpr Duration kQueueCountsFor = 1min;

bool AnyShardIsPrompt(const Reports::Server* server, Instant now) {
  return server != nullptr && std::ranges::any_of(server->shards, [&](const Reports::Shard& shard) {
           return shard.any && now - shard.heard_at < kLate;
         });
}

std::set<ServerId> AwaitedByRepairs(const ClusterMap& map) {
  std::set<ServerId> awaited;
  for (const Tablet& tablet : map.tablets()) {
    if (tablet.started || !tablet.IsUnderRepair()) continue;
    for (const NodeId member : AllInTheLog(tablet)) awaited.insert(member.server);
  }
  return awaited;
}

// Each server reports at its own moments, so those that are cut off together seem to fall silent up
// to an interval apart.
void CompareWithinZones(const ClusterMap& map, std::map<ServerId, ServerEvidence>& silent) {
  for (auto& [id, server] : silent) {
    const std::string& zone = map.FindServer(id)->zone;
    for (const auto& [other_id, other] : silent) {
      const Duration behind = other.unheard - server.unheard;
      if (behind > server.behind_its_zone && behind <= kReportInterval && other.accused &&
          !zone.empty() && map.FindServer(other_id)->zone == zone) {
        server.behind_its_zone = behind;
      }
    }
  }
}

// For how long something has been so, if it is.
std::optional<Duration> Track(std::optional<Instant>& since, bool is_so, Instant now) {
  since = is_so ? std::optional(since.value_or(now)) : std::nullopt;
  return is_so ? std::optional(now - *since) : std::nullopt;
}

}  // namespace

void FailureDetector::Take(NodeId from, const Report& report) {
  const Instant now = clock_.Now();
  const Duration held_up = reports_.Find(from.server)->shards[from.shard].held_up;
  if (held_up >= kHeldUpMin) report_held_up_at_ = now;
  NoteHeldUp(from.server, held_up);
  if (report.map_version > 0) NoteStall(report.interval);

  std::map<ServerId, Complaint> renewed;
  for (const ServerId accused : report.silent) renewed[accused] = {now, now};
  if (const auto old = complaints_.extract(from)) {
    for (const auto& [accused, complaint] : old.mapped()) {
      if (const auto found = renewed.find(accused); found != renewed.end()) {
        found->second = {complaint.first_at, now, complaint.mutual};
      } else if (complaint.mutual && reports_.Hears(accused)) {
        NoteHeldUp(from.server, kSuspicion + now - complaint.first_at);
      }
    }
  }
  if (!renewed.empty()) complaints_[from] = std::move(renewed);
}

void FailureDetector::NoteHeldUp(ServerId server, Duration held_up) {
  // A lost zone that comes back after it was declared down says nothing of congestion.
  if (held_up >= kLongSilence && silent_servers_.contains(server)) {
    long_silence_at_[server] = clock_.Now();
  }
  if (held_up < kHeldUpMin || held_up > kHeldUpMax) return;
  Mark("coordinator.doubts_the_network");
  held_up_at_ = clock_.Now();
  // The event is repeated only for a delay that is clearly longer.
  if (held_up < held_up_longest_ + kReportInterval) return;
  held_up_longest_ = held_up;
  events_.Add("network",
              "the network was silent for {} ms, so silence is now given {} ms longer to end",
              held_up / 1ms, std::max(network_.grace_min, kUnsteadyGrace) / 1ms);
}

// Each failover for a stall spends epochs, and gains the writes little.
void FailureDetector::NoteStall(Duration between_reports) {
  if (between_reports < kUnheard || between_reports >= kUnheard + kUnsteadyGrace) return;
  const Instant now = clock_.Now();
  // The shards of a machine wake together.
  if (stalled_at_ > now - kUnheard) return;
  if (std::exchange(stalled_at_, now) <= now - kHeldUpCountsFor) return;
  Mark("coordinator.expects_stalls");
  if (std::exchange(stalled_again_at_, now) > now - kHeldUpCountsFor) return;
  events_.Add("network", "servers keep stalling, so silence is now given {} ms longer to end",
              std::max(network_.grace_min, kUnsteadyGrace) / 1ms);
}

void FailureDetector::Review(const ClusterMap& map) {
  paces_.Review();
  network_.lacks_capacity = paces_.lacks_capacity();
  MatchComplaints();
  AccuseThoseApart(map);
  SilentServers servers = FindSilentServers(map);
  SilentLinks links = FindSilentLinks();
  ReviewNetwork(map, servers, links);
  ReviewServers(std::move(servers));
  ReviewLinks(map, std::move(links));
  addresses_.Review(map);
}

void FailureDetector::MatchComplaints() {
  std::erase_if(complaints_, [&](const auto& entry) {
    return clock_.Now() - entry.second.begin()->second.last_at >= kUnheard;
  });
  accused_.clear();
  std::set<Link> made;
  for (const auto& [accuser, complaints] : complaints_) {
    for (const auto& [accused, complaint] : complaints) {
      accused_.insert(accused);
      if (accused != accuser.server) made.emplace(accuser.server, accused);
    }
  }
  for (auto& [accuser, complaints] : complaints_) {
    for (auto& [accused, complaint] : complaints) {
      complaint.mutual |= made.contains({accused, accuser.server});
    }
  }
}

// If either end of a broken link were heard, it would accuse the other. Of two that are not, it is
// enough that one goes: the one with more broken links, or else always the same one.
void FailureDetector::AccuseThoseApart(const ClusterMap& map) {
  std::set<Link> apart;
  const auto is_unheard = [&](ServerId id) { return map.IsLive(id) && !reports_.Hears(id); };
  for (const auto& [id, server] : reports_.servers()) {
    for (const Reports::Shard& shard : server.shards) {
      for (const auto& [one, other] : shard.report.apart) {
        if (reports_.Hears(id) && is_unheard(one) && is_unheard(other)) apart.emplace(one, other);
      }
    }
  }
  std::map<ServerId, size_t> broken_links;
  for (const auto& [one, other] : apart) {
    ++broken_links[one];
    ++broken_links[other];
  }
  for (const auto& [one, other] : apart) {
    if (IsAccused(one) || IsAccused(other)) continue;
    Mark("coordinator.heard_of_servers_apart");
    accused_.insert(broken_links[one] > broken_links[other] ? one : other);
  }
}

FailureDetector::SilentServers FailureDetector::FindSilentServers(const ClusterMap& map) const {
  SilentServers silent;
  const bool reports_queue = report_held_up_at_ > clock_.Now() - kQueueCountsFor;
  for (const auto& [id, server] : map.servers()) {
    const Duration unheard = reports_.Unheard(id);
    if (server.state == ServerState::kDown || unheard < kLate) continue;
    silent[id] = {.unheard = unheard,
                  .accused = IsAccused(id),
                  .has_witness = false,
                  .holds_nothing = !map.tablets().empty(),
                  .hung_up = reports_.HasHungUp(id),
                  .partly_heard = AnyShardIsPrompt(reports_.Find(id), clock_.Now()),
                  .is_only_full = reports_queue && IsFull(id) && !IsMute(id)};
  }
  if (silent.empty()) return silent;
  if (getenv("JOIN")) CompareWithinZones(map, silent);
  const auto is_heard = [&](NodeId node) { return reports_.Hears(node.server); };
  for (const Tablet& tablet : map.tablets()) {
    for (const NodeId member : AllInTheLog(tablet)) {
      const auto found = silent.find(member.server);
      if (found == silent.end() || found->second.has_witness) continue;
      found->second.has_witness = std::ranges::any_of(AllInTheLog(tablet), is_heard);
      found->second.holds_nothing = false;
    }
    for (const NodeId donor : tablet.donors) {
      const auto found = silent.find(donor.server);
      if (found != silent.end()) found->second.holds_nothing = false;
    }
  }
  return silent;
}

FailureDetector::SilentLinks FailureDetector::FindSilentLinks() const {
  SilentLinks silent;
  for (const auto& [shard, complaints] : complaints_) {
    const ServerId accuser = shard.server;
    for (const auto& [accused, complaint] : complaints) {
      if (accuser == accused || !reports_.Hears(accuser) || !reports_.Hears(accused)) continue;
      const Instant from = std::max({complaint.first_at, reports_.Find(accuser)->steady_since,
                                     reports_.Find(accused)->steady_since});
      const Instant until = std::min(complaint.last_at, reports_.HeardAt(accused));
      if (until <= from) continue;
      const Link link = std::minmax(accuser, accused);
      LinkEvidence evidence{until - from, from - complaint.first_at};
      if ((IsFull(accuser) || IsFull(accused)) && !IsMute(accuser) && !IsMute(accused) &&
          !broken_.contains(link)) {
        evidence.silent = std::min(evidence.silent, paces_.Unanswered(link));
        evidence.is_only_full = true;
      }
      silent.emplace(link, evidence);
    }
  }
  return silent;
}

// One faulty server explains any number of its own links, but not two with no end in common.
size_t FailureDetector::CountFaults(const SilentServers& servers, const SilentLinks& links) const {
  std::set<ServerId> ends;
  for (const auto& [link, evidence] : links) {
    if (broken_.contains(link) || evidence.is_only_full) continue;
    if (!ends.contains(link.first) && !ends.contains(link.second)) {
      ends.insert({link.first, link.second});
    }
  }
  return ends.size() / 2 + std::ranges::count_if(servers, [](const auto& entry) {
           const ServerEvidence& server = entry.second;
           return server.accused && server.unheard >= kUnheard && !server.hung_up &&
                  !server.is_only_full;
         });
}

// Servers that have been declared down count too, or congestion could take them one by one.
size_t FailureDetector::CountLongSilences() {
  const Instant now = clock_.Now();
  for (const auto& [id, server] : reports_.servers()) {
    const Instant began_at = reports_.HeardAt(id) + kLongSilence;
    if (began_at <= now && now - began_at < kLongSilenceCountsFor && !reports_.HasHungUp(id)) {
      long_silence_at_[id] = began_at;
    }
  }
  std::erase_if(long_silence_at_,
                [&](const auto& entry) { return now - entry.second >= kLongSilenceCountsFor; });
  return long_silence_at_.size();
}

// Servers that have just been declared down count here too. One that has long been unheard counts
// only if it has copies and no peer vouches for it.
bool FailureDetector::IsSilenceConfined(const ClusterMap& map, const SilentServers& servers,
                                        const SilentLinks& links) const {
  std::vector<const ServerInfo*> silent;
  std::vector<const ServerInfo*> heard;
  for (const auto& [id, server] : map.servers()) {
    if (reports_.Hears(id)) {
      heard.push_back(&server);
      continue;
    }
    const auto found = servers.find(id);
    const bool is_live = found != servers.end();
    if (reports_.HasHungUp(id) || (is_live && found->second.holds_nothing)) continue;
    const bool is_recent = reports_.Unheard(id) < kLongSilence + kLongSilenceCountsFor;
    if (is_recent || (is_live && (found->second.accused || !found->second.has_witness))) {
      silent.push_back(&server);
    }
  }
  std::vector<LinkEnds> unexplained;
  for (const auto& [link, evidence] : links) {
    const LinkEnds ends{map.FindServer(link.first), map.FindServer(link.second)};
    if (ends.first == nullptr || ends.second == nullptr) return false;
    if (!broken_.contains(link) && !evidence.is_only_full) unexplained.push_back(ends);
  }
  return AreConfined(unexplained, silent, heard);
}

void FailureDetector::ReviewNetwork(const ClusterMap& map, const SilentServers& servers,
                                    const SilentLinks& links) {
  const Instant now = clock_.Now();
  if (held_up_at_ && now - *held_up_at_ >= kHeldUpCountsFor) {
    held_up_at_.reset();
    held_up_longest_ = {};
    events_.Add("network", "the network has been steady for {} minutes", kHeldUpCountsFor / 1min);
  }
  const bool was_congested = network_.state == NetworkState::kCongested;
  NetworkEvidence evidence{.faults = CountFaults(servers, links),
                           .long_silences = CountLongSilences(),
                           .held_up_messages = held_up_at_ || network_.lacks_capacity ||
                                               stalled_again_at_ > now - kHeldUpCountsFor,
                           .confined = IsSilenceConfined(map, servers),
                           .was_congested = was_congested};
  for (const auto& [id, server] : map.servers()) {
    if (server.state == ServerState::kDown) continue;
    ++evidence.servers;
    if (reports_.Hears(id)) ++evidence.heard;
  }
  network_.servers = evidence.servers;
  // Nobody misses a server that holds nothing, and one that has ended says nothing of congestion.
  size_t ended = 0;
  for (const auto& [id, server] : servers) {
    if (!server.hung_up && server.unheard < kHeldUpMax) ++evidence.late;
    if (reports_.Hears(id)) continue;
    if (server.holds_nothing) {
      --evidence.servers;
    } else if (server.hung_up) {
      ++ended;
    }
  }
  network_.hears_most_for = Track(hears_most_since_, 2 * evidence.heard > evidence.servers, now);
  network_.confined_for = Track(confined_since_, evidence.confined, now);
  evidence.servers -= ended;

  network_.state = JudgeNetwork(evidence);
  if (was_congested == (network_.state == NetworkState::kCongested)) return;
  events_.Add("network", "{}",
              was_congested
                  ? "the network is no longer congested"
                  : "the network is congested, so servers that are silent in a crowd are not "
                    "replaced");
}

void FailureDetector::ReviewServers(SilentServers servers) {
  for (auto& [id, evidence] : servers) {
    const auto before = silent_servers_.find(id);
    evidence.in_disruption =
        (network_.state >= NetworkState::kDisrupted && !network_.confined_for) ||
        (before != silent_servers_.end() && before->second.in_disruption);
  }
  silent_servers_ = std::move(servers);
}

void FailureDetector::ReviewLinks(const ClusterMap& map, SilentLinks links) {
  const Instant now = clock_.Now();
  std::erase_if(broken_at_,
                [&](const auto& entry) { return now - entry.second > kBrokenLinkCountsFor; });
  const bool is_disrupted = network_.state == NetworkState::kCongested ||
                            (network_.state == NetworkState::kDisrupted &&
                             !IsSilenceConfined(map, silent_servers_, links));
  const std::set<Link> was_broken = std::exchange(broken_, {});
  const std::set<Link> was_in_disruption = std::exchange(links_in_disruption_, {});
  const std::set<ServerId> awaited = links.empty() ? std::set<ServerId>() : AwaitedByRepairs(map);
  for (auto& [link, evidence] : links) {
    evidence.in_disruption = is_disrupted || was_in_disruption.contains(link);
    evidence.was_broken = was_broken.contains(link);
    evidence.delays_a_repair = awaited.contains(link.first) || awaited.contains(link.second);
    if (evidence.in_disruption) links_in_disruption_.insert(link);
    if (!IsLinkBroken(evidence, network_)) continue;
    broken_.insert(link);
    broken_at_[link.first] = broken_at_[link.second] = now;
  }
}

Fitness FailureDetector::FitnessOf(ServerId id) const {
  const bool is_heard = reports_.Hears(id);
  Fitness fitness{.pace = paces_.Of(id),
                  .loses_packets = paces_.LosesPackets(id),
                  .is_reachable = !addresses_.IsUnreachable(id)};
  fitness.is_willing = is_heard && fitness.is_reachable;
  if (!is_heard || IsAccused(id)) {
    fitness.contact = is_heard && CountBroken(id) > 0 ? Contact::kCutOff : Contact::kSilent;
  } else if (broken_at_.contains(id) || reports_.LatelyGotNoData(id)) {
    fitness.contact = Contact::kShaky;
  }
  return fitness;
}

ServerVerdict FailureDetector::VerdictOn(ServerId id) const {
  const auto found = silent_servers_.find(id);
  return found == silent_servers_.end() ? ServerVerdict::kUp : JudgeServer(found->second, network_);
}

bool FailureDetector::AnyBroken(const Nodes& nodes) const {
  if (broken_.empty()) return false;
  for (size_t i = 0; i < nodes.size(); ++i) {
    for (size_t j = 0; j < i; ++j) {
      if (IsBroken(nodes[i].server, nodes[j].server)) return true;
    }
  }
  return false;
}

bool FailureDetector::Reaches(ServerId id, const Nodes& nodes) const {
  return std::ranges::none_of(nodes, [&](NodeId node) { return IsBroken(id, node.server); });
}

std::vector<ServerId> FailureDetector::CutOffFrom(ServerId id) const {
  std::vector<ServerId> ends;
  for (const auto& [one, other] : broken_) {
    if (one == id || other == id) ends.push_back(one == id ? other : one);
  }
  return ends;
}

size_t FailureDetector::CountBroken(ServerId id) const {
  return std::ranges::count_if(
      broken_, [&](const auto& link) { return link.first == id || link.second == id; });
}

}  // namespace gimbal::coordination
