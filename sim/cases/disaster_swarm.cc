// Power cuts and losses of every copy, in moves, repairs and earlier recoveries, with disks that
// hang, are lost and return. SlotHistory judges the slots. This file draws the faults, and says
// when the disks have had their time and when `gimbal recover` has no reason to refuse.

#include <algorithm>
#include <map>
#include <set>

#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"
#include "sim/scenario/witness.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kJudged{100, 103};
// The oldest write that `gimbal recover` may lose, if a coordinator has been watching.
constexpr Duration kRecoverLossMax = 5500ms;
// After the coordinator has listed every server.
constexpr Duration kRecoverWait = 2s;

class DisasterSwarm {
 public:
  explicit DisasterSwarm(World& world)
      : world_(world),
        random_(world.random),
        scenario_(world, {.servers = random_.OneOf<size_t>({3, 4, 5, 7, 7, 7}),
                          .shards = random_.OneOf<uint16_t>({1, 1, 1, 1, 2}),
                          .coordinators = 1,
                          .chunk_bytes = random_.OneOf<size_t>({256, 2048}),
                          .backlog_bytes = DiskLimits{}.backlog_bytes}),
        cluster_(scenario_.cluster),
        witness_(scenario_, kJudged),
        loses_disks_(random_.Chance(0.5)),
        hangs_disks_(random_.Chance(0.6)) {}

  Tally Run() {
    witness_.WriteSome(16);
    Rest();
    for (int64_t disasters = random_.OneOf({1, 2, 2, 3}); disasters > 0; --disasters) {
      world_.network.weather.bulk_delay = random_.Scale(1ms, 400ms);
      if (hangs_disks_ && random_.Chance(0.6)) HangDisks();
      for (int64_t steps = random_.Between(0, 3); steps > 0; --steps) Step();
      random_.Chance(0.7) ? CutPower() : LoseCopies();
      Operate();
      if (random_.Chance(0.3)) BringBackTheAbsent();
      if (random_.Chance(0.8)) Serve(2s);
      if (disasters > 1 && random_.Chance(0.15)) Rest();
    }
    Heal();
    witness_.LookAtEverySlot();
    Tally tally = Conclude(scenario_, Losses::kBeyondPromise);
    witness_.LookAtEverySlot();
    return tally;
  }

 private:
  const Tablet& AnyTablet() { return cluster_.TabletOf(witness_.AnySlot()); }
  size_t servers() const { return cluster_.shape().servers; }

  // The numbers of its members, or of its donors.
  std::set<ServerNumber> NumbersOf(const Nodes& nodes) const {
    std::set<ServerNumber> numbers;
    for (const NodeId node : nodes) {
      // A rebuilt map has a donor that never was a server.
      if (NumberOf(node) < servers()) numbers.insert(NumberOf(node));
    }
    return numbers;
  }

  void Serve(Duration longest) {
    if (random_.Chance(0.6)) witness_.WriteSome(random_.Below(8));
    scenario_.RunFor(random_.Scale(1ms, longest));
    if (random_.Chance(0.4)) witness_.Look(witness_.AnySlot());
    if (random_.Chance(0.6)) witness_.WriteSome(random_.Below(4));
  }

  void Step() {
    const uint64_t choice = random_.Below(20);
    if (choice < 11) Move();
    if (choice >= 11 && choice < 15) CrashAServer();
    if (choice == 15) MendDisks();
    if (choice == 16) return StallWrites();
    if (choice == 18) StopAServer();
    // Long enough for hung disks to be clearly behind.
    if (choice == 17 && !hung_.empty()) Serve(20s);
    Serve(4s);
  }

  void Move() {
    const Slot slot = witness_.AnySlot();
    scenario_.OrderMove({.slots = random_.OneOf({kJudged, kJudged, {kJudged.first, slot}}),
                         .to = NameOf(random_.Below(servers())),
                         .new_backups = servers() > 6 && random_.Chance(0.6),
                         .way = random_.OneOf({Way::kOwnershipFirst, Way::kOwnershipFirst,
                                               Way::kThroughBackups, Way::kCopyFirst}),
                         .rate_max = random_.OneOf<uint64_t>({0, 0, 3000})});
    is_at_rest_ = false;
    scenario_.RunFor(random_.Scale(1ms, 200ms));
  }

  void CrashAServer() {
    const ServerNumber number = random_.Pick(NumbersOf(AnyTablet().members));
    // With two disks hung, the only other one has just stopped too.
    if (++crashes_ >= kCopies || !hung_.empty()) EndSoundness();
    is_at_rest_ = false;
    scenario_.faults.Crash(cluster_.server(number));
    if (random_.Chance(0.5) && CountRunning() >= kCopies) return;
    scenario_.RunFor(random_.Scale(1ms, 1s));
    Start(number);
  }

  // It comes back as an heir, if its disk works.
  void StopAServer() {
    ServerProcess& server = cluster_.server(random_.Pick(NumbersOf(AnyTablet().members)));
    if (!server.alive()) return;
    if (++crashes_ >= kCopies || !hung_.empty()) EndSoundness();
    is_at_rest_ = false;
    scenario_.faults.Stop(server);
    scenario_.RunUntil([&] { return !server.alive(); }, 600ms);
    scenario_.faults.Crash(server);
    Start(server.host());
  }

  // They reach only some of the members, so the next epoch may abandon them.
  void StallWrites() {
    const Slot slot = witness_.AnySlot();
    const Nodes members = cluster_.TabletOf(slot).members;
    scenario_.faults.Cut(NumberOf(members[0]), NumberOf(members[1]));
    if (random_.Chance(0.5)) scenario_.faults.Cut(NumberOf(members[0]), NumberOf(members[2]));
    for (int i = 0; i < 3; ++i) witness_.BeginToWrite(slot);
    scenario_.RunFor(random_.Scale(1ms, 100ms));
    if (random_.Chance(0.7)) scenario_.faults.Isolate(NumberOf(members[0]));
    is_at_rest_ = false;
    scenario_.RunFor(random_.Scale(100ms, 3s));
  }

  void HangDisks() {
    std::set<ServerNumber> numbers = NumbersOf(AnyTablet().members);
    if (random_.Chance(0.4)) numbers.erase(random_.Pick(numbers));
    if (random_.Chance(0.2)) numbers.insert(random_.Below(servers()));
    hung_.merge(numbers);
    if (hung_.size() >= kCopies || crashes_ > 0) EndSoundness();
    is_at_rest_ = false;
    world_.trace.Note("the disks of {} hang", fmt::join(hung_, " "));
    using enum FakeFolder::Health;
    for (const ServerNumber number : hung_) {
      SetHealth(cluster_.disk(number), random_.OneOf({kHung, kHung, kFailing}));
    }
    witness_.WriteSome(random_.Below(8));
  }

  // They may be behind for some time yet, so they still count as hung.
  void MendDisks() {
    world_.trace.Note("every disk works");
    scenario_.MendDisks();
  }

  // Until now, every slot had a member whose disk kept up.
  void EndSoundness() {
    if (sound_since_) witness_.NoteSaved(*sound_since_, world_.now() - kDiskLag);
    sound_since_.reset();
  }

  // Afterwards everything is on three disks.
  void Rest() {
    Heal();
    scenario_.AwaitDisks();
    witness_.NoteSaved(sound_since_.value_or(world_.now()), world_.now());
    scenario_.RunFor(kDiskLag);
    if (!sound_since_) sound_since_ = world_.now();
    hung_.clear();
    crashes_ = 0;
    is_at_rest_ = true;
    has_every_disk_ = true;
    for (ServerNumber number = 0; number < servers() && loses_disks_; ++number) {
      if (random_.Chance(0.3)) old_disks_[number] = cluster_.disk(number);
    }
  }

  void CutPower() {
    world_.trace.Note("the power fails");
    const bool was_sound = sound_since_.has_value();
    EndSoundness();
    std::set<ServerNumber> every;
    for (ServerNumber number = 0; number < servers(); ++number) every.insert(number);
    const bool takes_coordinators = random_.Chance(0.5);
    if (takes_coordinators) scenario_.faults.CrashEveryCoordinator();
    const size_t lost = Strike(every);
    // Of three copies at rest, one is left.
    const bool is_tolerable = lost == 0 || (is_at_rest_ && lost < kCopies);
    if (!is_tolerable) NoteLostDisk();
    bool forgets_a_loss = false;
    // Without a map, nothing can be accepted but what the disks have.
    if (takes_coordinators && has_every_disk_ && lost == 0 && random_.Chance(0.3)) {
      world_.trace.Note("etcd is emptied");
      cluster_.EmptyEtcd();
      watched_since_ = Instant::max();
      // Then nothing says any more that the gap on the disks was accepted.
      forgets_a_loss = struck_at_ < accepted_at_ + kDiskLag;
    }
    cluster_.StartCoordinator(0);
    witness_.NoteLoaded();
    must_recover_ =
        was_sound && is_tolerable && absent_.empty() && has_every_disk_ && !forgets_a_loss;
    has_only_disks_ = true;
    has_every_disk_ &= lost == 0;
    is_at_rest_ = false;
    hung_.clear();
    crashes_ = 0;
  }

  // The other servers keep running.
  void LoseCopies() {
    EndSoundness();
    const Tablet& tablet = AnyTablet();
    std::set<ServerNumber> victims = NumbersOf(tablet.donors);
    for (const NodeId member : tablet.members) {
      if (!Includes(tablet.filling, member) || random_.Chance(0.3))
        victims.insert(NumberOf(member));
    }
    world_.trace.Note("the servers {} fail", fmt::join(victims, " "));
    if (Strike(victims) > 0) NoteLostDisk();
    must_recover_ = false;
    has_only_disks_ = false;
    is_at_rest_ = false;
  }

  // Crashes them, and starts most servers again. Returns how many disks are lost or away.
  size_t Strike(const std::set<ServerNumber>& victims) {
    struck_at_ = world_.now();
    for (const ServerNumber number : victims) scenario_.faults.Crash(cluster_.server(number));
    MendDisks();
    scenario_.RunFor(random_.Scale(20ms, 500ms));
    world_.network.Heal();
    std::set<ServerNumber> lost = absent_;
    const double chance = loses_disks_ ? random_.OneOf({0.0, 0.2, 0.5}) : 0;
    for (ServerNumber number = 0; number < servers(); ++number) {
      if (cluster_.server(number).alive() || absent_.contains(number)) continue;
      if (random_.Chance(chance)) {
        lost.insert(number);
        LoseDisk(number);
      }
      if (!absent_.contains(number)) Start(number);
    }
    return lost.size();
  }

  void LoseDisk(ServerNumber number) {
    Disk& disk = cluster_.disk(number);
    const uint64_t choice = random_.Below(5);
    if (choice < 2 && servers() - absent_.size() > kCopies) {
      world_.trace.Note("{} stays away", NameOf(number));
      absent_.insert(number);
    } else if (choice == 2) {
      world_.trace.Note("the disk of {} is damaged", NameOf(number));
      disk[random_.Below(disk.size())].DamageAnywhere(random_);
    } else {
      // The disk that is taken out may be put back in a later disaster.
      world_.trace.Note("{} gets an old or empty disk", NameOf(number));
      std::swap(disk, old_disks_.try_emplace(number, disk.size()).first->second);
    }
  }

  void NoteLostDisk() {
    witness_.NoteLostDisk();
    has_every_disk_ = false;
  }

  void Start(ServerNumber number) {
    absent_.erase(number);
    cluster_.StartServer(number);
  }

  void BringBackTheAbsent() {
    for (const ServerNumber number : std::set(absent_)) Start(number);
  }

  size_t CountRunning() {
    return std::ranges::count_if(cluster_.servers(), [](auto& each) { return each.running(); });
  }

  bool IsServed() {
    CoordinatorProcess* active = cluster_.ActiveCoordinator();
    const auto runs = [&](const Tablet& tablet) {
      return tablet.started && std::ranges::all_of(tablet.members, [&](NodeId member) {
               return cluster_.IsRunning(member);
             });
    };
    return active != nullptr && std::ranges::all_of(cluster_.map().tablets(), runs) &&
           std::ranges::count(active->admin()->Status().tablets, TabletState::kUnavailable,
                              &TabletStatus::state) == 0;
  }

  // The coordinator knows of every running server and its disk.
  bool IsEveryServerListed() {
    CoordinatorProcess* active = cluster_.ActiveCoordinator();
    return active != nullptr &&
           std::ranges::count_if(active->admin()->Status().servers, [&](const ServerStatus& each) {
             return each.disk.present && cluster_.IsRunning({each.info.id});
           }) == static_cast<int64_t>(CountRunning());
  }

  // Returns when an order has been accepted, or none is needed.
  void Operate() {
    scenario_.Await("the servers to be listed", [&] {
      scenario_.RunFor(100ms);
      return IsEveryServerListed();
    });
    scenario_.RunFor(random_.Scale(300ms, 1s));
    if (random_.Chance(0.2)) InterruptAnOrder();
    const Instant began = world_.now();
    scenario_.Await("an order to be accepted", [&] {
      if (IsServed()) return true;
      const absl::Status status = Order();
      if (status.ok()) return true;
      Expect(!must_recover_ || world_.now() < began + kRecoverWait,
             "the disks are sound, and the recovery was refused: {}", status.ToString());
      scenario_.RunFor(250ms);
      return false;
    });
    // All that is served from here on has come from the disks.
    if (has_only_disks_) sound_since_ = world_.now();
    must_recover_ = has_only_disks_ = false;
  }

  // A server or the coordinator fails while the cuts are chosen, or just after they are recorded.
  void InterruptAnOrder() {
    scenario_.Order([](Admin& admin) { admin.Recover({}, [](const auto&) {}); });
    scenario_.RunFor(random_.Scale(1ms, 100ms));
    if (random_.Chance(0.5)) {
      scenario_.faults.CrashEveryCoordinator();
      cluster_.StartCoordinator(0);
    } else if (ServerProcess& server = cluster_.server(random_.Below(servers())); server.alive()) {
      scenario_.faults.Crash(server);
      Start(server.host());
    }
    scenario_.RunFor(kRecoveryBound);
    witness_.BeginEra(witness_.TakeStock(), "");
    watched_since_ = world_.now();
  }

  absl::Status Order() {
    const Witness::Stocks stocks = witness_.TakeStock();
    absl::StatusOr<RecoveryPlan> plan = scenario_.TryRecovery();
    world_.trace.Note("recover: {}", plan.status().ToString());
    const bool is_recovered = plan.ok();
    if (!is_recovered && !must_recover_) {
      plan = scenario_.TryAcceptLoss();
      world_.trace.Note("accept-loss: {}", plan.status().ToString());
    }
    if (!plan.ok()) return plan.status();

    if (!is_recovered) accepted_at_ = world_.now();
    witness_.BeginEra(stocks, is_recovered ? "" : scenario_.salvage());
    for (const Cut& cut : plan->cuts) {
      if (cut.is_intact) witness_.NoteWholeAsOf(cut.slots, world_.now());
      if (cut.whole_as_of == 0) continue;
      witness_.NoteWholeAsOf(cut.slots, EarliestTrueTimeOf(cut.whole_as_of));
    }
    if (is_recovered && watched_since_ < struck_at_ - kRecoverLossMax) {
      witness_.NoteWholeAsOf(kJudged, struck_at_ - kRecoverLossMax);
    }
    watched_since_ = world_.now();
    return absl::OkStatus();
  }

  void Heal() {
    world_.network.weather.bulk_delay = {};
    MendDisks();
    absent_.clear();
    scenario_.faults.EndAll();
    const auto is_settled = [&] { return cluster_.IsSettled() && cluster_.HasEveryServer(); };
    scenario_.Await("every tablet to settle", [&] {
      if (scenario_.RunUntil(is_settled, 500ms)) return true;
      if (!IsServed() && IsEveryServerListed()) Order().IgnoreError();
      return false;
    });
  }

  World& world_;
  Random& random_;
  DiskScenario scenario_;
  Cluster& cluster_;
  Witness witness_;
  const bool loses_disks_;
  const bool hangs_disks_;

  std::set<ServerNumber> hung_;
  std::set<ServerNumber> absent_;
  std::map<ServerNumber, Disk> old_disks_;
  // Since the last rest or power cut.
  size_t crashes_ = 0;
  // Since then, whatever a client is told is on a disk within kDiskLag.
  std::optional<Instant> sound_since_ = Instant{};
  // Nothing has moved or failed since the last rest.
  bool is_at_rest_ = false;
  // None has been lost since the last rest.
  bool has_every_disk_ = true;
  // Since then, the coordinator has known how far the slots were written.
  Instant watched_since_{};

  // When `gimbal accept-loss` was last needed.
  Instant accepted_at_{};

  // Of the last disaster.
  Instant struck_at_;
  bool must_recover_ = false;
  bool has_only_disks_ = false;
};

}  // namespace

Tally RunDisasterSwarm(World& world) { return DisasterSwarm(world).Run(); }

}  // namespace gimbal::sim
