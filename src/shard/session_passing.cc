// Where a session's requests go: to a shard, or through its Passage.

#include <utility>

#include "shard/executor.h"
#include "shard/read_relay.h"
#include "shard/session.h"

namespace gimbal {
namespace {

// It holds two descriptors, and a session of the gateway's.
constexpr Duration kPassageIdleMax = 10s;
// Nodes sweep the slots that they have lost for an hour: see wire/coverage.h.
constexpr Duration kSweepsByAnOldMapFor = 30min;

}  // namespace

void Session::NoteGreeting() {
  client_.greets_in_one_go |= IsProbingItsLibrary() && !link_.Output().empty();
  if (client_.library_name.empty()) named_at_ = client_.requests + 1;
}

void Session::NoteForTheGuard(Call& call, Args args) {
  const Route& route = call.route;
  if (!has_named_a_key_) guard_.Review(client_);
  if (!guard_.Applies(client_)) return;
  guard_.NoteRequest(route, places_.last(), in_flight_.HasAWriteIn(*route.slot), received_at_);
  call.may_be_passed_on = Passage::MayCarry(route, args);
  call.may_be_relayed |=
      guard_.IsLoadingTheMap(received_at_) && ReadRelay::IsAReplicasRead(client_, route);
  call.has_successor = has_more_input_;
}

uint16_t Session::ShardOf(Slot slot) const {
  const uint16_t self = services_.self.shard;
  return client_.id == 0 ? self : services_.group.directory().ShardOf(slot, self);
}

// A replica's read may be answered here, though another server owns its slot.
bool Session::IsElsewhere(const Call& call) const {
  const Slot slot = *call.route.slot;
  return !services_.group.directory().IsOwner(slot) &&
         (call.route.writes || !call.backups_may_read) &&
         services_.executor.map().FindTablet(slot) != nullptr;
}

std::optional<uint16_t> Session::Destination(Call& call, const InputPlace& place) {
  const Slot slot = *call.route.slot;
  if (!call.may_be_passed_on || !(call.was_found_elsewhere || IsElsewhere(call))) {
    return ShardOf(slot);
  }
  // What follows a request must go its way, whether that was redirected or passed on.
  const bool is_wanted =
      !redirects_.Reaches(slot, place) &&
      (in_flight_.ShardOf(slot) == Passage::kShard ||
       guard_.ForbidsRedirect(call.route, call.has_successor, client_, services_.clock.Now()));
  if (is_wanted && !(passage_ && passage_->Serves(client_, call.protocol))) {
    if (passage_ && !passage_->IsIdle()) return std::nullopt;
    OpenPassage(call.protocol);
  }
  if (is_wanted && passage_ && passage_->Serves(client_, call.protocol)) return Passage::kShard;
  call.may_be_passed_on = false;
  return ShardOf(slot);
}

void Session::OpenPassage(Protocol protocol) {
  if (services_.has_stopped) return;
  if (!passage_) passage_ = std::make_unique<Passage>(services_.clock);
  services_.with_passages.insert(this);
  passage_->Open(link_.DialGateway(Passage::StateFor(client_, protocol), *passage_),
                 Passage::StateFor(client_, protocol));
}

void Session::PassOn(std::unique_ptr<Request> request) {
  if (request->IsStopped(services_.clock)) return Complete(*request);
  has_passed_a_write_ |= request->call.route.writes;
  if (!passing_since_) passing_since_ = services_.clock.Now();
  in_flight_.NoteSent(*request, Passage::kShard);
  ++services_.requests_in_flight;
  ++services_.meters.passed_on;
  passage_->Send(std::move(request));
}

bool Session::ClosePassageIfIdle(Instant now) {
  const bool is_over = services_.has_stopped || now >= passage_->last_used() + kPassageIdleMax;
  if (!is_over || !passage_->IsIdle()) return false;
  passage_.reset();
  passing_since_.reset();
  return true;
}

bool Session::IsRefusedForWhatWasPassedOn(const Command& command, Reply& reply) {
  const std::string_view name = NameOf(command);
  if (name == "waitaof") {
    // This server cannot tell when other servers' disks have a write that it has not logged.
    guard_.Waive();
    if (!std::exchange(has_passed_a_write_, false)) return false;
    reply.Error("UNCERTAIN some writes were passed on to another server: send them again");
    return true;
  }
  const bool is_sweep = name == "scan" || name == "flushall" || name == "flushdb";
  if (!passing_since_ || services_.group.directory().owners_seen() == owners_at_first_ ||
      !(name == "dbsize" || (is_sweep && received_at_ >= *passing_since_ + kSweepsByAnOldMapFor))) {
    return false;
  }
  reply.Error(
      "ERR this client's map lacks a new primary, so it would miss keys: reload the map, or ask a "
      "gateway");
  return true;
}

}  // namespace gimbal
