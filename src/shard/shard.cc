#include "shard/shard.h"

#include <algorithm>
#include <utility>
#include <variant>

#include "base/marks.h"
#include "command/collection/tree.h"

namespace gimbal {
namespace {

bool IsOnBehalfOfAClient(const Message& message) {
  const auto* append = std::get_if<Append>(&message);
  return append != nullptr ? !append->entries.empty()
                           : std::holds_alternative<KeyPull>(message) ||
                                 std::holds_alternative<RelayedRead>(message);
}

// A ping that lists tablets is meant for a member. It goes unanswered, so that a shard which is
// only a donor is found silent and replaced.
bool IsForADonor(const Message& message) {
  if (const auto* ping = std::get_if<Ping>(&message)) return ping->tablets.empty();
  return std::holds_alternative<Seal>(message) || std::holds_alternative<KeyPull>(message) ||
         std::holds_alternative<SlotPull>(message) || std::holds_alternative<Probe>(message) ||
         std::holds_alternative<SizeQuery>(message) || std::holds_alternative<SpanQuery>(message);
}

std::unique_ptr<Inheritance> InheritFrom(const KeptPages& kept, Context& context,
                                         SlotTable& slots) {
  Loaded loaded = AdoptFromMemory(kept, context.store).value_or(Loaded{});
  return std::make_unique<Inheritance>(context, slots, loaded);
}

}  // namespace

Shard::Shard(const ShardOptions& options, Clock& clock, Outbox& outbox, MemoryPool& pool,
             const ShardDisk::Setup* disk)
    : options_(options),
      group_(options.group ? options.group : std::make_shared<ShardGroup>(options.server.shards)),
      started_at_(clock.Now()),
      map_follower_({options.server.id, options.index}, clock, outbox, options.coordinators),
      store_(pool, options.kept),
      context_{{options.server.id, options.index}, clock, outbox, pool, store_, map(), *this},
      client_memory_(pool, options.client_memory_shares.value_or(options.server.shards)),
      waitlist_(client_memory_, runner_),
      run_queue_(clock, client_memory_),
      tablets_(context_, options.server.shards),
      disk_(disk == nullptr
                ? nullptr
                : std::make_unique<ShardDisk>(context_, tablets_, options.server.name, *disk,
                                              AdoptFromMemory(options.kept, store_))),
      inheritance_(disk == nullptr ? InheritFrom(options.kept, context_, tablets_.slots())
                                   : nullptr),
      disk_counts_(context_, disk != nullptr),
      scheduler_(clock, options.busy_poll),
      reporter_(context_, tablets_, meters_, scheduler_, group_->hot_keys(options.index),
                *group_->node_state()->delay_notes, disk_.get(), inheritance(), options_.server,
                options.coordinators, options.kernel),
      standstills_(clock,
                   [this, in_all = Duration{}](Duration length) mutable {
                     group_->node_state()->stood_still.RaiseTo(in_all += length);
                     tablets_.peers().OnStandstill();
                     map_follower_.OnStandstill(length);
                   }),
      expirer_(context_, tablets_),
      expiry_waits_(context_, tablets_.slots(), waitlist_),
      commands_(*this, options.users, group_->node_state()),
      executor_(context_, options_.server, tablets_, map_follower_, expiry_waits_, expirer_,
                group_->hot_keys(options.index)),
      services_{context_.self, clock,          commands_,
                executor_,     waitlist_,      run_queue_,
                meters_,       runner_,        forwarder_,
                read_relay_,   overdue_reads_, *group_,
                standstills_,  reader_,        Lookahead(*group_, options.index, tablets_.slots())},
      forwarder_(services_) {
  context_.chunk_bytes = options.chunk_bytes;
  context_.disk_counts = &disk_counts_;
  context_.deadline_now = [this] { return DeadlineNow(); };
  context_.next_page = collection::Tree::NextPage;
  if (options.scripts_are_off) commands_.TurnScriptsOff();
  reporter_.SayKeepsMemory(options.keeps_memory);
  AddBackgroundTasks();
  group_->SetSlots(options.index, &tablets_.slots());
}

// Whatever gives memory back has the largest shares, since writes and moves may be waiting for it.
void Shard::AddBackgroundTasks() {
  scheduler_.Add({.shares = 8,
                  .has_work = [this] { return !stopped_ && tablets_.slots().HasFreeingWork(); },
                  .run_slice = [this] { tablets_.slots().FreeSome(); }});
  scheduler_.Add({.shares = 4,
                  .has_work = [this] { return store_.HasWork(); },
                  .run_slice =
                      [this] {
                        store_.WorkUrgently();
                        store_.Work();
                      },
                  .is_urgent = [this] { return store_.HasUrgentWork(); },
                  .is_bulk = [this] { return store_.DiscardedBytesLeft() > 0; }});
  scheduler_.Add(
      {.shares = 4,
       .has_work = [this] { return (!stopped_ || CannotSave()) && tablets_.donor().HasWork(); },
       .run_slice = [this] { tablets_.donor().Work(); },
       .is_bulk = [] { return true; }});
  scheduler_.Add({.shares = 4,
                  .has_work = [this] { return !stopped_ && tablets_.slots().IsAbsorbing(); },
                  .run_slice = [this] { tablets_.fills().AbsorbSome(); }});
  scheduler_.Add({.shares = 4,
                  .has_work = [this] { return !stopped_ && tablets_.bulk_puller().HasWork(); },
                  .run_slice = [this] { tablets_.bulk_puller().Work(); }});
  scheduler_.Add({.shares = 2,
                  .has_work = [this] { return expirer_.HasWork(); },
                  .run_slice = [this] { expirer_.Work(); },
                  .is_urgent = [this] { return expirer_.HasUrgentWork(); }});
  scheduler_.Add({.shares = 2,
                  .has_work = [this] { return change_log_.HasWork(); },
                  .run_slice = [this] { change_log_.Work(); }});
  if (disk_ == nullptr) return;
  scheduler_.Add({.shares = 4,
                  .has_work = [this] { return disk_->HasWork(); },
                  .run_slice = [this] { disk_->Work(); },
                  .is_urgent = [this] { return disk_->HasUrgentWork(); },
                  .is_bulk = [this] { return !stopped_ && disk_->IsSavingPulledCopies(); }});
}

std::unique_ptr<Session> Shard::Connect(ClientLink& link, PortOffset port) {
  return std::make_unique<Session>(services_, link, port);
}

bool Shard::CannotSave() const {
  return departure_ && departure_->stage() == Departure::Stage::kCannotSave;
}

// A stopped shard needs the map only to learn that the copies which it cannot save are replaced.
bool Shard::FollowsTheMap() const { return !stopped_ || CannotSave(); }

void Shard::OnMessage(NodeId from, const Message& message) {
  const bool heeds = TakesPart() || std::holds_alternative<StopAnyway>(message) ||
                     (FollowsTheMap() && std::holds_alternative<MapUpdate>(message));
  const bool donates = CannotSave() && IsForADonor(message) && !Planted("departure.gives_nothing");
  const auto* ping = std::get_if<Ping>(&message);
  // An heir is given seats on the strength of its reports, even if it hears no coordinator.
  const bool is_ahead = heeds || donates ? !lobby_.Admits(from) : !stopped_ && map().version() == 0;
  if (ping != nullptr && is_ahead) map_follower_.OnPeerVersion(from, ping->map_version);
  if (!heeds && !donates) return;
  if (is_ahead) return lobby_.Hold(from, message);
  served_a_peer_ |= IsOnBehalfOfAClient(message);
  const MapVersion version = map().version();
  std::visit(
      [this, from](const auto& body) {
        // What neither takes is meant for coordinators.
        if constexpr (requires { this->On(from, body); }) {
          On(from, body);
        } else if constexpr (requires { tablets_.On(from, body); }) {
          tablets_.On(from, body);
        }
      },
      message);
  if (map().version() == version) return;
  lobby_.OnMapChanged([this](NodeId sender, const Message& held) { OnMessage(sender, held); });
}

void Shard::On(NodeId from, const MapUpdate& update) {
  if (departure_ && from.IsCoordinator()) departure_->OnCoordinatorHeard(context_.clock.Now());
  if (!map_follower_.Apply(update)) return;
  group_->directory().Follow(map().version(), update.tablets, options_.server.id);
  NoteOrderToRestart();
  map_confirmer_.OnMapChanged();
  commands_.sweep_relay().WakeAll();
  if (stopped_) {
    for (const Tablet& tablet : update.tablets) tablets_.LimitCopies(tablet);
    return;
  }
  if (!has_seen_full_replication_ && map().IsLive(options_.server.id)) {
    has_seen_full_replication_ =
        IsFullyReplicated(map(), options_.server.id) || Planted("ready.ignores_repairs");
  }
  store_.SetCluster(map().cluster());
  if (IsShuttingDown()) {
    AskToLeave();
    return StopToLeave();
  }
  if (IsToldToRestart()) AskToLeave(/*to_restart=*/true);
  const bool took_part = TakesPart();
  disk_ != nullptr ? disk_->OnMapChanged(options_.server) : inheritance_->OnMapChanged([] {});
  if (!TakesPart()) return;
  tablets_.OnMapChanged(took_part ? update.tablets : map().tablets());
  reporter_.OnMapChanged(update.tablets);
  // A move is done when its former members say, of the new map, that they have nothing to free.
  if (tablets_.slots().HasFreeingWork()) reporter_.OnNews();
  if (IsInALoss(update)) reporter_.OnNews();
}

// The coordinator waits for a report from every shard of both servers before it lets an address
// stop covering the slots that it has lost.
bool Shard::IsInALoss(const MapUpdate& update) const {
  const auto is_own = [&](const Tablet& tablet) { return tablet.Owner().server == id().server; };
  return !update.coverage.empty() &&
         (std::ranges::count(update.coverage, server().AddressForClients(), &Coverage::address) >
              0 ||
          std::ranges::any_of(update.tablets, is_own));
}

void Shard::On(NodeId from, const MapCheck& check) {
  // The answer says how long ago a coordinator was heard.
  standstills_.Check(context_.clock.Now());
  map_follower_.OnCheck(from, check);
}

void Shard::On(NodeId from, const MapChecked& checked) {
  if (map_follower_.OnChecked(from, checked)) waitlist_.OnChanged(kAllSlots);
  if (map_confirmer_.OnChecked(from, checked)) commands_.sweep_relay().WakeAll();
}

void Shard::On(NodeId from, const StopAnyway& order) {
  if (from.IsCoordinator() && order.server == options_.server.id && stopped_ && departure_) {
    departure_->OnForced();
  }
}

void Shard::On(NodeId from, const Append& append) {
  tablets_.On(from, append);
  expiry_waits_.OnAppend(append);
}

void Shard::On(NodeId from, const ExpiryWanted& wanted) {
  // The backup will go by this shard's time, and the question may have waited through a standstill.
  if (!Planted("expiry.frozen_owner_tells_its_time")) standstills_.Check(context_.clock.Now());
  if (!expirer_.Expire(wanted.slot, {wanted.key})) return;
  if (const std::optional<ClusterClock::Time> time = context_.time.Now()) {
    context_.outbox.Send(from, ExpiryRefused{wanted, time->earliest});
  }
}

void Shard::On(NodeId from, const Ping& ping) {
  map_follower_.OnPeerVersion(from, ping.map_version);
  change_log_.OnPeersDemand(ping.feed_demand);
  tablets_.On(from, ping);
}

void Shard::On(NodeId from, const Pong& pong) {
  change_log_.OnPeersDemand(pong.feed_demand);
  tablets_.On(from, pong);
}

void Shard::On(NodeId from, const SyncQuery& query) {
  if (disk_ != nullptr) disk_->On(from, query);
}

void Shard::On(NodeId from, const SyncReply& reply) {
  disk_counts_.OnReply(from, reply);
  if (disk_ != nullptr) disk_->On(from, reply);
}

void Shard::On(NodeId from, const Seal& seal) {
  if (stopped_) return tablets_.AnswerAfterSealingAll(from, seal);
  tablets_.On(from, seal);
}

void Shard::On(NodeId /*from*/, const Outcome& outcome) {
  const auto catch_up = [&](Slot slot) {
    SlotState& state = tablets_.slots()[slot];
    if (state.replica == nullptr && state.copy != nullptr)
      state.copy->CatchUp(ProvenCommit::OfLog(outcome.commit), *this);
  };
  // The list leaves out entries from before the commit point's epoch, but a copy that was installed
  // in that epoch knows them.
  for (const Slot slot : waitlist_.OnOutcome(outcome)) catch_up(slot);
  // The new members do not get these entries until they pull them, and no disk takes an entry
  // before it is applied. A disk and the change feed also vouch only for as far as a copy goes.
  const bool vouches = disk_ != nullptr || change_log_.IsOn();
  for (const Slot slot : outcome.tablet.slots.Each()) {
    const Copy* copy = tablets_.slots()[slot].copy.get();
    if (copy != nullptr && (!copy->pending.empty() || vouches)) catch_up(slot);
  }
}

void Shard::AskToLeave(bool to_restart) {
  if (departure_) return;
  reporter_.SayLeaving(to_restart);
  departure_.emplace(options_.server.id, map(), tablets_.slots(), disk_.get(),
                     options_.keeps_memory, context_.clock.Now());
}

void Shard::ForgoMemory() {
  options_.keeps_memory = false;
  reporter_.SayKeepsMemory(false);
  reporter_.OnNews();
}

KeptPages Shard::LeaveInMemory() {
  CHECK(stopped_);
  const std::optional<ClosedStream> stream = disk_ == nullptr ? std::nullopt : disk_->AsClosed();
  if (disk_ != nullptr && !stream) return {};
  return gimbal::LeaveInMemory(context_, tablets_.slots(), inheritance(), stream);
}

void Shard::StopToLeave() {
  Stop();
  if (!departure_) return;
  departure_->OnStopped();
  reporter_.SayStopped();
}

bool Shard::IsShuttingDown() const {
  const ServerInfo* self = map().FindServer(options_.server.id);
  return self != nullptr && self->state == ServerState::kStopping;
}

// The coordinator ends the plan of a server that falls silent, which must still come back.
void Shard::NoteOrderToRestart() {
  const ServerInfo* self = map().FindServer(options_.server.id);
  is_told_to_restart_ |= self != nullptr && self->absence == PlannedAbsence::kRestart;
  is_told_to_restart_ &= !IsShuttingDown();
}

void Shard::Stop() {
  if (std::exchange(stopped_, true)) return;
  services_.has_stopped = true;
  tablets_.SealAll();
  if (disk_ != nullptr) disk_->Close();
}

bool Shard::RunQueuedRequests() {
  if (run_queue_.HasAny()) found_queued_at_ = context_.clock.Now();
  run_queue_.BeginTurn();
  return found_queued_at_.has_value();
}

void Shard::FinishTurn(std::optional<Instant> input_found_at, absl::FunctionRef<void()> send) {
  if (found_queued_at_) input_found_at = std::exchange(found_queued_at_, std::nullopt);
  scheduler_.BeginTurn(input_found_at);
  Advance();
  send();
  const Instant now = context_.clock.Now();
  meters_.NoteRepliesSent(input_found_at.value_or(now), now);
  const bool had_requests =
      std::exchange(requests_noted_, services_.requests) != services_.requests;
  scheduler_.EndForeground(now, std::exchange(served_a_peer_, false) || had_requests);

  expirer_.BeginTurn();
  const std::optional<Duration> worked = scheduler_.RunBackground();
  if (!worked) return;
  meters_.NoteSlice(*worked);
  Advance();
  send();
}

void Shard::Advance() {
  standstills_.Check(context_.clock.Now());
  served_a_peer_ |= forwarder_.Receive();
  if (inbox().HasTasks()) RunPostedTasks();
  const Instant now = context_.clock.Now();
  scheduler_.SetBulkPressed(tablets_.IsBulkPressed());
  commands_.sweep_relay().Advance(now);
  if (!stopped_) tablets_.Advance(now);
  expiry_waits_.Advance(now);
  waitlist_.Expire(now);
  read_relay_.Advance(now);
  disk_counts_.Advance(now);
  run_queue_.EndTurn([this] {
    if (!stopped_) tablets_.Flush();
  });
  overdue_reads_.Advance(now);
  tablets_.key_puller().EndGlimpses(/*requests_are_queued=*/run_queue_.HasAny());
  disk_counts_.Flush();
  if (disk_ != nullptr) {
    const bool was_closed = disk_->IsClosed();
    disk_->Advance(now);
    // It will not stay for the next report.
    if (keeps_memory() && IsToldToRestart() && disk_->IsClosed() && !was_closed) reporter_.OnNews();
  }
  sweep_responder_.Advance(now);
  map_follower_.Advance(now);
  map_confirmer_.Advance(now);
  reporter_.Advance(now);
  expirer_.Advance(now);
  change_log_.Advance(now);
  if (!services_.with_passages.empty()) CloseIdlePassages(now);
  // A client whose write was passed on would send it again if it got no reply.
  if (departure_ && (!stopped_ || services_.with_passages.empty())) {
    const RequestCounts::Errors& errors = commands_.counts().errors();
    const auto moved = errors.find("MOVED");
    departure_->Advance(now, {services_.sessions, moved == errors.end() ? 0 : moved->second});
  }
  forwarder_.Flush();
}

void Shard::CloseIdlePassages(Instant now) {
  if (now < passages_reviewed_at_ + 1s && !stopped_) return;
  passages_reviewed_at_ = now;
  absl::erase_if(services_.with_passages,
                 [&](Session* session) { return session->ClosePassageIfIdle(now); });
}

void Shard::RunPostedTasks() {
  const Instant until = context_.clock.Now() + Scheduler::kTurnBudget;
  do {
    inbox().TakeTask()(commands_);
  } while (inbox().HasTasks() && context_.clock.Now() < until);
}

// Requests time out on the tablets' ticks, which are frequent enough.
Instant Shard::NextDeadline() const {
  if (run_queue_.HasAny() || forwarder_.HasWork() || group_->inbox(options_.index).HasTasks())
    return context_.clock.Now();
  return std::min({stopped_ ? Instant::max() : tablets_.NextDeadline(), reporter_.NextDeadline(),
                   scheduler_.NextDeadline(), expiry_waits_.NextDeadline(),
                   map_confirmer_.NextDeadline(), commands_.sweep_relay().NextDeadline(),
                   disk_counts_.NextDeadline(), overdue_reads_.NextDeadline(),
                   disk_ == nullptr ? Instant::max() : disk_->NextDeadline()});
}

bool Shard::IsReady() const {
  if (std::exchange(machines_checked_in_, map().version()) != map().version()) {
    shares_machines_ = AnyTabletSharesAMachine(map());
  }
  return has_seen_full_replication_ && !shares_machines_ && map_follower_.is_address_accepted();
}

KeyCounts Shard::CountKeyLookups() const {
  KeyCounts counts = executor_.key_counts();
  counts.hits += reader_.key_counts().hits;
  counts.misses += reader_.key_counts().misses;
  return counts;
}

std::optional<double> Shard::StandbyLag() const {
  const auto is_followed = [](const Replica& one) {
    return one.IsOwner() && one.role().IsStandby();
  };
  if (std::ranges::none_of(tablets_.replicas().All(), is_followed)) return std::nullopt;
  const Instant current_at = group_->node_state()->standby_current_at;
  return current_at == Instant::min() ? HUGE_VAL : Seconds(MonotonicNow() - current_at);
}

Vitals Shard::TakeVitals() const {
  return {.meters = meters_,
          .map_version = map().version(),
          .admitted = !stopped_ && map().IsLive(context_.self.server),
          .ready = IsReady(),
          .leaving = departure_.has_value(),
          .clients = services_.sessions,
          .client_memory = client_memory_.usage(),
          .requests = services_.requests,
          .key_counts = CountKeyLookups(),
          .errors = commands_.counts().errors(),
          .requests_waiting = waitlist_.size(),
          .records = store_.RecordCount(),
          .change_log_bytes = change_log_.MemoryBytes(),
          .standby_lag = StandbyLag(),
          .filled = tablets_.fills().Totals(),
          .slots_incomplete = tablets_.fills().SlotsIncomplete(),
          .busy_time = scheduler_.busy_time(),
          .polling = scheduler_.IsPolling(),
          .bulk_share = scheduler_.BulkShare(),
          .bulk_window_bytes = tablets_.WindowBytes()};
}

NodeFacts Shard::Facts() const {
  NodeFacts facts{.clients = services_.sessions,
                  .connections_made = services_.sessions_opened,
                  .connections_refused = client_memory_.usage().refused,
                  .memory_used = context_.pool.Used(),
                  .commands = services_.requests,
                  .stalls = meters_.stalls,
                  .longest_slice = meters_.longest_slice,
                  .uptime = context_.clock.Now() - started_at_,
                  .key_counts = CountKeyLookups()};
  for (const Replica& replica : tablets_.replicas().All()) {
    if (!replica.IsOwner()) continue;
    size_t keys = 0;
    size_t expiring_keys = 0;
    for (const Slot slot : replica.ref().slots.Each()) {
      const SlotStore& records = *tablets_.slots()[slot].copy->records;
      keys += records.RecordCount();
      expiring_keys += records.ExpiringRecordCount();
    }
    // Until all the keys have arrived, it goes by the latest count of a complete copy.
    if (const Fill& fill = *tablets_.fills().Find(replica.ref()); fill.slots_incomplete > 0) {
      keys = std::max<size_t>(keys, fill.keys_whole);
      expiring_keys = std::min(keys, std::max<size_t>(expiring_keys, fill.expiring_keys_whole));
    }
    facts.keys += keys;
    facts.expiring_keys += expiring_keys;
  }
  return facts;
}

std::optional<DigestPart> Shard::DigestOf(Slot slot, uint32_t hash_from) const {
  // Each may be a megabyte.
  constexpr size_t kRecordsPerPart = 8;
  const SlotState& state = tablets_.slots()[slot];
  if (state.replica == nullptr || !state.copy->IsComplete()) return std::nullopt;
  return state.copy->records->DigestOfPart(hash_from, kRecordsPerPart);
}

}  // namespace gimbal
