// Restarts and maintenance copy nothing, and cost no more safety than they say.

#include "sim/stories/order_steps.h"
#include "sim/stories/return_steps.h"
#include "sim/stories/room_steps.h"

namespace gimbal::sim {
namespace {

void BeginMaintenance(Story& s, const std::string& name, Duration length = 1h) {
  const absl::Status status = TryToPlan(s, {name, PlannedAbsence::kMaintenance, length});
  Expect(status.ok(), "maintenance was refused: {}", status.ToString());
}

// A hung disk is waited for twice: before the copies are handed over, and when it is closed.
void AwaitExitOf(Story& s, ServerProcess& server) {
  s.Await(
      "the server to exit", [&] { return !server.alive(); }, 45s);
}

void StopFor(PlannedAbsence kind, Story& s, NodeId node) {
  if (kind == PlannedAbsence::kMaintenance) BeginMaintenance(s, NameOf(NumberOf(node)));
  s.faults.Terminate(s.ServerOf(node), /*to_restart=*/kind == PlannedAbsence::kRestart);
  AwaitExitOf(s, s.ServerOf(node));
}

// The new ones have heard nothing of a server that has ended, and take a while to be sure of that.
void ReplaceEveryCoordinator(Story& s) {
  s.faults.CrashEveryCoordinator();
  for (uint16_t i = 0; i < s.cluster.shape().coordinators; ++i) s.cluster.StartCoordinator(i);
  s.RunFor(5s);
}

// The first and the last of the three crash for good.
void ExpectTwoCrashesLoseNothing(Story& s, RestingData& data, const Nodes& members) {
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

template <PlannedAbsence kKind, bool kLosesItsCoordinator = false>
void APlannedAbsenceCopiesNothing(Story& s) {
  RestingData data(s);
  const NodeId owner = s.tablet().Owner();
  StopFor(kKind, s, owner);
  data.ChangeOthers();
  // The next one does not know who the owners were.
  if (kLosesItsCoordinator) s.faults.Crash(*s.cluster.ActiveCoordinator());
  s.RunFor(5s);
  s.faults.EndAll();
  kLosesItsCoordinator ? s.AwaitSettled() : data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  for (const NodeId member : Nodes(s.tablet().members)) data.ExpectAllAt(member);
}

void ACleanRestartIsKnownToNewCoordinators(Story& s) {
  RestingData data(s);
  StopFor(PlannedAbsence::kRestart, s, s.tablet().Owner());
  ReplaceEveryCoordinator(s);
  s.faults.EndAll();
  s.AwaitSettled();
  data.ExpectUncopied();
}

void AnOrderMakesAServerRestart(Story& s) {
  const NodeId owner = s.tablet().Owner();
  Expect(TryToPlan(s, {NameOf(NumberOf(owner)), PlannedAbsence::kRestart}).ok(), "it was refused");
  s.Await("the server to be done", [&] { return s.ServerOf(owner).MayStop(); });
  Expect(s.cluster.ShardOf(owner).IsToldToRestart(), "it would not start again");
  Expect(Includes(s.tablet().absentees, owner), "it has given its copy away");
  StopFor(PlannedAbsence::kNone, s, owner);
}

// With a disk the crashes come while it is down. Without one it must not be down with a copy.
void TwoCrashesInARestartLoseNothing(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  data.ChangeOthers();
  if (s.cluster.shape().disks) s.losses = Losses::kBeyondPromise;
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  s.cluster.StartServer(NumberOf(members[1]));
  s.RunFor(kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

template <bool kComesBack>
void ASlotThatAwaitsARestartIsNotCalledLost(Story& s) {
  s.See("SET k v", "+OK");
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  s.losses = Losses::kBeyondPromise;
  s.Crash(members[0]);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  const auto read = [&] { return s.Await(s.BeginAt(s.tablet().Owner(), "GET k")); };
  s.See(s.BeginAt(s.tablet().Owner(), "GET k"), "-TRYAGAIN");
  if (!kComesBack) {
    s.traffic.Hush();
    s.RunFor(1min);
    s.See(s.BeginAt(s.tablet().Owner(), "GET k"), "-CLUSTERDOWN");
  }
  s.cluster.StartServer(NumberOf(members[1]));
  const Instant end = s.world.now() + 20s;
  for (std::string reply; reply != "$1\r\nv\r\n"; reply = read()) {
    Expect(s.world.now() < end, "the slot does not come back");
    Expect(!kComesBack || !reply.starts_with("-CLUSTERDOWN"), "the slot is called lost");
    s.RunFor(1ms);
  }
}

void ARestartWithAFailingDiskHandsItsCopiesOver(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  ServerProcess& server = s.ServerOf(members[1]);
  s.faults.Terminate(server, /*to_restart=*/true);
  Expect(s.RunUntil([&] { return server.MayStop(); }, 10s), "it does not stop");
  SetHealth(s.cluster.disk(server.host()), FakeFolder::Health::kFailing);
  AwaitExitOf(s, server);
  data.ChangeOthers();
  ExpectTwoCrashesLoseNothing(s, data, members);
}

void ARestartWithAHungDiskHandsItsCopiesOver(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  SetHealth(s.cluster.disk(NumberOf(members[1])), FakeFolder::Health::kHung);
  data.ChangeOthers();
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

void ACrashInARestartIsRepaired(Story& s) {
  RestingData data(s);
  // Until its disk has caught up, that alone would start the repair.
  s.RunFor(2s);
  const Nodes members = s.tablet().members;
  s.faults.Terminate(s.ServerOf(members[1]), /*to_restart=*/true);
  AwaitRemoval(s, members[1]);
  s.faults.CrashBeforeAWitness(s.ServerOf(members[1]));
  data.ChangeOthers();
  s.RunFor(kRecoveryBound);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

template <bool kLosesItsCoordinators>
void AMachineThatIsLostInARestartIsRepaired(Story& s) {
  RestingData data(s);
  s.RunFor(2s);
  const Nodes members = s.tablet().members;
  s.faults.Terminate(s.ServerOf(members[1]), /*to_restart=*/true);
  AwaitRemoval(s, members[1]);
  s.Crash(members[1]);
  if (kLosesItsCoordinators) ReplaceEveryCoordinator(s);
  data.ChangeOthers();
  s.RunFor(kRecoveryBound);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

template <void (*kStory)(Story&)>
void FromKeptMemory(Story& s) {
  kStory(s);
  s.Saw("memory.was_adopted");
}

void TwoCrashesBesideKeptMemoryCostUnder2s(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  data.ChangeOthers();
  s.losses = Losses::kBeyondPromise;
  s.Crash(members[0]);
  s.Crash(members[2]);
  const Instant crashed_at = s.world.now();
  s.RunFor(1s);
  s.cluster.StartServer(NumberOf(members[1]));
  s.RunFor(crashed_at + 1900ms - s.world.now());
  data.ExpectAllAt(s.tablet().Owner());
  Expect(s.world.now() < crashed_at + 2s, "the slot was not served within 2 s");
}

void KeptMemoryThatIsLostIsRepaired(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  s.Crash(members[1]);
  data.ChangeOthers();
  s.RunFor(10s + kRecoveryBound);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

void AnHeirOfKeptMemoryHandsItOver(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  data.ChangeOthers();
  s.faults.CrashEveryCoordinator();
  s.cluster.StartServer(NumberOf(members[1]));
  ServerProcess& heir = s.cluster.server(NumberOf(members[1]));
  s.faults.Terminate(heir);
  s.RunFor(3s);
  Expect(heir.alive(), "it has left with a copy that is needed");
  ReplaceEveryCoordinator(s);
  AwaitExitOf(s, heir);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

void AnHeirThatHearsNoCoordinatorTakesItsSeats(Story& s) {
  RestingData data(s);
  const ServerNumber restarted = NumberOf(s.tablet().members[1]);
  StopFor(PlannedAbsence::kRestart, s, s.tablet().members[1]);
  data.ChangeOthers();
  for (uint16_t i = 0; i < s.cluster.shape().coordinators; ++i) {
    s.faults.Cut(restarted, s.cluster.coordinator(i).host(), Direction::kIncoming);
  }
  s.cluster.StartServer(restarted);
  const NodeId heir{s.cluster.server(restarted).info().id};
  const auto is_seated = [&] { return Includes(s.tablet().members, heir) && s.tablet().started; };
  Expect(s.RunUntil(is_seated, kRecoveryBound), "its tablet does not go on with it");
  data.ExpectAllAt(s.tablet().Owner());
}

// The stream must go on from the kept copies, or begin anew if the folder has been emptied.
template <bool kIsEmptied>
void ADiskHasWhatWasKeptBesideIt(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  const ServerNumber restarted = NumberOf(members[1]);
  StopFor(PlannedAbsence::kRestart, s, members[1]);
  if (kIsEmptied) {
    for (FakeFolder& folder : s.cluster.disk(restarted)) {
      const std::vector<std::string> names = *folder.List();
      for (const std::string& name : names) folder.Remove(name).IgnoreError();
      folder.Create("lost+found").IgnoreError();
    }
  }
  s.faults.EndAll();
  s.AwaitSettled();
  s.RunFor(5s);
  data.ChangeOthers();
  s.RunFor(2s);
  s.Saw(kIsEmptied ? "memory.did_not_match_the_disk" : "memory.was_adopted");
  const Copy* held =
      s.cluster.server(restarted).loop(0).shard().tablets().slots()[Story::kSlot].copy.get();
  const uint64_t digest = held == nullptr ? 0 : held->records->Digest();
  MemoryPool pool(s.cluster.shape().memory_budget, MemoryPool::Backing::kHeap);
  Store store(pool);
  uint64_t saved = 0;
  for (const auto& copy :
       LoadFolder(s.cluster.disk(restarted)[0], {NameOf(restarted)}, store).copies) {
    if (copy->slot == Story::kSlot && copy->IsComplete()) saved = copy->records->Digest();
  }
  Expect(saved == digest && (kIsEmptied || digest != 0), "the disk lacks what the memory has");
}

// The slot does not fit twice, and so much of it is deleted that the others cannot tell the
// changes.
template <bool kOthersHaveRoom>
void ARestartedServerKeepsTheThirdCopy(Story& s) {
  const std::string long_name(10'000, 'k');
  const size_t keys = s.cluster.shape().memory_budget * 6 / 10 / long_name.size();
  for (size_t i = 0; i < keys; ++i) s.See(fmt::format("SET {}{} v", i, long_name), "+OK");
  s.RunFor(5s);
  const NodeId restarted = s.tablet().members[2];
  StopFor(PlannedAbsence::kRestart, s, restarted);
  for (size_t i = 0; i < keys / 3; ++i) s.See(fmt::format("DEL {}{}", i, long_name), ":1");
  auto kept = room::HideLackOfMemory(s);
  if (kOthersHaveRoom) kept.Lift();
  s.faults.EndAll();
  const auto count_whole_copies = [&] {
    return std::ranges::count_if(s.cluster.servers(), [](ServerProcess& server) {
      const Copy* copy = server.loop(0).shard().tablets().slots()[Story::kSlot].copy.get();
      return copy != nullptr && (!copy->MayLackKeys() || copy->CompleteOlder() != nullptr);
    });
  };
  s.RunUntil([&] { return count_whole_copies() < 3 || s.tablet().IsSettled(); }, 30s);
  Expect(s.tablet().IsSettled(), "the slot is whole on {} servers", count_whole_copies());
  s.Saw("fill.kept_a_loaded_copy");
}

void AServerThatOverstaysIsRepaired(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  BeginMaintenance(s, NameOf(NumberOf(members[1])), 6s);
  s.faults.CrashBeforeAWitness(s.ServerOf(members[1]));
  s.RunFor(5s);
  data.ChangeOthers();
  data.ExpectUncopied();
  s.RunFor(1s + kRecoveryBound);
  ExpectTwoCrashesLoseNothing(s, data, members);
}

void ACrashInMaintenanceIsRepairedInFull(Story& s) {
  RestingData data(s);
  const Nodes members = s.tablet().members;
  StopFor(PlannedAbsence::kMaintenance, s, members[1]);
  data.ChangeOthers();
  s.Crash(members[0]);
  s.RunFor(1s);
  s.Await(
      "three copies", [&] { return s.tablet().IsSettled(); }, kRecoveryBound);
  s.Crash(members[2]);
  s.RunFor(kRecoveryBound);
  data.ExpectAllAt(s.tablet().Owner());
}

void WithoutADiskMaintenanceCopiesOnce(Story& s) {
  RestingData data(s);
  const NodeId owner = s.tablet().Owner();
  StopFor(PlannedAbsence::kMaintenance, s, owner);
  data.ChangeOthers();
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  Expect(data.receivers() == std::set{NumberOf(owner)}, "another server got a copy");
  data.ExpectAllAt(s.tablet().Owner());
}

void AZoneInMaintenanceCopiesNothing(Story& s) {
  RestingData data(s);
  BeginMaintenance(s, "z1");
  Expect(!TryToPlan(s, {"z2", PlannedAbsence::kMaintenance}).ok(), "a second zone may go too");
  for (ServerProcess& server : s.cluster.servers()) {
    if (server.info().zone == "z1") s.faults.Terminate(server);
  }
  s.Await("the zone to exit", [&] { return !s.faults.AnyLeaving(); });
  data.ChangeOthers();
  s.RunFor(5s);
  s.faults.EndAll();
  data.AwaitTheFirstLayout();
  data.ExpectUncopied();
  for (const NodeId member : Nodes(s.tablet().members)) data.ExpectAllAt(member);
}

}  // namespace

std::vector<Script> PlannedAbsenceStories() {
  using enum PlannedAbsence;
  constexpr Shape kDisks{.disks = true};
  constexpr Shape kKeeps{.keeps_memory = true};
  constexpr Shape kBoth{.disks = true, .keeps_memory = true};
  return {
      {"a-restart-copies-nothing",
       APlannedAbsenceCopiesNothing<kRestart>,
       {.shards = 2, .disks = true}},
      {"a-restart-without-a-disk-copies-nothing",
       FromKeptMemory<APlannedAbsenceCopiesNothing<kRestart>>,
       {.shards = 2, .keeps_memory = true}},
      {"a-restart-with-a-disk-keeps-its-memory",
       FromKeptMemory<APlannedAbsenceCopiesNothing<kRestart>>, kBoth},
      {"two-crashes-beside-kept-memory-cost-under-2-s", TwoCrashesBesideKeptMemoryCostUnder2s,
       kKeeps},
      {"two-crashes-beside-kept-memory-and-a-disk-cost-under-2-s",
       TwoCrashesBesideKeptMemoryCostUnder2s, kBoth},
      {"kept-memory-that-is-lost-is-repaired", KeptMemoryThatIsLostIsRepaired, kKeeps},
      {"an-heir-of-kept-memory-hands-it-over", AnHeirOfKeptMemoryHandsItOver, kKeeps},
      {"an-heir-that-hears-no-coordinator-takes-its-seats",
       AnHeirThatHearsNoCoordinatorTakesItsSeats, kKeeps},
      {"a-disk-goes-on-from-kept-memory", ADiskHasWhatWasKeptBesideIt<false>, kBoth},
      {"kept-memory-is-dropped-with-its-disk", ADiskHasWhatWasKeptBesideIt<true>, kBoth},
      {"maintenance-copies-nothing", APlannedAbsenceCopiesNothing<kMaintenance>, kDisks},
      {"a-restart-outlives-its-coordinator", APlannedAbsenceCopiesNothing<kRestart, true>, kDisks},
      {"a-restart-with-a-hung-disk-hands-its-copies-over", ARestartWithAHungDiskHandsItsCopiesOver,
       kDisks},
      {"an-order-makes-a-server-restart", AnOrderMakesAServerRestart, kDisks},
      {"two-crashes-in-a-restart-lose-nothing", TwoCrashesInARestartLoseNothing, kDisks},
      {"a-slot-that-awaits-a-restart-is-not-called-lost",
       ASlotThatAwaitsARestartIsNotCalledLost<true>, kDisks},
      {"a-slot-is-called-lost-once-a-restart-is-overdue",
       ASlotThatAwaitsARestartIsNotCalledLost<false>, kDisks},
      {"without-disks-two-crashes-in-a-restart-lose-nothing", TwoCrashesInARestartLoseNothing},
      {"a-restart-with-a-failing-disk-hands-its-copies-over",
       ARestartWithAFailingDiskHandsItsCopiesOver, kDisks},
      {"a-crash-in-a-restart-is-repaired", ACrashInARestartIsRepaired, kDisks},
      {"a-machine-that-is-lost-in-a-restart-is-repaired",
       AMachineThatIsLostInARestartIsRepaired<false>, kDisks},
      {"new-coordinators-repair-a-machine-that-was-lost-in-a-restart",
       AMachineThatIsLostInARestartIsRepaired<true>, kDisks},
      {"a-clean-restart-is-known-to-new-coordinators", ACleanRestartIsKnownToNewCoordinators,
       kDisks},
      {"a-restarted-server-keeps-the-third-copy",
       ARestartedServerKeepsTheThirdCopy<true>,
       {.chunk_bytes = 64 * kKiB,
        .memory_budget = 16 * kMiB,
        .disks = true,
        .backlog_bytes = 64 * kMiB}},
      {"a-restarted-server-that-nobody-replaces-keeps-the-third-copy",
       ARestartedServerKeepsTheThirdCopy<false>,
       {.chunk_bytes = 64 * kKiB,
        .memory_budget = 16 * kMiB,
        .disks = true,
        .backlog_bytes = 64 * kMiB}},
      {"a-server-that-overstays-is-repaired", AServerThatOverstaysIsRepaired},
      {"a-crash-in-maintenance-is-repaired-in-full", ACrashInMaintenanceIsRepairedInFull},
      {"without-a-disk-maintenance-copies-once", WithoutADiskMaintenanceCopiesOnce},
      {"a-zone-in-maintenance-copies-nothing",
       AZoneInMaintenanceCopiesNothing,
       {.zones = 3, .disks = true}}};
}

}  // namespace gimbal::sim
