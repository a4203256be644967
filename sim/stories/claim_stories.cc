// A copy goes only as far as it can prove, and nobody is told of a commit that the teller would not
// show.

#include "sim/scenario/format1_files.h"
#include "sim/stories/disk_steps.h"

namespace gimbal::sim {
namespace {

// A backup stalls, and the next epoch commits a write that it never got.
class MissedWrite {
 public:
  explicit MissedWrite(Story& s) : s_(s), client_(s.world, s.cluster) {
    s.See("SET k old", "+OK");
    LetTheDisksCatchUp(s);
    s.Pause(away);
    const std::string reply = s.Await(Send(Story::Parse("SETV k new")));
    version = Version{static_cast<uint64_t>(IntegerIn(reply))};
  }

  // On the write's connection.
  Awaited Send(const Command& command) { return Story::SendOn(client_, owner, command); }

  void ExpectItCaughtUp() {
    s_.Await("the backup to get its seat back", [&] {
      return std::ranges::count(s_.tablet().members, NumberOf(away), NumberOf) > 0 &&
             s_.tablet().started;
    });
    chunks_.Lift();
    s_.AwaitSettled();
    for (const NodeId member : Nodes(s_.tablet().members))
      s_.See(s_.BeginAt(member, "GET k"), "new");
  }

 private:
  Story& s_;
  Client client_;

 public:
  const NodeId owner = s_.tablet().Owner();
  const NodeId away = s_.tablet().members[2];
  Version version{};

 private:
  Obstacle entries_ = s_.Lose<Append>([this, epoch = s_.tablet().epoch](const Envelope& e) {
    const Append& append = *e.As<Append>();
    return e.to == away && append.tablet.epoch == epoch && !s_.ServerOf(away).running();
  });
  // The repair must not end without it.
  Obstacle chunks_ = s_.Lose<SlotChunk>();
};

void WaitAofLetsAReturningBackupCatchUp(Story& s) {
  MissedWrite write(s);
  const auto queries = s.Watch<SyncQuery>([&](const Envelope&, const SyncQuery& query) {
    for (const LogPoint& point : query.points) {
      Expect(!point.slots.Contains(Story::kSlot) || point.version != write.version,
             "an inherited entry's version was sent as a commit point");
    }
  });
  s.faults.EndAll();
  s.Await("the backup to be up", [&] { return s.cluster.map().IsLive(write.away.server); });
  s.See(write.Send({"WAITAOF", "1", "0", "1000"}), "*2\r\n:1\r\n");
  write.ExpectItCaughtUp();
}

// A server of 0.2.0 asks like this.
void AQueryAboutAnEntryChangesNoCopy(Story& s) {
  MissedWrite write(s);
  auto installs = s.Lose<Install>(To(write.away));
  s.faults.EndAll();
  s.Await("its seal", [&] {
    return s.cluster.ShardOf(write.away).tablets().slots()[Story::kSlot].replica == nullptr;
  });
  s.world.network.Send(write.owner, write.away,
                       SyncQuery{{{{Story::kSlot, Story::kSlot}, write.version}}});
  s.RunFor(5ms);
  installs.Lift();
  write.ExpectItCaughtUp();
}

void AnUpgradeLetsAReturningBackupCatchUp(Story& s) {
  MissedWrite write(s);
  s.faults.Isolate(NumberOf(write.away));
  s.ServerOf(write.away).Resume();
  s.losses = Losses::kBeyondPromise;
  Expect(s.Insist([](Admin& admin, auto done) { admin.ShutDown(true, done); }).ok(), "no shutdown");
  s.StopEveryServer();
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server) {
    RewriteInFormat1(s.cluster.disk(server));
  }
  s.faults.EndAll();
  write.ExpectItCaughtUp();
}

// One turn of the owner finds more acknowledged than it may apply.
void AnOwnerTellsOnlyWhatItHasApplied(Story& s) {
  const NodeId owner = s.tablet().Owner();
  const NodeId backup = s.tablet().members[1];
  s.traffic.Hush();
  // Until no entry is guarded.
  s.RunFor(7s);
  s.See("SET k old", "+OK");
  std::vector<std::pair<NodeId, Ack>> acks;
  auto held = s.Lose<Ack>([&](const Envelope& e) {
    if (e.to == owner) acks.emplace_back(e.from, *e.As<Ack>());
    return e.to == owner;
  });
  for (const Tablet& tablet : s.cluster.map().tablets()) {
    if (tablet.Owner() != owner || tablet.slots.Contains(Story::kSlot)) continue;
    const std::string value(kMiB, 'v');
    s.console.Send({"SET", KeyIn(tablet.slots.first, "large"), value});
  }
  s.BeginAt(owner, "SET k new");
  s.RunFor(30ms);
  std::ranges::stable_partition(
      acks, [](const auto& ack) { return !ack.second.tablet.slots.Contains(Story::kSlot); });
  const Replica& replica = *s.cluster.ShardOf(owner).tablets().slots()[Story::kSlot].replica;
  std::optional<Version> told;
  const auto replies = s.Watch<CommitReply>(
      [&](const Envelope&, const CommitReply& reply) { told = reply.everywhere; });
  ShardLoop& loop = s.ServerOf(owner).loop(owner.shard);
  loop.Post([&] {
    for (const auto& [from, ack] : acks) loop.shard().OnMessage(from, ack);
    loop.shard().OnMessage(backup, CommitQuery{replica.ref(), 0, replica.last()});
  });
  Expect(s.RunUntil([&] { return told.has_value(); }, 1s), "the query got no answer");
  Expect(replica.commit() < replica.last(), "the turn applied everything");
  Expect(told <= replica.commit(), "a backup may show a write that its owner reads past");
  held.Lift();
}

}  // namespace

std::vector<Script> ClaimStories() {
  constexpr Shape kDisks{.disks = true};
  return {
      {"waitaof-lets-a-returning-backup-catch-up", WaitAofLetsAReturningBackupCatchUp, kDisks},
      {"a-query-about-an-entry-changes-no-copy", AQueryAboutAnEntryChangesNoCopy, kDisks},
      {"an-upgrade-lets-a-returning-backup-catch-up", AnUpgradeLetsAReturningBackupCatchUp, kDisks},
      {"an-owner-tells-only-what-it-has-applied",
       AnOwnerTellsOnlyWhatItHasApplied,
       {.tablets_per_shard = 4, .memory_budget = uint64_t{64} << 30}}};
}

}  // namespace gimbal::sim
