// A tablet loses every copy and an operator accepts that. Moves, faults and the return of the lost
// servers follow in an order drawn from the seed, during the recovery and after it.

#include <map>
#include <set>

#include "client/resp_reader.h"
#include "sim/cases/nemesis.h"
#include "sim/cases/suites.h"
#include "sim/scenario/checks.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kSlots{100, 115};
constexpr size_t kKeys = 48;

// The checker's workload begins only after the loss, and must then lose nothing. The keys from
// before it may have any value that they once had, but only one from each acceptance to the next.
// After a loss of power they must have their last value, and `recover` must never refuse.
class LossSwarm {
 public:
  LossSwarm(World& world, Loss loss)
      : loss_(loss),
        random_(world.random),
        scenario_(world,
                  {.servers = random_.OneOf<size_t>({7, 10}),
                   .chunk_bytes = random_.OneOf<size_t>({64, 256, 2048}),
                   .disks = loss == Loss::kOfPower || random_.Chance(0.5)},
                  {.workload = {.seed = random_.Next(), .slots = kSlots, .cold_keys_max = 30}}),
        cluster_(scenario_.cluster),
        nemesis_(scenario_, kSlots) {}

  Tally Run() {
    WriteSome(2 * kKeys);
    scenario_.world.network.weather.bulk_delay = random_.Scale(1ms, 60ms);
    loss_ == Loss::kOfPower ? CutPower() : LoseEveryCopy();
    scenario_.RunFor(kRecoveryBound);
    if (loss_ == Loss::kOfPower || IsUnavailable()) Accept();
    scenario_.traffic.Start();
    for (int64_t steps = random_.Between(3, 10); steps > 0; --steps) {
      Step();
      ReadSome(12);
      scenario_.RunFor(random_.Scale(2ms, 900ms));
    }
    scenario_.world.network.weather.bulk_delay = {};
    Heal();
    ReadSome(3 * kKeys);
    scenario_.RunFor(kRecoveryBound);
    CheckReads();
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  const Tablet& AnyTablet() {
    return cluster_.TabletOf(random_.Between(kSlots.first, kSlots.last));
  }

  std::string AnyKey() {
    const size_t number = random_.Below(kKeys);
    return KeyIn(kSlots.first + number % kSlots.Size(), fmt::format("early-{}", number));
  }

  void WriteSome(size_t count) {
    for (; count > 0; --count) {
      const std::string key = AnyKey();
      const std::string value = fmt::format("{}{}", random_.Next(), std::string(100, '.'));
      pasts_[key].insert(value);
      const bool deletes = random_.Chance(0.2);
      const std::string reply =
          scenario_.Ask(deletes ? Command{"DEL", key} : Command{"SET", key, value});
      Expect(loss_ != Loss::kOfPower || !reply.starts_with('-'), "a write got {}", Describe(reply));
      latest_[key] = deletes ? "" : value;
    }
  }

  void ReadSome(size_t count) {
    for (; count > 0; --count) {
      const std::string key = AnyKey();
      const NodeId member = random_.Pick(cluster_.TabletOf(SlotOfKey(key)).members);
      reads_.emplace_back(key, scenario_.console.Send(Address::Of(member), {"GET", key}, true));
    }
  }

  void CheckReads() {
    std::map<std::string, std::string> seen;
    for (const auto& [key, reply] : std::exchange(reads_, {})) {
      if (!reply->value_or("").starts_with('$')) continue;
      RespValue found;
      ReadResp(**reply, found);
      const std::string value(found.text);
      Expect(value.empty() || pasts_[key].contains(value), "{} never was {}", key, Describe(value));
      Expect(loss_ != Loss::kOfPower || value == latest_[key], "{} was saved as {}, and is {}", key,
             Describe(latest_[key]), Describe(value));
      const std::string& first = seen.emplace(key, value).first->second;
      Expect(first == value, "{} was both {} and {}", key, Describe(first), Describe(value));
    }
  }

  MoveRequest DrawMove() {
    const Slot slot = random_.Between(kSlots.first, kSlots.last);
    return {.slots = random_.OneOf({kSlots, kSlots, {kSlots.first, slot}}),
            .to = NameOf(random_.Below(cluster_.shape().servers)),
            .new_backups = random_.Chance(0.5),
            .way = random_.OneOf({Way::kOwnershipFirst, Way::kThroughBackups, Way::kCopyFirst})};
  }

  // Either a tablet's members, or the donors of a move that has pulled some of the keys.
  void LoseEveryCopy() {
    scenario_.RunFor(random_.OneOf<Duration>({10ms, 500ms}));
    WriteSome(10);
    const Tablet before = AnyTablet();
    if (random_.Chance(0.6)) {
      scenario_.Move({.slots = kSlots,
                      .to = NameOf(scenario_.Outsider(kSlots.first)),
                      .new_backups = true,
                      .way = Way::kOwnershipFirst,
                      .rate_max = random_.OneOf<uint64_t>({300, 3000})});
      scenario_.RunFor(random_.Scale(20ms, 500ms));
      ReadSome(30);
      WriteSome(10);
      reads_.clear();
    }
    // Three that woke together could serve their old epoch until one of them heard of the map.
    const NodeId crashed = random_.Pick(before.members);
    for (const NodeId member : before.members) {
      ServerProcess& server = scenario_.ServerOf(member);
      if (member != crashed && random_.Chance(0.5)) {
        scenario_.faults.Pause(server);
        continue;
      }
      scenario_.faults.Crash(server);
      if (random_.Chance(0.5)) cluster_.StartServer(server.host());
    }
  }

  // Perhaps in a move, and perhaps etcd is emptied too.
  void CutPower() {
    scenario_.RunFor(2s);
    if (random_.Chance(0.5)) {
      scenario_.OrderMove(DrawMove());
      scenario_.RunFor(random_.Scale(5ms, 1s));
    }
    scenario_.faults.CrashEveryServer();
    if (random_.Chance(0.6)) {
      scenario_.faults.CrashEveryCoordinator();
      scenario_.RunFor(20ms);
      if (random_.Chance(0.5)) cluster_.etcd().values.clear();
    }
    scenario_.faults.EndAll();
    scenario_.RunFor(kRecoveryBound);
  }

  bool IsUnavailable() {
    CoordinatorProcess* active = cluster_.ActiveCoordinator();
    return active != nullptr &&
           std::ranges::count(active->admin()->Status().tablets, TabletState::kUnavailable,
                              &TabletStatus::state) > 0;
  }

  void Accept() {
    CheckReads();
    const absl::Status recovered = scenario_.TryRecovery().status();
    if (recovered.ok()) return;
    Expect(loss_ != Loss::kOfPower, "the recovery was refused: {}", recovered.ToString());
    if (scenario_.traffic.history().empty()) {
      scenario_.AcceptLoss();
    } else {
      AcceptASecondLoss();
    }
  }

  // The first recovery has lost the copy that it went on from, so what the workload wrote on top of
  // that lies above a gap. Each of its writes must be below the new cut, or salvaged.
  void AcceptASecondLoss() {
    Traffic& traffic = scenario_.traffic;
    traffic.Hush();
    scenario_.Await("the last answers", [&] { return traffic.in_flight() == 0; });
    const RecoveryPlan plan = scenario_.AcceptLoss();
    std::map<std::string, Version> salvaged;
    for (std::string_view run = scenario_.salvage(); const auto record = TakeRecord(run);) {
      Version& newest = salvaged[std::string(record->key.bytes)];
      newest = std::max(newest, record->version);
    }
    for (const check::Operation& op : traffic.history()) {
      const Version version{op.version};
      const auto is_above = [&](const Cut& cut) {
        return cut.slots.Contains(op.slot) && version > cut.version;
      };
      if (!op.Changes() || !op.Answered() || std::ranges::none_of(plan.cuts, is_above)) continue;
      Expect(salvaged[traffic.NameOf(op.key)] >= version, "neither served nor salvaged: {}",
             check::Describe(op, Instant{}));
    }
    // Otherwise the history goes on, and must lose nothing.
    if (salvaged.empty()) return;
    ExpectPromisesKept(scenario_, Losses::kBeyondPromise, /*ends_with_read_back=*/false);
    traffic.BeginAnew();
  }

  void Step() {
    const uint64_t choice = random_.Below(10);
    if (choice < 3) return scenario_.OrderMove(DrawMove());
    if (choice < 6) return nemesis_.Strike(Nemesis::Restraint::kKeepsOneCopy);
    if (choice < 9) return scenario_.faults.EndAll();
    CutMembersOffAsTheyMove();
  }

  // They still reach each other and the clients.
  void CutMembersOffAsTheyMove() {
    const Nodes members = cluster_.TabletOf(kSlots.first).members;
    for (const NodeId member : members) {
      for (uint16_t index = 0; index < cluster_.shape().coordinators; ++index) {
        scenario_.faults.Cut(NumberOf(member), cluster_.coordinator(index).host());
      }
      for (ServerNumber other = 0; other < cluster_.shape().servers; ++other) {
        if (std::ranges::count(members, other, NumberOf) > 0) continue;
        scenario_.faults.Cut(NumberOf(member), other);
      }
    }
    scenario_.OrderMove(DrawMove());
    scenario_.RunFor(random_.Scale(100ms, 2s));
  }

  // The operator is asked again only if a fault has interrupted the recovery.
  void Heal() {
    scenario_.faults.EndAll();
    scenario_.RunFor(2 * kRecoveryBound);
    // A stop that the nemesis began may have ended only now.
    scenario_.faults.EndAll();
    if (IsUnavailable()) {
      const auto is_interrupted = [&](const Tablet& tablet) {
        return tablet.IsRecovering() && std::ranges::any_of(tablet.donors, [&](NodeId donor) {
                 return !cluster_.IsRunning(donor);
               });
      };
      Expect(std::ranges::any_of(cluster_.map().tablets(), is_interrupted),
             "slots are unavailable, though nothing has interrupted their recovery");
      Accept();
    }
    scenario_.AwaitSettled();
  }

  const Loss loss_;
  Random& random_;
  Scenario scenario_;
  Cluster& cluster_;
  Nemesis nemesis_;
  std::map<std::string, std::set<std::string>> pasts_;
  std::map<std::string, std::string> latest_;
  std::vector<std::pair<std::string, Awaited>> reads_;
};

}  // namespace

Tally RunLossSwarm(World& world, Loss loss) { return LossSwarm(world, loss).Run(); }

}  // namespace gimbal::sim
