#include "shard/departure.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"

namespace gimbal {
namespace {

// Long enough for a standby coordinator to take over.
constexpr Duration kFirstAnswerTimeout = 2s;
// Once a handover has begun, it is worth waiting for etcd to recover too. This still leaves time to
// close the disk within the 30 s that Kubernetes allows.
constexpr Duration kAnswerTimeout = 15s;
// A redirection costs a client less than a broken connection. Libraries close their connections to
// a node that has left their map, so the server stays while any is open, for up to this long after
// it last had a slot to serve.
constexpr Duration kRedirectingMax = 5s;
// For the clients that are about to connect.
constexpr Duration kLinger = 300ms;
// A server that resumes at once keeps its sockets. It stays only while clients are still learning
// that their slots have gone, since those that come later have to wait for the next process.
constexpr Duration kQuiet = 100ms;
// A review looks at every tablet, and a departure can last for minutes.
constexpr Duration kReviewInterval = 20ms;

}  // namespace

void Departure::OnCoordinatorHeard(Instant now) {
  answered_ = true;
  heard_at_ = now;
}

void Departure::Advance(Instant now, Clients clients) {
  if (std::exchange(redirections_, clients.redirections) != clients.redirections)
    redirected_at_ = now;
  if (MayExit() || (now < next_review_ && (!MayStop() || stage_ == Stage::kCannotSave))) return;
  next_review_ = now + kReviewInterval;
  stage_ =
      stage_ < Stage::kSaving ? FindServingStage(now, clients.connected > 0) : FindStoppedStage();
}

Departure::Stage Departure::FindStoppedStage() const {
  if (disk_ == nullptr || disk_->IsClosed()) return Stage::kMayExit;
  if (!disk_->HasGivenUp() && stage_ != Stage::kCannotSave) return Stage::kSaving;
  // An heir that never had a map has begun a new file, and is an heir no more unless it ends that.
  const bool is_heir = disk_->AwaitsMap() && !Planted("departure.heir_exits_unsaved");
  const bool stays =
      (IsNeeded() || is_heir) && !forced_ && !Planted("departure.exits_without_saving");
  return stays ? Stage::kCannotSave : Stage::kMayExit;
}

Departure::Stage Departure::FindServingStage(Instant now, bool has_clients) {
  if (!IsNeeded()) {
    if (now - needed_at_ < (Resumes() ? kQuiet : kLinger)) return Stage::kHandingOver;
    if (Resumes()) has_clients = now - redirected_at_ < kQuiet;
    const bool redirects = has_clients && now - member_at_ < kRedirectingMax &&
                           !Planted("departure.leaves_its_clients");
    return redirects ? Stage::kRedirecting : Stage::kHandedOver;
  }
  if (IsAMember()) member_at_ = now;
  needed_at_ = now;

  const bool saves =
      (disk_ != nullptr && disk_->IsWorking()) || Planted("departure.exits_without_a_disk");
  if (LacksServers()) return saves ? Stage::kSavesForLackOfServers : Stage::kLacksServers;
  if (HasNoHeir()) {
    if (IsHandingOver()) return Stage::kHandingOver;
    return saves ? Stage::kSavesForLackOfHeir : Stage::kLacksHeir;
  }
  if (now - heard_at_ >= (answered_ ? kAnswerTimeout : kFirstAnswerTimeout)) {
    return saves ? Stage::kSavesForLackOfCoordinator : Stage::kLacksCoordinator;
  }
  return Stage::kHandingOver;
}

bool Departure::Resumes() const {
  const ServerInfo* self = map_.FindServer(self_);
  return keeps_memory_ && self != nullptr && self->absence == PlannedAbsence::kRestart;
}

bool Departure::IsAMember() const {
  return std::ranges::any_of(map_.tablets(), [this](const Tablet& tablet) {
    return std::ranges::count(tablet.members, self_, &NodeId::server) > 0;
  });
}

bool Departure::IsNeeded() const {
  const auto is_donor = [&](const Tablet& tablet) {
    return std::ranges::count(tablet.donors, self_, &NodeId::server) > 0 && !IsExcusedFrom(tablet);
  };
  if (Planted("departure.exits_when_down") && !map_.IsLive(self_)) return false;
  if (IsAMember()) return true;
  if (Planted("departure.donor_exits_early")) return false;
  return std::ranges::any_of(map_.tablets(), is_donor) || HoldsACopy();
}

bool Departure::IsExcusedFrom(const Tablet& tablet) const {
  if (tablet.stand_ins.empty() || !tablet.started ||
      std::ranges::count(tablet.absentees, self_, &NodeId::server) == 0 ||
      map_.CountCompleteCopies(tablet) < kCopies - 1) {
    return false;
  }
  const ServerInfo* self = map_.FindServer(self_);
  const PlannedAbsence absence = self == nullptr ? PlannedAbsence::kNone : self->absence;
  // Once it has stopped, this is asked only because the disk has failed.
  const bool saves =
      (disk_ == nullptr ? keeps_memory_ : stage_ < Stage::kSaving && disk_->IsWorking()) ||
      Planted("departure.restarts_without_a_disk");
  return absence == PlannedAbsence::kMaintenance || (absence == PlannedAbsence::kRestart && saves);
}

// An owner can install this shard in an epoch that its map does not have yet. And a copy that it
// has inherited may be needed in its ancestor's name.
bool Departure::HoldsACopy() const {
  return std::ranges::any_of(kAllSlots.Each(), [this](Slot slot) {
    const Copy* copy = slots_[slot].copy.get();
    if (copy == nullptr) return false;
    if (copy->loaded && (disk_ != nullptr || Planted("departure.drops_kept_memory"))) return false;
    const Tablet* tablet = map_.FindTablet(slot);
    return tablet == nullptr ||
           copy->installed >= (IsExcusedFrom(*tablet) ? tablet->epoch : tablet->settled);
  });
}

// Only a map that has this server draining is known to be newer than the signal.
bool Departure::LacksServers() const {
  const ServerInfo* self = map_.FindServer(self_);
  if (self == nullptr || self->state != ServerState::kDraining) return false;
  const size_t staying = std::ranges::count_if(map_.servers(), [&](const auto& entry) {
    const auto& [id, server] = entry;
    return server.state == ServerState::kUp ||
           (server.state == ServerState::kDraining && server.drains_but_stays && id != self_);
  });
  return staying < kCopies;
}

bool Departure::HasNoHeir() const {
  const ServerInfo* self = map_.FindServer(self_);
  return self != nullptr && self->has_no_heir;
}

bool Departure::IsHandingOver() const {
  return std::ranges::any_of(map_.tablets(), [this](const Tablet& tablet) {
    return std::ranges::count(tablet.donors, self_, &NodeId::server) > 0 &&
           std::ranges::count(tablet.members, self_, &NodeId::server) == 0 &&
           !IsExcusedFrom(tablet);
  });
}

std::string_view Describe(Departure::Stage stage) {
  switch (stage) {
    case Departure::Stage::kHandingOver:
      return "it serves until other servers have complete copies of its tablets";
    case Departure::Stage::kLacksServers:
      return "it stays, because fewer than three other servers are up and no disk would keep its "
             "copies; a second signal stops it at once";
    case Departure::Stage::kLacksHeir:
      return "it stays, because no server on a third machine can take its copies and no disk would "
             "keep them; a second signal stops it at once, which counts as a crash";
    case Departure::Stage::kLacksCoordinator:
      return "it stays, because no coordinator answers and no disk would keep its copies; a second "
             "signal stops it at once";
    case Departure::Stage::kRedirecting:
      return "it redirects the clients that are still connected, for up to 5 s";
    case Departure::Stage::kHandedOver:
      return "its tablets are handed over";
    case Departure::Stage::kSavesForLackOfServers:
      return "too few other servers are up to take its tablets, so it saves them to its disk";
    case Departure::Stage::kSavesForLackOfHeir:
      return "no server on a third machine can take its copies, so it saves them to its disk; "
             "until "
             "it is back, that counts as one of the two crashes";
    case Departure::Stage::kSavesForLackOfCoordinator:
      return "no coordinator answers, so it saves its tablets to its disk";
    case Departure::Stage::kSaving:
      return "it has stopped serving";
    case Departure::Stage::kCannotSave:
      return "it stays, because its disk has not saved copies that are still needed; it exits when "
             "the disk works again or other servers have the tablets, or on a second signal";
    case Departure::Stage::kMayExit:
      return "no copy would be lost by exiting";
  }
  return "";
}

bool AnyTabletSharesAMachine(const ClusterMap& map) {
  const auto shares = [&](const Tablet& tablet) { return map.SharesAMachine(tablet); };
  return map.KnowsThreeMachines() && std::ranges::any_of(map.tablets(), shares);
}

bool IsFullyReplicated(const ClusterMap& map, ServerId self) {
  const auto is_live = [&](NodeId member) { return map.IsLive(member.server); };
  const auto is_another_that_stays = [&](NodeId donor) {
    return donor.server != self && is_live(donor) &&
           map.FindServer(donor.server)->state == ServerState::kUp;
  };
  // A slow server's copy and its stand-in's log make a complete copy. In a large cluster some
  // server is always slow.
  const auto only_stands_in = [&](const Tablet& tablet) {
    return !tablet.stand_ins.empty() && tablet.stand_ins.size() == tablet.filling.size() &&
           tablet.started && std::ranges::all_of(tablet.donors, is_another_that_stays);
  };
  const bool knows_three_machines = map.KnowsThreeMachines();
  return std::ranges::all_of(map.tablets(), [&](const Tablet& tablet) {
    return std::ranges::all_of(tablet.members, is_live) &&
           (tablet.IsSettled() || !map.IsRestoring(tablet) || only_stands_in(tablet)) &&
           (!knows_three_machines || map.IsOnThreeMachines(tablet));
  });
}

}  // namespace gimbal
