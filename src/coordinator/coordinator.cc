#include "coordinator/coordinator.h"

#include <optional>
#include <utility>

#include "coordinator/health/observations.h"
#include "coordinator/health/recent_requests.h"
#include "coordinator/metadata/election.h"
#include "coordinator/term.h"

namespace gimbal {
namespace {

using namespace coordination;

// News is acted on at once; but a round of decisions looks at every tablet, so in a large cluster
// the rounds are spaced to leave most of the core for reports.
constexpr Duration kRestPerTablet = 4us;

}  // namespace

class Coordinator::Parts {
 public:
  Parts(CoordinatorConfig config, const Clock& clock, Outbox& outbox, MetaStore& store)
      : config(std::move(config)),
        outbox(outbox),
        store(store),
        observations(clock, this->config.extra_timeout),
        election(this->config, observations.clock, store, observations.events),
        next_round(clock.Now()) {}

  const ClusterMap& map() const { return term ? term->ledger().map() : last_map; }

  // A standby cannot tell which servers belong to another cluster, so it listens to all.
  bool IsStray(ServerId id) const {
    const Reports::Server* server = observations.reports.Find(id);
    return server == nullptr || (term && IsForeign(*server, map()));
  }

  void OnReport(NodeId from, const Report& report) {
    if (!observations.reports.Take(from, report)) return;
    if (IsStray(from.server)) return;
    observations.detector.Take(from, report);
    if (!term || !term->metadata_rollback().empty()) return;

    if (report.map_version <= map().version()) {
      term->publisher().CatchUp(from, report.map_version);
    }
    // An empty update tells a server that is waiting to exit that its handover is being seen to.
    if (report.leaving && term->ledger().Confirmed()) {
      outbox.Send(from, MapUpdate{map().cluster(), report.map_version, report.map_version});
    }
    const bool news = !report.replicas.empty() || !report.silent.empty() || report.leaving ||
                      !map().IsLive(from.server) || report.map_version > map().version();
    if (news) Hurry();
  }

  void OnMapCheck(NodeId from, const MapCheck& check) {
    if (!term || !term->metadata_rollback().empty() || IsStray(from.server)) return;
    const Duration age = observations.real_clock.Now() - term->ledger().confirmed_at();
    outbox.Send(from, MapChecked{check.sent_at, map().version(), age});
  }

  void OnLatency(NodeId from, const LatencyReport& report) {
    observations.latency_history.Take(report.requests);
    observations.latencies.Take(from, report);
    recent_requests.Take(from.server, report);
  }

  void Hurry() {
    const Duration rest = kRestPerTablet * map().tablets().size();
    next_round = std::min(next_round, last_round + rest);
  }

  void Round() {
    observations.reports.ForgetTheLongGone();
    observations.latencies.ForgetTheOld();
    const ClusterMap none;
    observations.detector.Review(term ? term->draft_map() : none);
    heard = observations.reports.CountHeard();
    if (term) term->Decide();
    if (term) observations.latency_history.NoteActivity(map());
    last_round = observations.real_clock.Now();
    next_round = last_round + kCoordinatorTick;
  }

  void StepDown() {
    observations.events.Add("election", "{} steps down: {}", config.name,
                            term->ledger().why_ended());
    last_map = term->ledger().map();
    std::exchange(term, nullptr)->Abandon();
  }

  void StandBy() {
    const std::optional<Recorded> won = election.Advance(heard);
    if (!won) return;
    observations.events.Add("election", "{} is active in term {}", config.name, won->head.term);
    term = std::make_unique<Term>(config, observations, outbox, store, *won);
    Round();
  }

  const CoordinatorConfig config;
  Outbox& outbox;
  MetaStore& store;
  Observations observations;
  RecentRequests recent_requests{observations.real_clock};
  Election election;
  std::unique_ptr<Term> term;
  // The map of this coordinator's last term.
  ClusterMap last_map;
  size_t heard = 0;
  bool resigning = false;
  // This time is on the real clock.
  Instant next_round;
  Instant last_round = next_round;
};

Coordinator::Coordinator(CoordinatorConfig config, const Clock& clock, Outbox& outbox,
                         MetaStore& store)
    : parts_(std::make_unique<Parts>(std::move(config), clock, outbox, store)) {}

Coordinator::~Coordinator() = default;

void Coordinator::OnMessage(NodeId from, const Message& message) {
  parts_->observations.clock.Advance();
  if (const auto* report = std::get_if<Report>(&message)) {
    parts_->OnReport(from, *report);
  } else if (const auto* load = std::get_if<LoadReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->observations.load.Take(from, *load, map());
  } else if (const auto* latency = std::get_if<LatencyReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->OnLatency(from, *latency);
  } else if (const auto* links = std::get_if<LinkReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->observations.detector.Take(from, *links);
  } else if (const auto* check = std::get_if<MapCheck>(&message)) {
    parts_->OnMapCheck(from, *check);
  }
}

void Coordinator::OnHangUp(NodeId from) {
  parts_->observations.clock.Advance();
  parts_->observations.reports.NoteHangUp(from);
}

void Coordinator::EndTurn() {
  Parts& parts = *parts_;
  parts.observations.clock.Advance();
  if (parts.term && parts.term->ledger().ended()) parts.StepDown();
  if (parts.observations.real_clock.Now() >= parts.next_round) parts.Round();
  if (parts.resigning) {
    if (parts.term) parts.term->Resign();
    return;
  }
  if (!parts.term) parts.StandBy();
  if (parts.term) parts.term->Record(parts.heard);
}

Instant Coordinator::NextDeadline() const { return parts_->next_round; }

void Coordinator::Resign() { parts_->resigning = true; }

bool Coordinator::HasResigned() const { return parts_->resigning && !parts_->term; }

Leader Coordinator::leader() const {
  if (!parts_->term) return parts_->election.rival();
  if (!parts_->term->ledger().Confirmed()) return {};
  return {parts_->config.name, parts_->config.address, true};
}

absl::StatusOr<Admin*> Coordinator::admin() {
  parts_->observations.clock.Advance();
  const Leader known = leader();
  if (known.is_self) {
    const std::string& metadata_rollback = parts_->term->metadata_rollback();
    if (metadata_rollback.empty()) return parts_->term.get();
    if (parts_->term->rollback_is_certain())
      return absl::FailedPreconditionError(metadata_rollback);
    return absl::UnavailableError("the coordinator is checking that it is still the active one");
  }
  if (!known.name.empty()) {
    return absl::UnavailableError(
        fmt::format("the active coordinator is {} at {}", known.name, known.address));
  }
  const std::string& obstacle = parts_->election.obstacle();
  return absl::UnavailableError(obstacle.empty() ? "no coordinator is active yet" : obstacle);
}

const ClusterMap& Coordinator::map() const { return parts_->map(); }

RequestSummary Coordinator::SummarizeRequests() const {
  return parts_->recent_requests.Summarize(map());
}

std::vector<LatencySecond> Coordinator::RecentLatency() const {
  return parts_->observations.latency_history.Seconds();
}

std::vector<Event> Coordinator::EventsAfter(uint64_t sequence) const {
  return parts_->observations.events.After(sequence);
}

void Coordinator::CheckInvariants() const {
  if (parts_->term) parts_->term->CheckInvariants();
}

}  // namespace gimbal
