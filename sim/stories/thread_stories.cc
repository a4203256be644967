// A connection's requests for the slots of its server's other threads.

#include <set>

#include "sim/stories/stories.h"
#include "sim/world/describe.h"
#include "wire/timing.h"

namespace gimbal::sim {
namespace {

// A pipeline at the thread next to the slot's owner.
class SiblingsClient {
 public:
  explicit SiblingsClient(Story& s) : s_(s), client_(s.world, s.cluster), at_(s.tablet().Owner()) {
    at_.shard ^= 1;
  }

  void Send(std::string_view line, std::string expected) {
    replies_.emplace_back(Story::SendOn(client_, at_, Story::Parse(line)), std::move(expected));
  }
  void SeeReplies() {
    for (const auto& [reply, expected] : std::exchange(replies_, {})) s_.See(reply, expected);
  }

 private:
  Story& s_;
  Client client_;
  NodeId at_;
  std::vector<std::pair<Awaited, std::string>> replies_;
};

void AReadFollowsItsConnectionsWrite(Story& s) {
  SiblingsClient client(s);
  for (int i = 0; i < 10; ++i) {
    client.Send(fmt::format("SET k {}", i), "+OK");
    client.Send("GET k", fmt::format("$1\r\n{}", i));
    client.SeeReplies();
  }
  s.Saw("request.forwarded_to_a_sibling");
}

void AWatchWorksFromAnotherThread(Story& s) {
  SiblingsClient client(s);
  for (const bool is_changed : {true, false}) {
    client.Send("WATCH k", "+OK");
    client.SeeReplies();
    if (is_changed) s.See("SET k 7", "+OK");
    client.Send("MULTI", "+OK");
    client.Send("INCR k", "+QUEUED");
    client.Send("EXEC", is_changed ? "*-1" : "*1\r\n:8");
    client.SeeReplies();
  }
}

// A write to so large a value is costly, and goes back to its connection from far down a pipeline.
void NoRequestOvertakesOneSentBack(Story& s) {
  SiblingsClient client(s);
  for (int i = 0; i < 20; ++i) client.Send("SET k a", "+OK");
  client.Send("SETRANGE k 299999 b", ":300000");
  client.Send("SET k c", "+OK");
  client.Send("STRLEN k", ":1\r\n");
  client.SeeReplies();
  s.See("STRLEN k", ":1\r\n");
  s.Saw("request.sent_back");
}

// The key arrives after the first write's deadline, and before the second's.
void NoRequestRunsBehindARefusedOne(Story& s) {
  s.See("SET k a", "+OK");
  auto pulls = s.Lose<SlotPull>();
  auto key_pulls = s.Lose<KeyPull>();
  s.MoveTo(s.Outsider());
  SiblingsClient client(s);
  client.Send("APPEND k b", "-TRYAGAIN");
  s.RunFor(1s);
  client.Send("APPEND k c", "-TRYAGAIN");
  s.RunFor(kHoldMax - 900ms);
  pulls.Lift();
  key_pulls.Lift();
  client.SeeReplies();
  client.Send("APPEND k b", ":2");
  client.Send("APPEND k c", ":3");
  client.SeeReplies();
  s.Saw("request.stopped_behind_a_refusal");
}

void AReplicaRelaysAReadOfASlotThatItLacks(Story& s) {
  s.See("SET k v", "+OK");
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  const Topology topology(s.cluster.map(), s.cluster.server(0).info());
  const auto& replicas = topology.GroupOf(Story::kSlot).replicas;
  auto lost = s.Lose<RelayedReply>();
  std::vector<Awaited> reads;
  size_t outsiders = 0;
  for (const ClientNode& replica : replicas) {
    const Address address = Address::Of(replica.address);
    outsiders += std::ranges::count(s.tablet().members, address.server, NumberOf) == 0;
    reads.push_back(s.console.Send(address, Story::Parse("GET k"), /*read_only=*/true));
  }
  s.RunFor(50ms);
  Expect(lost.hits() >= outsiders, "a read was not relayed");
  lost.Lift();
  for (const Awaited& read : reads) s.See(read, "v");
}

// Gives the slot to a server whose replicas lack it, and returns one of those.
Address ReplicaThatLacksTheSlot(Story& s) {
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  const Topology topology(s.cluster.map(), s.cluster.server(0).info());
  for (const ClientNode& replica : topology.GroupOf(Story::kSlot).replicas) {
    const Address address = Address::Of(replica.address);
    if (std::ranges::count(s.tablet().members, address.server, NumberOf) == 0) return address;
  }
  Expect(false, "every replica has the slot");
  return {};
}

void ALargeRelayedReadOutlivesItsMember(Story& s) {
  s.See("SETRANGE k 99999 v", ":100000");
  const Address replica = ReplicaThatLacksTheSlot(s);
  std::optional<NodeId> asked;
  auto large = s.Lose<RelayedRead>([&](const Envelope& envelope) {
    if (!envelope.As<RelayedRead>()->small_only) asked = envelope.to;
    return asked.has_value();
  });
  const Awaited read = s.console.Send(replica, Story::Parse("GET k"), /*read_only=*/true);
  s.Await("the read to be relayed", [&] { return asked.has_value(); });
  large.Lift();
  s.Crash(*asked);
  s.See(read, "$100000");
}

void AReplicaRelaysAPipelineTogetherAndInOrder(Story& s) {
  constexpr size_t kReads = 300;
  s.See("SET n 0", "+OK");
  const Address replica = ReplicaThatLacksTheSlot(s);
  const auto distance = s.Hold<RelayedReply>(20ms);
  Client reader(s.world, s.cluster);
  std::vector<std::string> replies;
  for (size_t i = 0; i < kReads; ++i) {
    reader.Call(replica, /*read_only=*/true, Story::Parse("GET n"),
                [&](auto got) { replies.emplace_back(got.value_or("")); });
  }
  for (int n = 1; n < 10; ++n) {
    s.See(fmt::format("SET n {}", n), "+OK");
    s.RunFor(15ms);
  }
  s.Await("the replies", [&] { return replies.size() == kReads; });
  for (const std::string& reply : replies) Expect(reply.starts_with("$1"), "{}", Describe(reply));
  Expect(std::ranges::is_sorted(replies), "a later read gave an older value");
  Expect(replies.front() != replies.back(), "no write came between the reads");
}

// The backup leaves the tablet between two reads, while the owner still reads past its write.
void ARelayedReadFollowsAReadOfAPendingEntry(Story& s) {
  const auto queries = s.Lose<CommitQuery>();
  s.See("SET k old", "+OK");
  const Nodes members = s.tablet().members;
  const Topology topology(s.cluster.map(), s.cluster.server(0).info());
  const Address replica = Address::Of(topology.GroupOf(Story::kSlot).replicas.front().address);
  const NodeId backup = *std::ranges::find(members, replica.server, NumberOf);
  auto acks = s.Lose<Ack>(To(members[0]));
  const Awaited write = s.Begin("SET k new");
  s.RunFor(10ms);

  Client reader(s.world, s.cluster);
  std::string replies;
  const auto read = [&] {
    reader.Call(replica, /*read_only=*/true, Story::Parse("GET k"),
                [&](auto got) { replies += got.value_or(""); });
    s.RunFor(100ms);
  };
  read();
  s.Move({.slots = Story::kSlots, .to = NameOf(NumberOf(members[0])), .new_backups = true});
  s.Await("the backup to leave", [&] { return !Includes(s.tablet().members, backup); });
  s.RunFor(100ms);
  read();
  acks.Lift();
  s.See(write, "+OK");
  s.RunFor(Connection::kPatience);
  Expect(replies == "$3\r\nnew\r\n$3\r\nnew\r\n", "the reads gave {}", Describe(replies));
  s.Saw("relay.awaited_an_earlier_read");
}

// Reads the slot at each of its replicas, and returns the addresses of all slots' replicas.
std::set<ClientAddress> ReadAtTheReplicas(Story& s, std::string_view value) {
  s.See(fmt::format("SET k {}", value), "+OK");
  s.AwaitSettled();
  s.RunFor(500ms);
  const Topology topology(s.cluster.map(), s.cluster.server(0).info());
  for (const ClientNode& replica : topology.GroupOf(Story::kSlot).replicas) {
    s.See(s.console.Send(Address::Of(replica.address), Story::Parse("GET k"), /*read_only=*/true),
          value);
  }
  std::set<ClientAddress> addresses;
  for (const auto& [id, group] : topology.groups()) {
    Expect(group.slots.empty() || group.replicas.size() == 2, "a primary lacks a replica");
    for (const ClientNode& replica : group.replicas) addresses.insert(replica.address);
  }
  return addresses;
}

void ReplicasKeepTheirAddressesInAMoveAndServeAfterACrash(Story& s) {
  const std::set<ClientAddress> before = ReadAtTheReplicas(s, "first");
  const NodeId owner = s.MoveTo(s.Outsider(), /*new_backups=*/true);
  Expect(ReadAtTheReplicas(s, "moved") == before, "the move has changed the addresses");
  const Epoch epoch = s.tablet().epoch;
  s.Crash(owner);
  s.AwaitEpochAfter(epoch);
  const std::set<ClientAddress> after = ReadAtTheReplicas(s, "repaired");
  Expect(std::ranges::includes(before, after) && after.size() == before.size() - 2,
         "more than the crashed server's addresses have changed");
}

}  // namespace

std::vector<Script> ThreadStories() {
  const Shape two_threads{.shards = 2};
  return {
      {"a-read-follows-its-connections-write", AReadFollowsItsConnectionsWrite, two_threads},
      {"a-watch-works-from-another-thread", AWatchWorksFromAnotherThread, two_threads},
      {"a-replica-relays-a-read-of-a-slot-that-it-lacks", AReplicaRelaysAReadOfASlotThatItLacks,
       two_threads},
      {"a-large-relayed-read-outlives-its-member", ALargeRelayedReadOutlivesItsMember, two_threads},
      {"a-replica-relays-a-pipeline-together-and-in-order",
       AReplicaRelaysAPipelineTogetherAndInOrder, two_threads},
      {"a-relayed-read-follows-a-read-of-a-pending-entry", ARelayedReadFollowsAReadOfAPendingEntry},
      {"replicas-keep-their-addresses-in-a-move-and-serve-after-a-crash",
       ReplicasKeepTheirAddressesInAMoveAndServeAfterACrash,
       {.shards = 2, .version = "0.4.0"}},
      {"no-request-runs-behind-a-refused-one", NoRequestRunsBehindARefusedOne, two_threads},
      {"no-request-overtakes-one-sent-back", NoRequestOvertakesOneSentBack, two_threads}};
}

}  // namespace gimbal::sim
