// Hashes, transactions and scans, while their slot moves.

#include "sim/stories/story.h"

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

void AScanWaitsForAFillingSlot(Story& s) {
  s.See("SET k old", "+OK");
  auto bulk = s.Lose<SlotPull>();
  const Address target = Address::Of(s.MoveTo(s.Outsider()));
  const Awaited page = s.console.Send(target, {"SCAN", "0", "MATCH", "{*}k"});
  s.RunFor(20ms);
  bulk.Lift();
  const std::string listed = s.Await(page);
  Expect(listed.find(KeyIn(Story::kSlot, "k")) != std::string::npos, "the key was missed");
}

// WATCH waits for the write before it, and what follows is not even read meanwhile.
void APipelineAroundAWatchIsAnsweredInTime(Story& s) {
  const NodeId owner = s.tablet().Owner();
  Conversation client(s, owner);
  const auto acks = s.Hold<Ack>(1200ms, To(owner));
  const Awaited last = client.Say({"SET k x", "WATCH k", "MULTI", "SET k y", "EXEC"});
  s.RunFor(1s);
  const auto none = s.Lose<Ack>(To(owner));
  s.RunFor(1s);
  Expect(last->has_value(), "no answer within 2 s");
}

}  // namespace

std::vector<Script> CompoundStories() {
  return {{"a-hash-keeps-the-fields-that-have-not-arrived", AHashKeepsTheFieldsThatHaveNotArrived},
          {"a-watch-holds-while-its-key-is-pulled", AWatchHoldsWhileItsKeyIsPulled},
          {"a-watch-of-an-absent-key-ends-with-its-epoch", AWatchOfAnAbsentKeyEndsWithItsEpoch},
          {"a-scan-waits-for-a-filling-slot", AScanWaitsForAFillingSlot},
          {"a-pipeline-around-a-watch-is-answered-in-time", APipelineAroundAWatchIsAnsweredInTime}};
}

}  // namespace gimbal::sim
