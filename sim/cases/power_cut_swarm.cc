// Power is lost again and again: during a recovery, just after one, and while writes are stalled.

#include <map>

#include "client/resp_reader.h"
#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kSlots = DiskScenario::kSlots;
constexpr size_t kKeys = 24;
// Together they take 55% of a small server, so that its old copies are in the way.
constexpr size_t kBallastKeys = 92;
constexpr size_t kBallastBytes = 100'000;

// What a client has written or read must outlast every later cut, once the disks have had their
// time. So a write that got no answer may not take effect after its key was seen without it.
// The disks have not had their time if every member's had an alarm from then until the cut, without
// a break, and some disk has really fallen behind. That is less than the promise excuses, which
// asks only about alarms at the cut; such a loss is the known issue J10. With the backlog of a real
// disk, no alarm excuses anything.
class PowerCutSwarm {
 public:
  PowerCutSwarm(World& world, DiskBacklog backlog)
      : random_(world.random),
        backlog_(backlog),
        is_tight_(random_.Chance(0.15)),
        scenario_(world, DrawShape()),
        cluster_(scenario_.cluster) {}

  Tally Run() {
    WatchAlarms();
    for (size_t i = 0; i < kBallastKeys && is_tight_; ++i) {
      Write(Key(kKeys + i), kBallastBytes);
      scenario_.RunFor(20ms);
    }
    WriteSome(2 * kKeys);
    scenario_.AwaitDisks();
    for (int64_t cuts = random_.Between(2, 4); cuts > 0; --cuts) {
      if (random_.Chance(0.3)) Move();
      if (random_.Chance(0.5)) StallWrites();
      CutPower();
      Recover();
      scenario_.RunFor(random_.Scale(1ms, 2s));
      if (random_.Chance(0.3)) RestartAServer();
      if (random_.Chance(0.5)) ReadSome(kKeys);
      if (random_.Chance(0.5)) WriteSome(10);
    }
    scenario_.RunFor(kRecoveryBound);
    if (!IsServed()) Recover();
    scenario_.AwaitSettled();
    for (const auto& [key, past] : pasts_) Expect(Read(key), "{} cannot be read", key);
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  struct Past {
    std::string value;
    // Instant::max() if no client has seen it, or a cut has come too soon after that.
    Instant seen_at;
  };

  Shape DrawShape() {
    Shape shape{.servers = random_.OneOf<size_t>({3, 4, 7}),
                .chunk_bytes = is_tight_ ? 65536 : random_.OneOf<size_t>({256, 2048})};
    if (is_tight_) shape.memory_budget = 16 << 20;
    if (backlog_ == DiskBacklog::kReal) shape.backlog_bytes = DiskLimits{}.backlog_bytes;
    return shape;
  }

  // It draws no random number and sends nothing, so it leaves the course of a seed alone.
  void WatchAlarms() {
    NoteAlarms();
    scenario_.world.scheduler.After(5ms, [this] { WatchAlarms(); });
  }

  void NoteAlarms() {
    const auto has_none = [&](NodeId member) {
      ServerProcess& server = scenario_.ServerOf(member);
      return server.alive() && server.loop(member.shard).shard().disk()->Status().trouble.empty();
    };
    if (backlog_ == DiskBacklog::kReal || !scenario_.HasReached("disk.fell_behind") ||
        std::ranges::any_of(cluster_.TabletOf(kSlots.first).members, has_none)) {
      without_alarm_at_ = scenario_.world.now();
    }
  }

  static std::string Key(size_t number) {
    return KeyIn(kSlots.first + number % kSlots.Size(), fmt::format("k{}", number));
  }
  std::string AnyKey() { return Key(random_.Below(kKeys)); }
  ServerProcess& AnyMember() {
    return scenario_.ServerOf(random_.Pick(cluster_.TabletOf(kSlots.first).members));
  }

  Awaited BeginToWrite(const std::string& key, size_t bytes) {
    const std::string value = bytes == 0 ? "" : std::to_string(++writes_) + std::string(bytes, '.');
    if (pasts_[key].empty()) pasts_[key].emplace_back();
    pasts_[key].push_back({value, Instant::max()});
    return scenario_.console.Send(bytes == 0 ? Command{"DEL", key} : Command{"SET", key, value});
  }

  bool Write(const std::string& key, size_t bytes) {
    const std::string reply = scenario_.Await(BeginToWrite(key, bytes));
    if (reply.empty() || reply.starts_with('-')) return false;
    pasts_[key].back().seen_at = scenario_.world.now();
    return true;
  }

  void WriteSome(size_t count) {
    while (count > 0 && Write(AnyKey(), random_.Chance(0.2) ? 0 : 100)) --count;
    // One that failed may still be pending, and take effect after a later read.
    if (count > 0) scenario_.RunFor(kRecoveryBound);
  }

  bool Read(const std::string& key) {
    const std::string reply = scenario_.Ask({"GET", key});
    if (!reply.starts_with('$')) return false;
    RespValue found;
    ReadResp(reply, found);
    std::vector<Past>& past = pasts_[key];
    if (past.empty()) past.emplace_back();
    const auto is_seen = [](const Past& one) { return one.seen_at != Instant::max(); };
    const auto last_seen = std::ranges::find_if(past.rbegin(), past.rend(), is_seen);
    Expect(std::ranges::count(past.rbegin(), last_seen + 1, found.text, &Past::value) > 0,
           "{} is {}, but was {}", key, Describe(found.text), Describe(last_seen->value));
    past.push_back({std::string(found.text), scenario_.world.now()});
    return true;
  }

  void ReadSome(size_t count) {
    while (count > 0 && Read(AnyKey())) --count;
  }

  void Move() {
    if (cluster_.shape().servers == kCopies) return;
    scenario_.OrderMove({.slots = kSlots,
                         .to = NameOf(random_.Below(cluster_.shape().servers)),
                         .new_backups = random_.Chance(0.5),
                         .way = Way::kOwnershipFirst});
    scenario_.RunFor(random_.Scale(1ms, 1s));
  }

  // They reach only some of the members. If a coordinator is left, the next epoch may abandon them.
  void StallWrites() {
    const bool fails_over = random_.Chance(0.5);
    if (!fails_over) scenario_.faults.CrashEveryCoordinator();
    const Nodes members = cluster_.TabletOf(kSlots.first).members;
    scenario_.faults.Cut(NumberOf(members[0]), NumberOf(members[1]));
    if (random_.Chance(0.5)) scenario_.faults.Cut(NumberOf(members[0]), NumberOf(members[2]));
    for (int i = 0; i < 5; ++i) BeginToWrite(AnyKey(), 100);
    scenario_.RunFor(random_.Scale(1ms, 100ms));
    if (random_.Chance(0.7)) scenario_.faults.Isolate(NumberOf(members[0]));
    scenario_.RunFor(random_.Scale(100ms, 3s));
  }

  void CutPower() {
    NoteAlarms();
    scenario_.CutPower();
    const Instant saved_through = std::min(scenario_.world.now() - kDiskLag, without_alarm_at_);
    for (auto& [key, past] : pasts_) {
      for (Past& one : past) {
        if (one.seen_at > std::max(cut_at_, saved_through)) one.seen_at = Instant::max();
      }
    }
    cut_at_ = scenario_.world.now();
    scenario_.RunFor(20ms);
  }

  void Recover() {
    scenario_.faults.EndAll();
    scenario_.world.network.weather.bulk_delay = is_tight_ ? 1ms : random_.Scale(1ms, 60ms);
    scenario_.RunFor(3s);
    scenario_.Recover();
  }

  void RestartAServer() {
    ServerProcess& server = AnyMember();
    if (random_.Chance(0.5)) {
      scenario_.faults.Stop(server);
      scenario_.RunFor(600ms);
    }
    scenario_.faults.Crash(server);
    scenario_.faults.EndAll();
    scenario_.RunFor(kRecoveryBound);
  }

  bool IsServed() {
    scenario_.RunFor(2 * kRecoveryBound);
    return std::ranges::count(cluster_.ActiveCoordinator()->admin()->Status().tablets,
                              TabletState::kUnavailable, &TabletStatus::state) == 0;
  }

  Random& random_;
  const DiskBacklog backlog_;
  const bool is_tight_;
  DiskScenario scenario_;
  Cluster& cluster_;
  std::map<std::string, std::vector<Past>> pasts_;
  uint64_t writes_ = 0;
  Instant cut_at_{};
  // When the disk of some member was last free of alarms.
  Instant without_alarm_at_{};
};

}  // namespace

Tally RunPowerCutSwarm(World& world, DiskBacklog backlog) {
  return PowerCutSwarm(world, backlog).Run();
}

}  // namespace gimbal::sim
