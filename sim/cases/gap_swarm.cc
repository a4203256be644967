// Power is lost while slots are moved or repaired, and some of their disks are behind.

#include <algorithm>
#include <map>

#include "client/resp_reader.h"
#include "sim/cases/suites.h"
#include "sim/scenario/disk_scenario.h"

namespace gimbal::sim {
namespace {

constexpr SlotRange kSlots = DiskScenario::kSlots;
// How far behind a healthy disk may be, and one that has raised no alarm.
constexpr Duration kDiskLag = 1s;
constexpr Duration kLagWithoutAlarm = 1500ms;
// The oldest writes that a recovery may give up for a gap below them.
constexpr Duration kYouthOnDisk = 2s;

// Every write has keys of its own, so a slot is in a state that it once had just if the writes that
// are left are its first ones. Otherwise it must be named as torn, which it may be only if all the
// old members' disks would have raised alarms.
class GapSwarm {
 public:
  explicit GapSwarm(World& world)
      : random_(world.random),
        scenario_(world, {.servers = random_.OneOf<size_t>({4, 7, 7}), .chunk_bytes = 256}),
        cluster_(scenario_.cluster) {}

  Tally Run() {
    WriteSome(30);
    scenario_.RunFor(2s);
    const Instant hung_at = now();
    const Nodes old = cluster_.TabletOf(kSlots.first).members;
    const bool all_hang = random_.Chance(0.7);
    for (const NodeId member : old) {
      if (!all_hang && member == old.back()) continue;
      SetHealth(cluster_.disk(NumberOf(member)), FakeFolder::Health::kHung);
    }
    WriteSome(random_.Below(8));
    scenario_.world.network.weather.bulk_delay = random_.Scale(20ms, 400ms);
    // A second move needs a server that has no copy yet.
    const int64_t changes_max = cluster_.shape().servers > 6 ? 2 : 1;
    for (int64_t changes = random_.Between(1, changes_max); changes > 0; --changes) {
      ChangeMembers();
      WriteSome(random_.Below(12));
      scenario_.RunFor(random_.Scale(50ms, 2500ms));
      WriteSome(random_.Below(4));
    }
    const Instant cut_at = now();
    const bool had_a_sound_disk = !all_hang && !has_crashed_;
    CutPowerAndRecover();
    if (random_.Below(2) == 1) {
      scenario_.RunFor(random_.Scale(1ms, 2s));
      CutPowerAndRecover();
    }
    scenario_.world.network.weather.bulk_delay = {};
    scenario_.AwaitSettled();
    for (const Slot slot : kSlots.Each()) {
      const bool may_be_torn = !had_a_sound_disk && cut_at - hung_at > kLagWithoutAlarm;
      Judge(slot, had_a_sound_disk ? cut_at - kDiskLag : hung_at - kDiskLag, may_be_torn);
    }
    return Conclude(scenario_, Losses::kBeyondPromise);
  }

 private:
  struct Write {
    Instant acknowledged_at;
    // A member with a sound disk, which then ran until the cut, had it.
    bool is_on_a_sound_disk = false;
  };

  Instant now() const { return scenario_.world.now(); }
  static std::string Key(Slot slot, size_t write, char half) {
    return KeyIn(slot, fmt::format("{}{}", half, write));
  }

  void WriteSome(size_t count) {
    for (; count > 0; --count) {
      const Slot slot = random_.Between(kSlots.first, kSlots.last);
      const size_t write = writes_[slot].size();
      const std::string value(100, '.');
      scenario_.Await("a write", [&] {
        return scenario_.Ask({"MSET", Key(slot, write, 'a'), value, Key(slot, write, 'b'), value})
            .starts_with('+');
      });
      const bool is_on_a_sound_disk =
          std::ranges::any_of(cluster_.TabletOf(slot).members, [&](NodeId member) {
            return cluster_.TabletOf(slot).started &&
                   cluster_.disk(NumberOf(member)).front().health == FakeFolder::Health::kSound;
          });
      writes_[slot].push_back({now(), is_on_a_sound_disk});
    }
  }

  void ChangeMembers() {
    const Tablet before = cluster_.TabletOf(kSlots.first);
    if (has_crashed_ || random_.Chance(0.7)) {
      return scenario_.MoveSlots(true, cluster_.shape().servers > 6 && random_.Chance(0.5));
    }
    has_crashed_ = true;
    const NodeId member = random_.Pick(before.members);
    scenario_.faults.Crash(scenario_.ServerOf(member));
    for (auto& [slot, writes] : writes_) {
      for (Write& write : writes) write.is_on_a_sound_disk = false;
    }
    scenario_.Await("a repair", [&] {
      const Tablet& tablet = cluster_.TabletOf(kSlots.first);
      return tablet.started && !Includes(tablet.members, member);
    });
  }

  void CutPowerAndRecover() {
    if (first_cut_at_ == Instant{}) first_cut_at_ = now();
    scenario_.CutPower();
    scenario_.MendDisks();
    scenario_.RunFor(20ms);
    scenario_.faults.EndAll();
    scenario_.world.network.weather.bulk_delay = random_.Scale(1ms, 60ms);
    scenario_.RunFor(3s);
    scenario_.Recover();
  }

  bool Has(const std::string& key) {
    std::string reply;
    scenario_.Await("a read", [&] {
      return (reply = scenario_.Ask({"EXISTS", key})).starts_with(':');
    });
    return reply.starts_with(":1");
  }

  void Judge(Slot slot, Instant saved_through, bool may_be_torn) {
    const bool is_named =
        std::ranges::any_of(cluster_.ActiveCoordinator()->admin()->Status().torn_slots,
                            [&](SlotRange slots) { return slots.Contains(slot); });
    Expect(!is_named || may_be_torn, "slot {} is named as torn", slot);
    bool lacks_one = false;
    const std::vector<Write>& writes = writes_[slot];
    for (size_t i = 0; i < writes.size(); ++i) {
      const bool has = Has(Key(slot, i, 'a'));
      const bool is_whole = has == Has(Key(slot, i, 'b')) && !(has && lacks_one);
      Expect(is_whole || is_named, "slot {} has its write {} without all that came before", slot,
             i);
      const Instant at = writes[i].acknowledged_at;
      const bool is_saved =
          at < saved_through || (writes[i].is_on_a_sound_disk &&
                                 at < first_cut_at_ - (lacks_one ? kYouthOnDisk : kDiskLag));
      Expect(has || !is_saved, "slot {} has lost its write {}, which was saved", slot, i);
      lacks_one |= !has;
    }
  }

  Random& random_;
  DiskScenario scenario_;
  Cluster& cluster_;
  std::map<Slot, std::vector<Write>> writes_;
  bool has_crashed_ = false;
  Instant first_cut_at_{};
};

}  // namespace

Tally RunGapSwarm(World& world) { return GapSwarm(world).Run(); }

}  // namespace gimbal::sim
