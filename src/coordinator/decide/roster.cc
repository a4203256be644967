#include "coordinator/decide/roster.h"

#include <algorithm>
#include <vector>

#include "base/marks.h"
#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

const std::string kDrainingNote = "draining";

// For a server that nobody speaks for or against, and for any while most are unheard.
constexpr Duration kLongUnheard = 1s;
// After a cut, connections come back one by one.
constexpr Duration kReconnectTime = 2s;
constexpr Duration kRegroupTime = 500ms;

// So many silent at once are a zone that is lost, or a network that is full.
constexpr size_t kCrowd = 10;
constexpr Duration kGraceOfACrowd = 3s;

// Servers take different times to load their disks, and replacing one means copying all its data.
constexpr Duration kRestartTime = 30s;

constexpr Duration kRemovalInterval = 500ms;

}  // namespace

Roster::Roster(const Context& context, const Notes& notes, const Patience& patience)
    : context_(context), patience_(patience) {
  if (const auto note = notes.find(kDrainingNote); note != notes.end()) {
    const auto ids = FromStored<std::vector<ServerId>>(note->second);
    if (ids) draining_.insert(ids->begin(), ids->end());
  }
}

void Roster::Review() {
  WeighTheSilence();
  FindTheMissing();
  AwaitTheStopped();
  EjectTheSilent();
  AdmitTheHeard();
  DrainTheLeaving();
  RemoveTheForgotten();
}

void Roster::SetDraining(ServerId id, bool draining) {
  if (draining) {
    draining_.insert(id);
  } else {
    draining_.erase(id);
  }
  context_.draft.PutNote(kDrainingNote, ToStored(draining_));
  if (!context_.map().IsLive(id) || context_.Server(id).state == ServerState::kStopping) return;
  ServerInfo server = context_.Server(id);
  server.state = draining ? ServerState::kDraining : ServerState::kUp;
  context_.draft.PutServer(server);
}

// Connections come back one by one, so the last keep the grace that their company earned them.
void Roster::WeighTheSilence() {
  std::set<ServerId> silent;
  size_t accused = 0;
  late_ = 0;
  for (const auto& [id, server] : context_.map().servers()) {
    const Duration unheard = context_.reports.Unheard(id);
    if (server.state == ServerState::kDown || unheard < kLate || context_.reports.HasHungUp(id)) {
      continue;
    }
    silent.insert(id);
    if (unheard < kUnheard + kLongGrace) ++late_;
    if (unheard >= kUnheard && context_.links.IsAccused(id)) ++accused;
  }
  silent_ = silent.size();
  std::erase_if(silent_in_company_, [&](ServerId id) { return !silent.contains(id); });
  if (accused >= kCopies || silent_ >= kCrowd) silent_in_company_ = std::move(silent);
}

// A peer that is heard, and does not complain, vouches for a server.
void Roster::FindTheMissing() {
  missing_.clear();
  size_t live = 0;
  size_t heard = 0;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    ++live;
    if (context_.reports.Hears(id)) ++heard;
    if (context_.reports.Unheard(id) >= kLongUnheard) missing_.insert(id);
  }
  if (2 * heard <= live) {
    hears_most_since_.reset();
  } else if (!hears_most_since_) {
    hears_most_since_ = context_.clock.Now();
  }

  std::erase_if(missing_,
                [&](ServerId id) { return context_.reports.Unheard(id) < SilenceMax(id); });
  if (missing_.empty()) return;
  const auto is_heard = [&](NodeId node) { return context_.reports.Hears(node.server); };
  for (const Tablet& tablet : context_.map().tablets()) {
    if (std::ranges::none_of(tablet.members, is_heard)) continue;
    for (const NodeId member : tablet.members) missing_.erase(member.server);
  }
}

void Roster::AwaitTheStopped() {
  awaits_stopped_ = std::ranges::any_of(context_.map().servers(), [](const auto& entry) {
    return entry.second.state == ServerState::kStopping;
  });
  if (!awaits_stopped_ || context_.Willing().empty()) {
    restarting_since_.reset();
  } else if (!restarting_since_) {
    restarting_since_ = context_.clock.Now();
  }
}

// More servers than crash together have more likely lost a switch, or their machine, for a moment.
// If it is most of them, the rest could not take their place anyway.
Duration Roster::Grace(ServerId id) const {
  if (silent_ >= kCrowd) {
    return patience_.Grace(hears_most_since_ ? kGraceOfACrowd : kGraceInCongestion);
  }
  const bool congested = context_.links.IsCongested();
  if (silent_in_company_.contains(id) || (congested && patience_.AreMany())) {
    return patience_.Grace(kLongGrace);
  }
  return patience_.Grace(late_ >= kCopies || congested ? kGraceInDoubt : 0ms);
}

Duration Roster::SilenceMax(ServerId id) const {
  const Duration grace = context_.reports.HasHungUp(id) ? Duration{} : Grace(id);
  return std::max(kUnheard + grace, hears_most_since_ ? Duration{} : kLongUnheard);
}

void Roster::EjectTheSilent() {
  const Instant now = context_.clock.Now();
  const bool in_touch = hears_most_since_ && now - *hears_most_since_ >= kReconnectTime;

  std::vector<std::pair<ServerId, std::string_view>> verdicts;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    const Duration unheard = context_.reports.Unheard(id);
    if (unheard < kUnheard) continue;
    if (server.state == ServerState::kStopping && !context_.reports.HasHeardRival(server)) {
      if (restarting_since_ && now - *restarting_since_ >= kRestartTime) {
        verdicts.emplace_back(id, "it has not been started again");
      }
    } else if (unheard >= SilenceMax(id) && context_.links.IsAccused(id)) {
      verdicts.emplace_back(id, "neither its peers nor the coordinator hear it");
    } else if (context_.reports.HasHeardRival(server)) {
      verdicts.emplace_back(id, "it has been restarted");
    } else if (in_touch && IsMissing(id)) {
      Mark("coordinator.ejected_without_witness");
      verdicts.emplace_back(id, "it has stopped reporting, and no peer vouches for it");
    }
  }
  for (const auto& [id, why] : verdicts) Eject(id, why);
}

void Roster::Eject(ServerId id, std::string_view why) {
  ServerInfo server = context_.Server(id);
  server.state = ServerState::kDown;
  context_.draft.PutServer(server);
  context_.events.Add("server", "{} is down: {}", server.name, why);

  // The operator weighed one loss. What this server takes with it is another.
  std::vector<Tablet> lapsed;
  for (const Tablet& tablet : context_.map().tablets()) {
    if (!tablet.accept_loss || !(NodeOn(tablet.members, id) || NodeOn(tablet.donors, id))) continue;
    lapsed.push_back(tablet);
    lapsed.back().accept_loss = false;
  }
  if (!lapsed.empty()) context_.draft.PutTablets(std::move(lapsed));
}

// Of two live processes with one name, the one that has it keeps it.
void Roster::AdmitTheHeard() {
  std::erase_if(refused_, [&](ServerId id) { return context_.reports.Find(id) == nullptr; });
  for (const auto& [id, server] : context_.reports.servers()) {
    if (context_.map().IsLive(id) || !context_.reports.Hears(id)) continue;
    if (IsForeign(server, context_.map())) {
      if (refused_.insert(id).second) {
        context_.events.Add("server", "{} is not admitted: it belongs to another cluster",
                            server.info.name);
      }
      continue;
    }
    const ServerInfo* holder = context_.FindByName(server.info.name);
    if (holder == nullptr || holder->state == ServerState::kDown) {
      Admit(server.info);
    } else if (context_.reports.HeardAt(holder->id) > server.steady_since + kUnheard &&
               refused_.insert(id).second) {
      Mark("coordinator.name_taken");
      context_.events.Add("server", "{}:{} is not admitted: {}:{} is running under the name {}",
                          server.info.host, server.info.port, holder->host, holder->port,
                          holder->name);
    }
  }
}

void Roster::Admit(const ServerInfo& server) {
  const bool returns = context_.map().FindServer(server.id) != nullptr;
  if (returns) {
    Mark("coordinator.server_returned");
    const size_t down = std::ranges::count_if(context_.map().servers(), [&](const auto& entry) {
      return entry.second.state == ServerState::kDown &&
             !context_.reports.HasHeardRival(entry.second);
    });
    if (down >= kCopies && 2 * down > context_.reports.CountHeard()) {
      regrouping_until_ = context_.clock.Now() + kRegroupTime;
    }
  }
  ServerInfo admitted = server;
  admitted.state = draining_.contains(server.id) ? ServerState::kDraining : ServerState::kUp;
  context_.draft.PutServer(admitted);
  context_.events.Add("server", "{} has {}", server.name, returns ? "returned" : "joined");
}

void Roster::DrainTheLeaving() {
  for (const auto& [id, server] : context_.reports.servers()) {
    if (draining_.contains(id) || !context_.IsLeaving(id)) continue;
    SetDraining(id, true);
    context_.events.Add("server", "{} is leaving: it has been told to stop", server.info.name);
  }
}

void Roster::RemoveTheForgotten() {
  if (context_.clock.Now() < next_removal_) return;
  next_removal_ = context_.clock.Now() + kRemovalInterval;

  std::set<ServerId> forgotten;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state != ServerState::kDown) continue;
    if (context_.FindByName(server.name)->id != id ||
        context_.reports.Unheard(id) > kReportsKeptFor) {
      forgotten.insert(id);
    }
  }
  if (forgotten.empty()) return;
  // Those in a history are members or donors too.
  for (const Tablet& tablet : context_.map().tablets()) {
    for (const NodeId node : tablet.members) forgotten.erase(node.server);
    for (const NodeId node : tablet.donors) forgotten.erase(node.server);
  }
  for (const ServerId id : forgotten) {
    context_.draft.RemoveServer(id);
    if (draining_.contains(id)) SetDraining(id, false);
  }
}

}  // namespace gimbal::coordination
