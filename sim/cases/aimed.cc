// Crashes aimed at the steps of a change of membership. A step is recognised by the message that
// begins it, and the crash falls at the end of the turn that sent it.

#include <algorithm>

#include "coordinator/ledger/schema.h"
#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kMoving{100, 131};

enum class Role : uint8_t { kSource, kTarget, kBackup, kOtherBackup, kCoordinator, kEtcdLeader };
constexpr std::string_view kRoleNames[] = {"source",       "target",      "backup",
                                           "other-backup", "coordinator", "etcd-leader"};

struct Change {
  std::string_view name;
  // A repair follows the crash of this member, and leaves room for only one more.
  std::optional<size_t> lost_member;
  bool to_backup = false;
  bool new_backups = false;
  Way way = Way::kOwnershipFirst;
  // Once the move's first epoch has started, it is turned to this way, or cancelled.
  std::optional<Way> then;
  bool cancelled = false;
  // Which of the change's epochs is aimed at.
  uint32_t stage = 1;

  bool Turns() const { return then || cancelled; }
  // Whether a member fills in that epoch. After a cancel that is the source, if it had left the
  // log.
  bool Copies() const {
    if (cancelled) return stage == 2 && way != Way::kCopyFirst;
    return then || (!to_backup && stage == 1);
  }
  // An epoch in which the source catches up may be replaced before it settles.
  bool Settles() const { return then != Way::kCopyFirst || stage > 2; }
};

constexpr Change Turning(std::string_view name, Way way, Way then, uint32_t stage = 2) {
  return {.name = name, .way = way, .then = then, .stage = stage};
}

constexpr Change Cancelling(std::string_view name, Way way, uint32_t stage = 2) {
  return {.name = name, .way = way, .cancelled = true, .stage = stage};
}

constexpr Change kChanges[] = {
    {.name = "move"},
    {.name = "new-backups", .new_backups = true},
    {.name = "to-backup", .to_backup = true},
    {.name = "copy-first-copy", .way = Way::kCopyFirst},
    {.name = "copy-first-switch", .way = Way::kCopyFirst, .stage = 2},
    {.name = "through-backups-copy", .way = Way::kThroughBackups},
    {.name = "through-backups-switch", .way = Way::kThroughBackups, .stage = 2},
    Turning("ownership-to-backups", Way::kOwnershipFirst, Way::kThroughBackups),
    Turning("ownership-to-copy", Way::kOwnershipFirst, Way::kCopyFirst),
    Turning("ownership-to-copy-switch", Way::kOwnershipFirst, Way::kCopyFirst, 3),
    Turning("backups-to-ownership", Way::kThroughBackups, Way::kOwnershipFirst),
    Turning("backups-to-copy", Way::kThroughBackups, Way::kCopyFirst),
    Turning("copy-to-ownership", Way::kCopyFirst, Way::kOwnershipFirst),
    Turning("copy-to-backups", Way::kCopyFirst, Way::kThroughBackups),
    Cancelling("cancel-ownership", Way::kOwnershipFirst),
    Cancelling("cancel-ownership-switch", Way::kOwnershipFirst, 3),
    Cancelling("cancel-backups", Way::kThroughBackups),
    Cancelling("cancel-copy", Way::kCopyFirst),
    {.name = "owner-repair", .lost_member = 0},
    {.name = "backup-repair", .lost_member = 2},
};

// Whether a message begins a step of the epoch.
using Sign = bool (*)(const Envelope&, Epoch);

bool Names(const TabletRef& tablet, Epoch epoch) {
  return tablet.epoch == epoch && tablet.slots.Contains(kMoving.first);
}

template <typename T, TabletRef T::*Field>
bool IsAbout(const Envelope& envelope, Epoch epoch) {
  return envelope.As<T>() != nullptr && Names(envelope.As<T>()->*Field, epoch);
}

template <bool Settled>
bool Publishes(const Envelope& envelope, Epoch epoch) {
  const auto* update = envelope.As<MapUpdate>();
  return update != nullptr && std::ranges::any_of(update->tablets, [&](const Tablet& tablet) {
           return tablet.slots.Contains(kMoving.first) &&
                  (Settled ? tablet.settled : tablet.epoch) == epoch;
         });
}

template <bool Complete>
bool ReportsStart(const Envelope& envelope, Epoch epoch) {
  const auto* report = envelope.As<Report>();
  return report != nullptr && std::ranges::any_of(report->replicas, [&](const ReplicaStatus& copy) {
           return Names(copy.tablet, epoch) &&
                  (Complete ? copy.slots_incomplete == 0 && copy.filled.records > 0 : copy.started);
         });
}

bool PullsKeys(const Envelope& envelope, Epoch /*epoch*/) {
  const auto* pull = envelope.As<KeyPull>();
  return pull != nullptr && kMoving.Contains(pull->asks.front().slot);
}

bool CarriesRecords(const Envelope& envelope, Epoch /*epoch*/) {
  const auto* chunk = envelope.As<SlotChunk>();
  return chunk != nullptr && std::ranges::any_of(chunk->parts, [](const SlotPart& part) {
           return !part.records.empty();
         });
}

std::vector<Tablet> TabletsWrittenBy(const MetaTxn& txn) {
  const std::string prefix = coordination::Keys{CoordinatorConfig().key_prefix}.MapPrefix();
  for (const KeyValue& put : txn.puts) {
    if (put.key.starts_with(prefix)) return coordination::FromStored<MapUpdate>(put.value)->tablets;
  }
  return {};
}

struct Step {
  std::string_view name;
  // None for the moment at which the proposal is on its way to etcd.
  Sign sign;
  bool needs_copying = false;
  int occurrence = 1;
};

constexpr Step kSteps[] = {
    {"recording", nullptr},
    {"published", Publishes<false>},
    {"sealing", IsAbout<Seal, &Seal::proposal>},
    {"sealed", IsAbout<Sealed, &Sealed::proposal>},
    {"installing", IsAbout<Install, &Install::tablet>},
    {"installed", IsAbout<Ack, &Ack::tablet>},
    {"started", ReportsStart<false>},
    {"priority-pull", PullsKeys, true},
    {"first-chunk", CarriesRecords, true},
    {"later-chunk", CarriesRecords, true, 6},
    {"complete", ReportsStart<true>, true},
    {"freeing", Publishes<true>},
};

class AimedRun {
 public:
  AimedRun(World& world, const Change& change)
      : change_(change),
        scenario_(world, {.servers = 7, .chunk_bytes = 128},
                  {.workload = {.seed = world.random.Next(),
                                .slots = kMoving,
                                .hot_keys = 8,
                                .cold_keys_max = 100}}) {}

  Tally Run(const Step& step, const std::vector<Role>& victims) {
    WriteBallast();
    scenario_.traffic.Start();
    scenario_.traffic.Burst(400, 40ms);
    scenario_.RunFor(50ms);
    // Writes that are still pending would travel in the handover, and leave nothing to copy.
    scenario_.Await("the first writes", [&] { return scenario_.traffic.in_flight() == 0; });
    before_ = scenario_.cluster.TabletOf(kMoving.first);
    epoch_ = Epoch{static_cast<uint32_t>(before_.epoch) + change_.stage};

    if (change_.Turns()) BeginAndStall();
    scenario_.cluster.on_new_map = [this] { OnNewMap(); };
    Watch(step);
    change_.Turns() ? Turn() : Begin();
    Expect(scenario_.RunUntil([&] { return sightings_ >= step.occurrence; }, 10s),
           "the step never came");
    const Tablet& now = scenario_.cluster.TabletOf(kMoving.first);
    Expect(step.name == "freeing" || now.settled < epoch_, "too late: {}", Describe(now));
    for (const Role victim : victims) Crash(victim);
    has_struck_ = true;

    ExpectServiceBy(scenario_, scenario_.world.now() + kRecoveryBound);
    return Conclude(scenario_);
  }

 private:
  // Some workloads hardly write, and some overwrite all that they wrote before it is pulled.
  void WriteBallast() {
    for (const Slot slot : kMoving.Each()) {
      scenario_.console.Send({"SET", KeyIn(slot, "ballast"), std::string(100, 'b')});
    }
  }

  // The target copies nothing before the epoch that is aimed at, and the source misses some writes
  // if it has left the log.
  void BeginAndStall() {
    const Epoch first = Next(before_.epoch);
    scenario_.world.network.AddTap([this](Envelope& envelope) {
      envelope.lost |= !has_struck_ && envelope.As<SlotPull>() != nullptr &&
                       NumberOf(envelope.from) == target_ &&
                       scenario_.cluster.TabletOf(kMoving.first).epoch < epoch_;
    });
    Begin();
    scenario_.Await("the move to start", [&] {
      const Tablet& tablet = scenario_.cluster.TabletOf(kMoving.first);
      return tablet.epoch == first && tablet.started;
    });
    if (change_.cancelled) WriteBallast();
    scenario_.RunFor(20ms);
  }

  void Turn() { change_.then ? scenario_.OrderWay(*change_.then) : scenario_.OrderCancel(); }

  void OnNewMap() {
    if (scenario_.cluster.IsSettled()) return;
    scenario_.traffic.Burst(40, 3ms);
    // Any filling member pulls the keys that it is asked for.
    const Tablet& tablet = scenario_.cluster.TabletOf(kMoving.first);
    if (tablet.filling.empty()) return;
    scenario_.world.scheduler.After(1ms, [this, filler = Address::Of(tablet.filling.front())] {
      scenario_.console.Send(filler, {"GET", KeyIn(kMoving.last, "")}, /*read_only=*/true);
    });
  }

  void Watch(const Step& step) {
    // With so little data, the copying would otherwise be over before a request met it.
    scenario_.world.network.weather.bulk_delay = 3ms;
    if (step.sign != nullptr) {
      scenario_.world.network.AddTap([this, sign = step.sign](Envelope& envelope) {
        if (sign(envelope, epoch_)) ++sightings_;
      });
      return;
    }
    scenario_.cluster.etcd().on_transaction = [this](const MetaTxn& txn) {
      for (const Tablet& tablet : TabletsWrittenBy(txn)) {
        if (!Names({tablet.slots, tablet.epoch}, epoch_)) continue;
        proposed_ = tablet.members;
        ++sightings_;
      }
    };
  }

  void Begin() {
    if (change_.lost_member) {
      return scenario_.faults.Crash(scenario_.ServerOf(before_.members[*change_.lost_member]));
    }
    target_ = change_.to_backup ? NumberOf(before_.members[1]) : scenario_.Outsider(kMoving.first);
    scenario_.OrderMove({.slots = kMoving,
                         .to = NameOf(*target_),
                         .new_backups = change_.new_backups,
                         .way = change_.way,
                         .rate_max = 300'000});
  }

  // In a repair the source is the surviving member that comes first, and the target the newcomer.
  ServerNumber ServerIn(Role role) {
    const Nodes& members =
        proposed_ ? *proposed_ : scenario_.cluster.TabletOf(kMoving.first).members;
    const auto is_new = [&](NodeId node) { return !Includes(before_.members, node); };
    if (role == Role::kTarget) {
      return target_ ? *target_ : NumberOf(*std::ranges::find_if(members, is_new));
    }
    Nodes old = before_.members;
    if (change_.lost_member) old.erase(old.begin() + *change_.lost_member);
    if (role == Role::kSource) return NumberOf(old.front());
    if (role == Role::kBackup) return NumberOf(old.back());
    return NumberOf(change_.new_backups ? members.back() : old[1]);
  }

  void Crash(Role role) {
    if (role == Role::kEtcdLeader) return scenario_.faults.CrashEtcdLeader();
    Process* victim = role == Role::kCoordinator
                          ? static_cast<Process*>(scenario_.cluster.ActiveCoordinator())
                          : &scenario_.cluster.server(ServerIn(role));
    Expect(victim != nullptr && victim->running(), "nobody was there to crash");
    scenario_.faults.Crash(*victim);
  }

  const Change change_;
  Scenario scenario_;
  Tablet before_;
  Epoch epoch_{};
  std::optional<ServerNumber> target_;
  std::optional<Nodes> proposed_;
  int sightings_ = 0;
  bool has_struck_ = false;
};

std::vector<std::vector<Role>> VictimsFor(const Change& change) {
  std::vector<Role> roles{Role::kSource, Role::kTarget, Role::kBackup, Role::kCoordinator,
                          Role::kEtcdLeader};
  if (!change.lost_member && !change.to_backup) roles.push_back(Role::kOtherBackup);
  std::vector<std::vector<Role>> sets;
  for (size_t i = 0; i < roles.size(); ++i) {
    sets.push_back({roles[i]});
    for (size_t j = 0; j < i && !change.lost_member; ++j) sets.push_back({roles[j], roles[i]});
  }
  return sets;
}

}  // namespace

std::vector<Case> AimedCrashes() {
  std::vector<Case> cases;
  for (const Change& change : kChanges) {
    for (const Step& step : kSteps) {
      if (step.needs_copying && !change.Copies()) continue;
      if (step.name == "freeing" && !change.Settles()) continue;
      for (const std::vector<Role>& victims : VictimsFor(change)) {
        std::string name = fmt::format("aimed/{}/{}", change.name, step.name);
        for (const Role role : victims) name += fmt::format("/{}", kRoleNames[size_t(role)]);
        cases.push_back({name, [&change, &step, victims](World& world) {
                           return AimedRun(world, change).Run(step, victims);
                         }});
      }
    }
  }
  return cases;
}

}  // namespace gimbal::sim
