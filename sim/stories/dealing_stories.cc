// Faults while the balancer moves a copy from one shard of a server to another.

#include "sim/stories/disk_steps.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// The filling member whose donor is on its own server.
std::optional<NodeId> FillerBesideItsDonor(const Tablet& tablet) {
  for (const NodeId filler : tablet.filling) {
    for (const NodeId donor : tablet.donors) {
      if (donor.server == filler.server && donor != filler) return filler;
    }
  }
  return std::nullopt;
}

struct Dealt {
  Tablet tablet;
  NodeId filler;
};

void SwitchBalancer(Story& s, bool on) {
  Expect(s.Insist([=](Admin& admin, auto done) { admin.SetBalancer(on, done); }).ok(),
         "the balancer was not switched");
}

Command OnDealtKey(Slot slot, std::string name) { return {std::move(name), KeyIn(slot, "dealt")}; }

// Makes the story's slots hot, and calls `hurt` while one of them is on its way between two shards.
void WhileACopyIsDealt(Story& s, absl::FunctionRef<void(const Dealt&)> hurt) {
  for (const Slot slot : Story::kSlots.Each()) s.Ask(OnDealtKey(slot, "INCR"));
  auto stalled = s.Lose<SlotChunk>([&](const Envelope& envelope) {
    return std::ranges::any_of(
        s.cluster.map().Overlapping(Story::kSlots),
        [&](const Tablet& tablet) { return FillerBesideItsDonor(tablet) == envelope.to; });
  });
  SwitchBalancer(s, true);
  std::optional<Dealt> dealt;
  for (int round = 0; !dealt; ++round) {
    Expect(round < 1000, "no copy was dealt to another shard");
    for (const Slot slot : Story::kSlots.Each()) s.console.Send({"SET", KeyIn(slot, "hot"), "x"});
    s.RunFor(20ms);
    for (const Tablet& tablet : s.cluster.map().Overlapping(Story::kSlots)) {
      const std::optional<NodeId> filler = FillerBesideItsDonor(tablet);
      if (filler && tablet.started) dealt = {tablet, *filler};
    }
  }
  SwitchBalancer(s, false);
  const auto see_all = [&](std::string_view reply) {
    for (const Slot slot : Story::kSlots.Each())
      s.See(s.console.Send(OnDealtKey(slot, "INCR")), reply);
  };
  see_all(":2");
  hurt(*dealt);
  s.RunFor(kRecoveryBound);
  see_all(":3");
  stalled.Lift();
  s.faults.EndAll();
  s.AwaitSettled();
  see_all(":4");
}

void ADealtCopysServerCrashes(Story& s) {
  WhileACopyIsDealt(s, [&](const Dealt& dealt) {
    s.Crash(dealt.filler);
    const Nodes& members = dealt.tablet.members;
    s.Crash(members[0] == dealt.filler ? members[1] : members[0]);
  });
}

// Its older writes are on one shard, and its newer ones on the other.
void ADealtCopyIsTheLastOne(Story& s) {
  WhileACopyIsDealt(s, [&](const Dealt& dealt) {
    for (const NodeId member : dealt.tablet.members) {
      if (member != dealt.filler) s.Crash(member);
    }
  });
}

void ADealtCopysServerIsPaused(Story& s) {
  WhileACopyIsDealt(s, [&](const Dealt& dealt) {
    s.Pause(dealt.filler);
    s.RunFor(1s);
    s.faults.EndAll();
  });
}

void ADealtCopyOutlastsAShutdown(Story& s) {
  WhileACopyIsDealt(s, [&](const Dealt&) {
    ShutDown(s);
    s.faults.EndAll();
  });
}

void ADealtCopyOutlastsAPowerCut(Story& s) {
  WhileACopyIsDealt(s, [&](const Dealt&) {
    LetTheDisksCatchUp(s);
    CrashEveryServer(s);
    s.faults.EndAll();
    s.RunFor(kRecoveryBound);
    s.Recover();
  });
}

}  // namespace

std::vector<Script> DealingStories() {
  const Shape shape{.shards = 4};
  const Shape with_disks{.shards = 4, .disks = true};
  return {{"a-dealt-copys-server-crashes", ADealtCopysServerCrashes, shape},
          {"a-dealt-copy-is-the-last-one", ADealtCopyIsTheLastOne, shape},
          {"a-dealt-copys-server-is-paused", ADealtCopysServerIsPaused, shape},
          {"a-dealt-copy-outlasts-a-shutdown", ADealtCopyOutlastsAShutdown, with_disks},
          {"a-dealt-copy-outlasts-a-power-cut", ADealtCopyOutlastsAPowerCut, with_disks}};
}

}  // namespace gimbal::sim
