#include "coordinator/coordinator.h"

#include <optional>
#include <utility>

#include "base/marks.h"
#include "coordinator/ledger/election.h"
#include "coordinator/term.h"
#include "coordinator/watch/amnesia.h"
#include "coordinator/watch/senses.h"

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
        senses(clock, this->config.grace),
        election(this->config, senses.clock, store, senses.events),
        next_round(clock.Now()) {}

  const ClusterMap& map() const { return term ? term->ledger().map() : last_map; }

  // A standby cannot tell, and listens to all.
  bool IsStray(ServerId id) const {
    const Reports::Server* server = senses.reports.Find(id);
    return server == nullptr || (term && IsForeign(*server, map()));
  }

  void OnReport(NodeId from, const Report& report) {
    if (!senses.reports.Take(from, report)) return;
    if (IsStray(from.server)) return;
    senses.detector.Take(from, report);
    if (!term || !term->amnesia().empty()) return;

    if (report.map_version <= map().version()) term->CatchUp(from, report.map_version);
    // An empty update tells a server that is waiting to exit that its handover is being seen to.
    // One of format 7 cannot read that it has no heir, but saves and exits for lack of an answer.
    const ServerInfo* server = map().FindServer(from.server);
    if (report.leaving && term->ledger().Confirmed() &&
        (server == nullptr || !server->has_no_heir)) {
      outbox.Send(from, MapUpdate{map().cluster(), report.map_version, report.map_version});
    }
    const bool news = !report.replicas.empty() || !report.silent.empty() || report.leaving ||
                      !map().IsLive(from.server) || !map().DescendsFrom(report.map_version);
    if (news) Hurry();
    const auto wants_an_epoch = [](const auto& one) { return one.wanted_epoch != Epoch{}; };
    if (std::ranges::any_of(report.replicas, wants_an_epoch)) term->HastenUpkeep();
  }

  void OnMapCheck(NodeId from, const MapCheck& check) {
    if (!term || !term->amnesia().empty() || IsStray(from.server)) return;
    const Duration age = senses.real_clock.Now() - term->ledger().confirmed_at();
    const bool doubts_address =
        config.dials_servers && !senses.detector.addresses().IsAccepted(from.server);
    outbox.Send(from, MapChecked{check.sent_at, map().version(), age, map().IsLive(from.server),
                                 doubts_address});
  }

  void OnLoad(NodeId from, const LoadReport& report) {
    senses.load.Take(from, report, map());
    if (term) term->commit_notes().Take(from, report);
  }

  void OnLatency(NodeId from, const LatencyReport& report) {
    senses.pulse.Take(report.requests);
    senses.latencies.Take(from, report);
  }

  void Hurry() {
    const Duration rest = kRestPerTablet * map().tablets().size();
    next_round = std::min(next_round, last_round + rest);
  }

  void Round() {
    senses.reports.ForgetTheLongGone();
    senses.latencies.ForgetTheOld();
    const ClusterMap none;
    senses.detector.Review(term ? term->draft_map() : none);
    heard = senses.reports.CountHeard();
    if (!term) heard_reliably = senses.reports.CountReliablyHeard();
    if (term) term->Decide();
    if (term) senses.pulse.NoteActivity(map());
    last_round = senses.real_clock.Now();
    next_round = last_round + kCoordinatorTick;
  }

  // The store has been emptied, or put back to an ancestor of `last_map`.
  bool IsBehindLastMap(MapVersion recorded) const {
    return recorded < last_map.version() && (recorded == 0 || last_map.DescendsFrom(recorded));
  }
  bool IsBehindLastMap(const ClusterMap& recorded) const {
    return IsBehindLastMap(recorded.version()) &&
           (recorded.version() == 0 || recorded.cluster() == last_map.cluster());
  }

  void StepDown() {
    senses.events.Add("election", "{} steps down: {}", config.name, term->ledger().why_ended());
    if (!IsBehindLastMap(term->ledger().map())) {
      last_map = term->ledger().map();
      last_notes = term->ledger().notes();
    }
    std::exchange(term, nullptr)->Abandon();
  }

  void StandBy() {
    const std::optional<MapVersion> recorded = election.recorded_version();
    const std::optional<Recorded> won = election.Advance(
        heard, heard_reliably,
        recorded && IsBehindLastMap(*recorded) && IsTheNewest(senses.reports, last_map));
    if (!won) return;
    senses.events.Add("election", "{} is active in term {}", config.name, won->head.term);
    term = std::make_unique<Term>(config, senses, outbox, store, *won);
    term_began = senses.clock.Now();
    Round();
  }

  // Into a store that has been emptied or rolled back.
  void MaybeWriteTheMapBack() {
    const Ledger& ledger = term->ledger();
    if (!IsBehindLastMap(ledger.map()) || !ledger.Idle() || !ledger.Confirmed() ||
        senses.clock.Now() - term_began < kMapIsBorneOutAfter) {
      return;
    }
    senses.reports.SetStrays(Provenance::StraysIn(last_notes));
    if (!IsTheNewest(senses.reports, last_map)) return;
    Mark("coordinator.wrote_the_map_back");
    senses.events.Add("election", "etcd has been {}; {} writes its map back",
                      ledger.map().version() == 0 ? "emptied" : "rolled back", config.name);
    const Notes stale = ledger.notes();
    const Recorded remembered{.head = ledger.head(), .map = last_map, .notes = last_notes};
    term->Abandon();
    term = std::make_unique<Term>(config, senses, outbox, store, remembered);
    term->WriteBack(stale);
  }

  const CoordinatorConfig config;
  Outbox& outbox;
  MetaStore& store;
  Senses senses;
  Election election;
  std::unique_ptr<Term> term;
  // The latest that it has known to be recorded in a term of its own.
  ClusterMap last_map;
  Notes last_notes;
  Instant term_began;
  size_t heard = 0;
  size_t heard_reliably = 0;
  bool resigning = false;
  // On the real clock.
  Instant next_round;
  Instant last_round = next_round;
};

Coordinator::Coordinator(CoordinatorConfig config, const Clock& clock, Outbox& outbox,
                         MetaStore& store)
    : parts_(std::make_unique<Parts>(std::move(config), clock, outbox, store)) {}

Coordinator::~Coordinator() = default;

void Coordinator::OnMessage(NodeId from, const Message& message) {
  parts_->senses.clock.Advance();
  if (const auto* report = std::get_if<Report>(&message)) {
    parts_->OnReport(from, *report);
  } else if (const auto* load = std::get_if<LoadReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->OnLoad(from, *load);
  } else if (const auto* latency = std::get_if<LatencyReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->OnLatency(from, *latency);
  } else if (const auto* links = std::get_if<LinkReport>(&message)) {
    if (!parts_->IsStray(from.server)) parts_->senses.detector.Take(from, *links);
  } else if (const auto* spans = std::get_if<SpanReply>(&message)) {
    if (parts_->term) parts_->term->survey().Take(from, *spans);
    parts_->Hurry();
  } else if (const auto* check = std::get_if<MapCheck>(&message)) {
    parts_->OnMapCheck(from, *check);
  } else if (const auto* death = std::get_if<DeathNotice>(&message)) {
    parts_->senses.reports.NoteDeath(death->server);
    parts_->outbox.Send(from, *death);
    parts_->Hurry();
  } else if (const auto* loading = std::get_if<LoadNotice>(&message)) {
    parts_->senses.reports.NoteLoading(from.server, loading->name);
  }
}

void Coordinator::OnHangUp(NodeId from) {
  parts_->senses.clock.Advance();
  parts_->senses.reports.NoteHangUp(from);
}

void Coordinator::OnOlderPeer(std::optional<ServerId> unproven) {
  parts_->senses.clock.Advance();
  parts_->election.NoteOlderPeer(unproven);
}

void Coordinator::OnDialled(ServerId id, bool reached) {
  parts_->senses.clock.Advance();
  parts_->senses.detector.TakeDial(id, reached);
}

void Coordinator::EndTurn() {
  Parts& parts = *parts_;
  parts.senses.clock.Advance();
  if (parts.term && parts.term->ledger().ended()) parts.StepDown();
  if (parts.senses.real_clock.Now() >= parts.next_round) parts.Round();
  if (parts.resigning) {
    if (parts.term) parts.term->Resign();
    return;
  }
  if (!parts.term) parts.StandBy();
  if (parts.term) parts.MaybeWriteTheMapBack();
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
  parts_->senses.clock.Advance();
  const Leader known = leader();
  if (known.is_self) {
    const std::string& amnesia = parts_->term->amnesia();
    if (amnesia.empty()) return parts_->term.get();
    if (parts_->term->amnesia_is_certain()) return absl::FailedPreconditionError(amnesia);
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

uint64_t Coordinator::look_ups() const { return parts_->senses.reports.look_ups(); }

std::vector<LatencySecond> Coordinator::RecentLatency() const {
  return parts_->senses.pulse.Seconds();
}

void Coordinator::AddEvent(std::string_view kind, std::string_view text) {
  parts_->senses.events.Add(kind, "{}", text);
}

std::vector<Event> Coordinator::EventsAfter(uint64_t sequence) const {
  return parts_->senses.events.After(sequence);
}

}  // namespace gimbal
