#include "coordinator/watch/lossy_paths.h"

#include <algorithm>
#include <string_view>

namespace gimbal::coordination {
namespace {

double LossOf(const LinkCounts& counts) {
  return static_cast<double>(counts.segments_lost) / std::max<uint32_t>(counts.segments, 1);
}

}  // namespace

std::optional<LossyPaths::Path> LossyPaths::PathOf(ServerId a, ServerId b) const {
  const Reports::Server* one = reports_.Find(a);
  const Reports::Server* other = reports_.Find(b);
  if (one == nullptr || other == nullptr || one->info.host == other->info.host) return std::nullopt;
  return std::minmax(one->info.host, other->info.host);
}

void LossyPaths::EndPeriod(const LinkQuality::Counts& links,
                           const std::map<ServerId, Instant>& shaky) {
  const auto has_lost = [](const auto& link) { return link.second.segments_lost > 0; };
  if (paths_.empty() && std::ranges::none_of(links, has_lost)) return;
  std::map<Path, LinkCounts> heard;
  for (const auto& [link, counts] : links) {
    if (const std::optional<Path> path = PathOf(link.first, link.second)) heard[*path].Add(counts);
  }
  double least = 1;
  for (const auto& [path, counts] : heard) least = std::min(least, LossOf(counts));
  for (auto& [path, evidence] : paths_) ++evidence.heard_ago;
  for (const auto& [path, counts] : heard) {
    const bool is_heavy = IsHeavyLoss(LossOf(counts), least);
    if (!is_heavy && !paths_.contains(path)) continue;
    PathEvidence& evidence = paths_[path];
    evidence.lossy_periods = evidence.lossy_periods << 1 | (is_heavy ? 1 : 0);
    evidence.heard_ago = 0;
  }

  std::set<std::string_view> shaky_hosts;
  for (const auto& [id, broken_at] : shaky) {
    if (const Reports::Server* server = reports_.Find(id)) shaky_hosts.insert(server->info.host);
  }
  ends_.clear();
  for (auto& [path, evidence] : paths_) {
    evidence.is_shaky = shaky_hosts.contains(path.first) || shaky_hosts.contains(path.second);
    const bool is_lossy = IsPathLossy(evidence);
    if (std::exchange(evidence.was_lossy, is_lossy) != is_lossy) {
      events_.Add("network", "{} and {} {} so many packets that they count as cut apart",
                  path.first, path.second, is_lossy ? "lose" : "no longer lose");
    }
    if (is_lossy) {
      ends_[path.first].insert(path.second);
      ends_[path.second].insert(path.first);
    }
  }
  std::erase_if(paths_, [](const auto& entry) { return !IsWorthKeeping(entry.second); });
}

const std::set<std::string>* LossyPaths::HostsApartFrom(ServerId id) const {
  const Reports::Server* server = ends_.empty() ? nullptr : reports_.Find(id);
  const auto found = server == nullptr ? ends_.end() : ends_.find(server->info.host);
  return found == ends_.end() ? nullptr : &found->second;
}

bool LossyPaths::Joins(ServerId a, ServerId b) const {
  const std::set<std::string>* hosts = HostsApartFrom(a);
  const Reports::Server* other = hosts == nullptr ? nullptr : reports_.Find(b);
  return other != nullptr && hosts->contains(other->info.host);
}

std::vector<ServerId> LossyPaths::OtherEnds(ServerId id) const {
  std::vector<ServerId> ends;
  const std::set<std::string>* hosts = HostsApartFrom(id);
  if (hosts == nullptr) return ends;
  for (const auto& [other, server] : reports_.servers()) {
    if (hosts->contains(server.info.host)) ends.push_back(other);
  }
  return ends;
}

}  // namespace gimbal::coordination
