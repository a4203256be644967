#include "coordinator/watch/addresses.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

namespace gimbal::coordination {
namespace {

// The last reports of a process that has ended may arrive after the first of its successor.
constexpr Duration kImpostorAfter = 2s;

size_t CountWithTablets(const ClusterMap& map, std::set<ServerId> servers) {
  const size_t all = servers.size();
  for (const Tablet& tablet : map.tablets()) {
    if (servers.empty()) break;
    for (const NodeId member : AllInTheLog(tablet)) servers.erase(member.server);
  }
  return all - servers.size();
}

// Its address is then no worse than the other's, and the copies may need that machine.
bool SharesAHostThatServes(const ClusterMap& map, ServerId id) {
  const std::string& host = map.FindServer(id)->host;
  std::set<ServerId> neighbours;
  for (const auto& [other, server] : map.servers()) {
    if (other != id && server.host == host && map.IsLive(other)) neighbours.insert(other);
  }
  return CountWithTablets(map, std::move(neighbours)) > 0;
}

ClientAddress AddressToldToPeers(const Reports::Server* server) {
  return {server->info.host, server->info.port};
}
ClientAddress AddressToldToClients(const Reports::Server* server) {
  return server->info.AddressForClients();
}

}  // namespace

void Addresses::TakeDial(ServerId id, bool reached) {
  dialled_[id] = reached;
  if (reached) {
    failures_.erase(id);
  } else if (reports_.Hears(id)) {
    ++failures_[id];
  }
}

bool Addresses::KeepsFailing(ServerId id) const {
  const auto found = failures_.find(id);
  return found != failures_.end() && found->second > 1;
}

void Addresses::Review(const ClusterMap& map) {
  // A dial that got through is not repeated, and it may have come before the first report.
  const auto is_forgotten = [&](ServerId id) {
    return reports_.Find(id) == nullptr && !map.IsLive(id);
  };
  std::erase_if(dialled_, [&](const auto& entry) { return is_forgotten(entry.first); });
  // A silence may explain one failure, but does not mend an address that has kept failing.
  std::erase_if(failures_, [&](const auto& entry) {
    return KeepsFailing(entry.first) ? is_forgotten(entry.first) : !reports_.Hears(entry.first);
  });
  for (auto* ids : {&judged_, &impostors_}) std::erase_if(*ids, is_forgotten);
  // While it is listed, even as down, its host must not pass for a known one.
  std::erase_if(newcomers_,
                [&](ServerId id) { return is_forgotten(id) && map.FindServer(id) == nullptr; });
  NoteNewcomers(map);

  const std::set<ServerId> clashing = FindClashing(map);
  std::set<ServerId> failed = FindUndialled(map);
  failed.insert(clashing.begin(), clashing.end());
  for (auto* ids : {&reached_, &excused_}) ids->clear();
  for (const auto& [id, got_through] : dialled_) {
    judged_.insert(id);
    if (got_through) newcomers_.erase(id);
    if (got_through) reached_.insert(reached_.end(), id);
    if (KeepsFailing(id) && !failed.contains(id)) excused_.insert(id);
  }
  for (const ServerId id : failed) {
    if (IsUnreachable(id)) continue;
    const ServerInfo& server = reports_.Find(id)->info;
    const bool clashes = clashing.contains(id);
    const ClientAddress told =
        clashes ? server.AddressForClients() : ClientAddress{server.host, server.PeerPort(0)};
    events_.Add("server", "{} is given no tablets: {} {}:{}; check its --host{}", server.name,
                clashes ? "another server also announces" : "it cannot be reached at", told.host,
                told.port,
                clashes && server.announced != ClientAddress{} ? " and --announce flags" : "");
  }
  unreachable_ = std::move(failed);
}

// They are seen here before they are admitted, which may be in the round that gives them copies.
void Addresses::NoteNewcomers(const ClusterMap& map) {
  if (map.tablets().empty()) return;
  for (const auto& entry : reports_.servers()) {
    const ServerInfo& server = entry.second.info;
    if (map.FindServer(server.id) != nullptr || !reports_.Hears(server.id)) continue;
    const auto had_it = [&](const auto& known) {
      return known.second.host == server.host && !newcomers_.contains(known.first);
    };
    if (std::ranges::none_of(map.servers(), had_it)) newcomers_.insert(server.id);
  }
}

// Unless most dials get through, it is more likely that a firewall keeps the coordinator out.
std::set<ServerId> Addresses::FindUndialled(const ClusterMap& map) const {
  std::set<ServerId> failed;
  size_t reached = 0;
  const auto is_live = [&](const auto& entry) { return map.IsLive(entry.first); };
  for (const auto& [id, got_through] : dialled_) {
    if (!map.IsLive(id)) continue;
    if (got_through && map.FindServer(id)->state == ServerState::kUp) ++reached;
    if (!got_through && reports_.Hears(id)) failed.insert(id);
  }
  // A leaver needs three others. And if many of the servers that serve cannot be dialled, then a
  // firewall is in the way.
  const size_t serving = CountWithTablets(map, failed);
  // The third of only three has its copies whatever is said of it, but need not own them.
  const bool is_third = reached == kCopies - 1 && serving == 1 && KeepsFailing(*failed.begin()) &&
                        std::cmp_equal(std::ranges::count_if(map.servers(), is_live), kCopies);
  if (!is_third && (reached < kCopies || reached <= 2 * serving)) failed.clear();
  std::erase_if(failed, [&](ServerId id) { return SharesAHostThatServes(map, id); });
  return failed;
}

// Of two that announce one address, a dial reaches one and passes for both. The one that has
// tablets is believed, and if neither has any, neither is.
std::set<ServerId> Addresses::FindClashing(const ClusterMap& map) {
  std::set<ServerId> clashing;
  std::vector<const Reports::Server*> heard;
  for (const auto& [id, server] : reports_.servers()) {
    if (!reports_.Hears(id) || reports_.HasHungUp(id, 0ms) || IsForeign(server, map)) continue;
    if (impostors_.contains(id)) {
      clashing.insert(id);
    } else if (server.info.port != 0) {
      heard.push_back(&server);
    }
  }

  const auto judge = [&](const Reports::Server& one, const Reports::Server& other) {
    if (CountWithTablets(map, {one.info.id}) > 0) return;
    clashing.insert(one.info.id);
    if (CountWithTablets(map, {other.info.id}) > 0 &&
        reports_.HeardAt(other.info.id) > one.steady_since + kImpostorAfter) {
      impostors_.insert(one.info.id);
    }
  };
  for (const auto address_of : {AddressToldToPeers, AddressToldToClients}) {
    std::ranges::sort(heard, {}, address_of);
    for (size_t i = 1; i < heard.size(); ++i) {
      for (size_t j = i; j-- > 0 && address_of(heard[j]) == address_of(heard[i]);) {
        // The roster sees to those with one name.
        if (heard[i]->info.name == heard[j]->info.name) continue;
        judge(*heard[i], *heard[j]);
        judge(*heard[j], *heard[i]);
      }
    }
  }
  return clashing;
}

}  // namespace gimbal::coordination
