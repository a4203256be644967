// Disks that the map does not know: etcd has forgotten them, or they are another cluster's.

#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

void TheMapIsRebuiltFromTheDisks(Story& s) {
  const int64_t version = IntegerIn(s.Do("SETV k kept"));
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  s.faults.CrashEveryCoordinator();
  s.RunFor(20ms);
  s.cluster.etcd().values.clear();
  Recover(s);
  s.Saw("coordinator.rebuilt_the_map");
  s.See("GET k", "kept");
  Expect(IntegerIn(s.Do("SETV k new")) > version, "a version fell");
}

void EmptyEtcd(Story& s) {
  s.faults.CrashEveryCoordinator();
  s.RunFor(20ms);
  s.cluster.etcd().values.clear();
}

void ALossIsAcceptedWithoutAMap(Story& s) {
  s.See("SET k kept", "+OK");
  LetTheDisksCatchUp(s);
  const Nodes members = s.tablet().members;
  CrashEveryServer(s);
  EmptyEtcd(s);
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    if (server != NumberOf(members[0])) s.cluster.disk(server) = Disk(1);
  }
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Expect(!TryToRecover(s).ok(), "recover has gone on without most of the slots");
  Expect(s.TryRecovery({.accept_loss = true}).ok(), "the loss was not accepted");
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// Epochs are counted for each tablet, so the disks that are left do not bound a lost slot's.
void AMuchMovedSlotIsLostWithTheMap(Story& s) {
  // So that the workload's slots keep a disk.
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider()), .new_backups = true});
  s.RunFor(10ms);
  s.AwaitSettled();
  const Nodes members = s.tablet().members;
  for (size_t move = 1; s.tablet().epoch < Epoch{1100}; ++move) {
    s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(NumberOf(members[move % 2]))});
    s.AwaitSettled();
  }
  const int64_t version = IntegerIn(s.Do("SETV k lost"));
  LetTheDisksCatchUp(s);
  s.losses = Losses::kBeyondPromise;
  CrashEveryServer(s);
  EmptyEtcd(s);
  for (const NodeId member : members) s.cluster.disk(NumberOf(member)) = Disk(1);
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  Expect(s.TryRecovery({.accept_loss = true}).ok(), "the loss was not accepted");
  s.Await("a map", [&] { return s.cluster.IsRunning(s.tablet().Owner()); });
  s.AwaitSettled();
  Expect(IntegerIn(s.Do("SETV k new")) > version, "a version fell");
}

// `gimbal recover` must be able to say whom it waits for.
void AServerWithoutTheRebuiltMapIsNamed(Story& s) {
  LetTheDisksCatchUp(s);
  CrashEveryServer(s);
  EmptyEtcd(s);
  s.faults.EndAll();
  s.RunFor(kRecoveryBound);
  const auto named = [&] {
    std::vector<std::string> names;
    for (const ServerStatus& server : s.cluster.ActiveCoordinator()->admin()->Status().servers) {
      if (server.lacks_rebuilt_map) names.push_back(server.info.name);
    }
    return names;
  };
  Expect(named().empty(), "a server is named before any rebuild");
  auto maps = s.Lose<MapUpdate>([](const Envelope& e) { return NumberOf(e.to) == 1; });
  s.Order([](Admin& admin) { admin.Recover({}, [](const auto&) {}); });
  s.RunFor(500ms);
  Expect(named() == std::vector{NameOf(1)}, "the status does not name the server");
  maps.Lift();
  s.AwaitSettled();
  Expect(named().empty(), "a server is named that has the map");
}

// Only the owner, which crashes, knows that the write has committed.
void ARebuiltMapKeepsPendingEntries(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  s.losses = Losses::kBeyondPromise;
  EmptyEtcd(s);
  const Nodes members = s.tablet().members;
  SetHealth(s.cluster.disk(NumberOf(members[0])), FakeFolder::Health::kHung);
  auto commits = s.Lose<Append>([&](const Envelope& envelope) {
    const Append& append = *envelope.As<Append>();
    return envelope.from == members[0] && append.entries.empty();
  });
  s.See(s.BeginAt(members[0], "SET k acknowledged"), "+OK");
  s.Crash(members[0]);
  s.StopEveryServer();
  commits.Lift();
  SetHealthOfEveryDisk(s, FakeFolder::Health::kSound);
  Recover(s);
  s.See("GET k", "acknowledged");
}

// No map says whether a later epoch has acknowledged the write. The backups must not differ.
void ARebuiltMapSpreadsWhatOnlyOneBackupHas(Story& s) {
  s.See("SET k old", "+OK");
  LetTheDisksCatchUp(s);
  s.losses = Losses::kBeyondPromise;
  EmptyEtcd(s);
  const Nodes members = s.tablet().members;
  auto appends = s.Lose<Append>(To(members[1]));
  s.SeeWaiting(s.BeginAt(members[0], "SET k unacknowledged"));
  s.StopEveryServer();
  appends.Lift();
  Recover(s);
  s.See("GET k", "unacknowledged");
  for (const NodeId member : Nodes(s.tablet().members)) {
    s.See(s.BeginAt(member, "GET k"), "unacknowledged");
  }
}

// With another number the keys would have another order, so each slot would have to be copied, and
// the cursor of a backup would skip keys.
void ARebuiltMapKeepsTheClustersNumber(Story& s) {
  const std::string value(20'000, 'v');
  const size_t count = kTight.memory_budget * 6 / 10 / value.size();
  const auto key = [](size_t i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  for (size_t i = 0; i < count; ++i) s.See(s.console.Send({"SET", key(i), value}), "+OK");
  const auto before = s.cluster.SharedMap();
  LetTheDisksCatchUp(s);
  ShutDown(s);
  EmptyEtcd(s);
  Recover(s);
  for (size_t i = 0; i < count; ++i) s.See(s.console.Send({"GET", key(i)}), value);
  Expect(s.cluster.map().cluster() == before->cluster(), "the cluster has another number");
  s.faults.CrashEveryCoordinator();
  s.faults.EndAll();
  s.MoveTo(NumberOf(s.tablet().members[1]));
}

// Its disks may be copies, and the clients of their cluster must not take it for their own.
void ARebuiltMapHasATagOfItsOwn(Story& s) {
  const auto tag_at = [&](NodeId node) {
    return IntegerIn(s.Await(s.console.Send(Address::Of(node), {"GIMBAL", "CLUSTER"}, false)));
  };
  const int64_t before = tag_at(s.tablet().Owner());
  LetTheDisksCatchUp(s);
  ShutDown(s);
  EmptyEtcd(s);
  Recover(s);
  const int64_t after = tag_at(s.tablet().Owner());
  Expect(after != before, "the rebuilt cluster has the tag of the old one");
  s.faults.CrashEveryCoordinator();
  s.Crash(s.tablet().members.back());
  s.faults.EndAll();
  s.RunFor(2 * kRecoveryBound);
  s.AwaitSettled();
  for (const NodeId member : Nodes(s.tablet().members)) {
    Expect(tag_at(member) == after, "the servers have different tags");
  }
}

// The coordinator changes the old map more often than the forgotten one was changed, before any
// server is back. The first to return has given the story's slots away.
void AnOldEtcdIsNoticedHoweverFarItHasCounted(Story& s) {
  s.See("SET k kept", "+OK");
  const FakeEtcd::Values old = s.cluster.etcd().values;
  const MapVersion old_version = s.cluster.map().version();
  const ServerNumber source = NumberOf(s.tablet().Owner());
  s.Move({.slots = s.tablet().slots, .to = NameOf(s.Outsider()), .new_backups = true});
  s.AwaitSettled();
  s.RunFor(1s);
  ShutDown(s);
  const auto newest = s.cluster.SharedMap();
  s.faults.CrashEveryCoordinator();
  s.RunFor(20ms);
  const FakeEtcd::Values right = std::exchange(s.cluster.etcd().values, old);
  s.cluster.observes_maps = false;
  s.cluster.StartCoordinator(0);
  for (MapVersion version = old_version; version <= newest->version(); ++version) {
    const auto change = [on = version % 2 == 0](Admin& admin, Admin::Done done) {
      admin.SetBalancer(on, done);
    };
    Expect(s.Insist(change).ok(), "the map did not change");
  }
  s.cluster.StartServer(source);
  s.RunFor(kRecoveryBound);
  Expect(s.cluster.ActiveCoordinator() == nullptr, "a coordinator takes orders with an old map");
  s.Saw("coordinator.store_behind");

  s.faults.CrashEveryCoordinator();
  s.StopEveryServer();
  s.cluster.etcd().values = right;
  s.cluster.observes_maps = true;
  s.faults.EndAll();
  s.AwaitSettled();
  s.See("GET k", "kept");
}

// The newcomer is recruited and replaced before it has seen a map, so its first names it as a
// donor.
void AnotherClustersDiskIsNoDonor(Story& s) {
  s.See("SET k ours", "+OK");
  const ServerNumber newcomer = s.Outsider();
  s.faults.Crash(s.cluster.server(newcomer));
  s.AwaitSettled();
  {
    World elsewhere(s.world.random.Next(), Verbosity::kSilent);
    Story other(elsewhere, {.disks = true});
    other.MoveTo(newcomer);
    other.AwaitSettled();
    other.RunFor(1s);
    s.cluster.disk(newcomer) = other.cluster.disk(newcomer);
  }
  auto maps = s.Lose<MapUpdate>([&](const Envelope& envelope) {
    return !envelope.to.IsCoordinator() && NumberOf(envelope.to) == newcomer;
  });
  auto bulk = s.Lose<SlotPull>();
  s.cluster.StartServer(newcomer);
  const NodeId node{s.cluster.server(newcomer).info().id, 0};
  s.Await("the newcomer to join", [&] { return s.cluster.HasEveryServer(); });
  s.Move({.slots = Story::kSlots, .to = NameOf(newcomer), .new_backups = true});
  s.Pause(node);
  s.Await("it to be a donor", [&] { return Includes(s.tablet().donors, node); });
  maps.Lift();
  s.faults.EndAll();
  s.AwaitMark("disk.was_another_clusters");
  bulk.Lift();
  s.AwaitSettled();
  s.See("GET k", "ours");
}

void AnotherClustersDiskIsSetAside(Story& s) {
  const ServerNumber owner = NumberOf(s.tablet().Owner());
  s.faults.Crash(s.cluster.server(owner));
  {
    World elsewhere(s.world.random.Next(), Verbosity::kSilent);
    Story other(elsewhere, {.disks = true});
    other.See("SET k foreign", "+OK");
    other.RunFor(1s);
    s.cluster.disk(owner) = other.cluster.disk(owner);
  }
  s.faults.EndAll();
  s.AwaitSettled();
  if (NumberOf(s.tablet().Owner()) != owner) s.MoveTo(owner);
  s.Saw("disk.was_another_clusters");
  s.See("GET k", Story::kNil);
}

}  // namespace

std::vector<Script> RebuildStories() {
  std::vector<Script> scripts{
      {"the-map-is-rebuilt-from-the-disks", TheMapIsRebuiltFromTheDisks},
      {"a-loss-is-accepted-without-a-map", ALossIsAcceptedWithoutAMap},
      {"a-much-moved-slot-is-lost-with-the-map", AMuchMovedSlotIsLostWithTheMap},
      {"a-server-without-the-rebuilt-map-is-named", AServerWithoutTheRebuiltMapIsNamed},
      {"a-rebuilt-map-keeps-pending-entries", ARebuiltMapKeepsPendingEntries},
      {"a-rebuilt-map-spreads-what-only-one-backup-has", ARebuiltMapSpreadsWhatOnlyOneBackupHas},
      {"a-rebuilt-map-has-a-tag-of-its-own", ARebuiltMapHasATagOfItsOwn},
      {"a-rebuilt-map-keeps-the-clusters-number", ARebuiltMapKeepsTheClustersNumber, kTight},
      {"an-old-etcd-is-noticed-however-far-it-has-counted",
       AnOldEtcdIsNoticedHoweverFarItHasCounted},
      {"another-clusters-disk-is-no-donor", AnotherClustersDiskIsNoDonor},
      {"another-clusters-disk-is-set-aside", AnotherClustersDiskIsSetAside}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
