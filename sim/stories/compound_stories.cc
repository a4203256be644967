// Hashes, transactions and scans, while their slot moves.

#include <algorithm>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// One connection, which keeps its watches from one call to the next.
class Conversation {
 public:
  Conversation(Story& s, NodeId node) : client_(s.world, s.cluster), to_(Address::Of(node)) {}

  // Pipelines the commands, and awaits the last.
  Awaited Say(std::initializer_list<std::string_view> lines) {
    Awaited last;
    for (const std::string_view line : lines) {
      last = std::make_shared<std::optional<std::string>>();
      client_.Call(to_, false, Story::Parse(line),
                   [last](auto reply) { last->emplace(reply.value_or("")); });
    }
    return last;
  }

 private:
  Client client_;
  const Address to_;
};

constexpr std::string_view kAborted = "*-1\r\n";

void AHashKeepsTheFieldsThatHaveNotArrived(Story& s) {
  s.See("HSET k kept 1 counted 41", ":2");
  s.See("HSET other kept 1", ":1");
  const auto bulk = s.Lose<SlotPull>();
  Conversation client(s, s.MoveTo(s.Outsider()));
  s.See("HSET k added 2", ":1");
  s.See("HINCRBY k counted 1", ":42");
  s.See(client.Say({"MULTI", "HSET other added 2", "HLEN k", "HLEN other", "EXEC"}),
        "*3\r\n:1\r\n:3\r\n:2\r\n");
}

void AWatchHoldsWhileItsKeyIsPulled(Story& s) {
  s.See("SET k old", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  Conversation client(s, s.MoveTo(s.Outsider()));
  s.See(client.Say({"WATCH k", "MULTI", "SET k mine", "EXEC"}), "*1\r\n+OK");
  s.See(client.Say({"WATCH k"}), "+OK");
  s.See("SET k theirs", "+OK");
  s.See(client.Say({"MULTI", "SET k mine", "EXEC"}), kAborted);
}

// The key comes and goes at another server, and leaves no trace.
void AWatchOfAnAbsentKeyEndsWithItsEpoch(Story& s) {
  const NodeId home = s.tablet().Owner();
  Conversation client(s, home);
  s.See(client.Say({"WATCH k"}), "+OK");
  s.MoveTo(s.Outsider());
  s.See("SET k passing", "+OK");
  s.See("DEL k", ":1");
  s.MoveTo(NumberOf(home));
  s.See(client.Say({"MULTI", "SET k mine", "EXEC"}), kAborted);
}

// The first page reaches the story's slot, unless it has to wait before that.
Awaited BeginScan(Story& s, NodeId node) {
  return s.console.Send(Address::Of(node), {"SCAN", "0", "MATCH", "{*}k"});
}

void ExpectTheKeyListed(Story& s, const Awaited& page) {
  Expect(s.Await(page).find(KeyIn(Story::kSlot, "k")) != std::string::npos, "the key was missed");
}

void AScanWaitsForAFillingSlot(Story& s) {
  s.See("SET k old", "+OK");
  auto bulk = s.Lose<SlotPull>();
  const Awaited page = BeginScan(s, s.MoveTo(s.Outsider()));
  s.RunFor(20ms);
  bulk.Lift();
  ExpectTheKeyListed(s, page);
}

// The new owner has the key's tombstone in its store, and its acknowledged successor only pending.
void AScanSeesAnInheritedKeyAboveItsTombstone(Story& s) {
  s.LengthenPromises(s.tablet().Owner());
  s.See("SET k old", "+OK");
  const Tablet before = s.tablet();
  const auto bulk = s.Lose<SlotPull>();
  s.Crash(before.members[2]);
  s.AwaitEpochAfter(before.epoch);
  s.See("DEL k", ":1");
  s.RunFor(200ms);
  s.See("SET k new", "+OK");
  s.Crash(before.Owner());
  s.Await("a successor", [&] { return s.tablet().Owner() != before.Owner(); });
  s.RunFor(10ms);
  Expect(!s.tablet().started, "the entry is not pending any more");
  ExpectTheKeyListed(s, BeginScan(s, s.tablet().Owner()));
}

// The number in a reply to SLOTCOUNT.
int64_t CountIn(std::string_view reply) {
  Expect(reply.starts_with("*2\r\n"), "SLOTCOUNT answered {}", reply);
  return IntegerIn(reply.substr(4, reply.find('\r', 4) - 2));
}

// More than the workload beside a story has.
constexpr int kManyKeys = 1000;

Command SetManyKeys(Slot slot) {
  Command mset{"MSET"};
  for (int key = 0; key < kManyKeys; ++key) {
    mset.insert(mset.end(), {KeyIn(slot, fmt::format("many{}", key)), "v"});
  }
  return mset;
}

void ACountWaitsForAFillingSlot(Story& s) {
  Expect(s.Ask(SetManyKeys(Story::kSlot + 1)).starts_with("+OK"), "the keys were not stored");
  auto bulk = s.Lose<SlotPull>();
  const NodeId owner = s.MoveTo(s.Outsider());
  s.See(s.BeginAt(owner, "DBSIZE"), "-TRYAGAIN 50 a slot is still being copied");
  const Awaited count = s.BeginAt(owner, "SLOTCOUNT k");
  s.SeeWaiting(count);
  bulk.Lift();
  s.AwaitSettled();
  Expect(CountIn(s.Await(s.BeginAt(owner, "SLOTCOUNT k"))) >= kManyKeys, "keys were not counted");
}

// The write is to a later slot of the tablet, and its entry is still pending at both members.
void ACountSeesPendingWrites(Story& s) {
  const Tablet tablet = s.tablet();
  const auto acks = s.Hold<Ack>(20ms, To(tablet.Owner()));
  Client client(s.world, s.cluster);
  const auto send = [&](NodeId node, const Command& command) {
    Awaited reply = std::make_shared<std::optional<std::string>>();
    client.Call(Address::Of(node), node != tablet.Owner(), command,
                [reply](auto text) { reply->emplace(text.value_or("")); });
    return reply;
  };
  send(tablet.Owner(), SetManyKeys(Story::kSlot + 1));
  const Awaited at_owner = send(tablet.Owner(), Story::Parse("SLOTCOUNT k"));
  Expect(CountIn(s.Await(at_owner)) >= kManyKeys, "the owner missed the connection's write");
  const Awaited at_backup = send(tablet.members[1], Story::Parse("SLOTCOUNT k"));
  Expect(CountIn(s.Await(at_backup)) >= kManyKeys, "the backup missed an acknowledged write");
}

// An entry of all the keys that a step visits could stall the shard, or outgrow a message.
void AFlushOfLargeKeysMakesSmallEntries(Story& s) {
  for (int key = 0; key < 40; ++key) s.See(fmt::format("SET {:060000} v", key), "+OK");
  const auto large = s.Lose<Append>([](const Envelope& envelope) {
    return std::ranges::any_of(envelope.As<Append>()->entries, [](const EntryView& entry) {
      return entry.records.size() > kValueBytesMax;
    });
  });
  for (int step = 0; step < 10; ++step) s.See("SLOTFLUSH k 0", "*3");
  s.See("SLOTDUMP k 0", "*2\r\n:0\r\n$0");
}

// XXH3 multiplies the second word of these keys by zero, because the first is that of its secret.
// A scan cannot stop among keys of one hash.
void KeysThatWereMadeToCollideDoNot(Story& s) {
  Command mset{"MSET"};
  for (int key = 0; key < 1000; ++key) {
    const std::string tag = KeyIn(Story::kSlot, "");
    mset.push_back(fmt::format("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe{:08}{:>16}", key, tag));
    mset.push_back("v");
  }
  Expect(s.Ask(mset).starts_with("+OK"), "the keys were not stored");
  Expect(!s.Do("SLOTFLUSH k 0").starts_with("*3\r\n:0\r\n"), "one step deleted every key");
}

// Every run ends by checking that all copies have the cluster's order of keys.
void AMemberAwaitsTheClustersSecret(Story& s) {
  const ServerNumber newcomer = s.Outsider();
  s.faults.Crash(s.cluster.server(newcomer));
  s.AwaitSettled();
  auto maps = s.Lose<MapUpdate>([=](const Envelope& e) { return NumberOf(e.to) == newcomer; });
  s.cluster.StartServer(newcomer);
  s.Await("the newcomer to join", [&] { return s.cluster.HasEveryServer(); });
  bool offered = false;
  const auto installs = s.Watch<Install>([&](const Envelope& envelope, const Install&) {
    offered |= NumberOf(envelope.to) == newcomer;
  });
  s.Move({.slots = Story::kSlots, .to = NameOf(newcomer), .way = Way::kCopyFirst});
  s.Await("an install", [&] { return offered; });
  s.RunFor(100ms);
  maps.Lift();
  s.AwaitSettled();
}

// WATCH waits for the write before it, and what follows is not even read meanwhile.
void APipelineAroundAWatchIsAnsweredInTime(Story& s) {
  const NodeId owner = s.tablet().Owner();
  Conversation client(s, owner);
  auto acks = s.Lose<Ack>(To(owner));
  const auto appends = s.Lose<Append>([](const Envelope& envelope) {
    return std::ranges::any_of(envelope.As<Append>()->entries, [](const EntryView& entry) {
      return entry.records.ends_with("stuck");
    });
  });
  const Awaited first = client.Say({"SET k slow"});
  const Awaited last = client.Say({"WATCH k", "MULTI", "SET k stuck", "EXEC"});
  s.RunFor(1s);
  acks.Lift();
  s.RunFor(1s);
  s.See(first, "+OK");
  Expect(last->has_value(), "no answer within 2 s");
}

}  // namespace

std::vector<Script> CompoundStories() {
  return {{"a-hash-keeps-the-fields-that-have-not-arrived", AHashKeepsTheFieldsThatHaveNotArrived},
          {"a-watch-holds-while-its-key-is-pulled", AWatchHoldsWhileItsKeyIsPulled},
          {"a-watch-of-an-absent-key-ends-with-its-epoch", AWatchOfAnAbsentKeyEndsWithItsEpoch},
          {"a-scan-waits-for-a-filling-slot", AScanWaitsForAFillingSlot},
          {"a-scan-sees-an-inherited-key-above-its-tombstone",
           AScanSeesAnInheritedKeyAboveItsTombstone},
          {"a-count-waits-for-a-filling-slot", ACountWaitsForAFillingSlot},
          {"a-count-sees-pending-writes", ACountSeesPendingWrites},
          {"a-flush-of-large-keys-makes-small-entries", AFlushOfLargeKeysMakesSmallEntries},
          {"keys-that-were-made-to-collide-do-not", KeysThatWereMadeToCollideDoNot},
          {"a-member-awaits-the-clusters-secret", AMemberAwaitsTheClustersSecret},
          {"a-pipeline-around-a-watch-is-answered-in-time", APipelineAroundAWatchIsAnsweredInTime}};
}

}  // namespace gimbal::sim
