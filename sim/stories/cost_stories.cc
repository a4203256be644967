// What a move may cost. The simulator knows no speed, but it can count messages and round trips.

#include <algorithm>
#include <map>
#include <set>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// 50,000 misses a second over a 1 ms round trip, each key asked for by two clients.
void PriorityPullsAreBatched(Story& s) {
  constexpr size_t kKeys = 5000;
  const auto bulk = s.Lose<SlotPull>();
  s.world.network.weather.latency = 500us;
  s.MoveTo(s.Outsider());
  size_t pulls = 0;
  std::set<std::string> asked;
  const auto watch = s.Watch<KeyPull>([&](const Envelope&, const KeyPull& pull) {
    ++pulls;
    for (const KeyAsk& ask : pull.asks) {
      Expect(ask.slot != Story::kSlot || asked.emplace(ask.key).second, "a key was pulled twice");
    }
  });
  std::vector<Awaited> replies;
  for (size_t key = 0; key < kKeys; ++key) {
    for (int client = 0; client < 2; ++client) {
      replies.push_back(s.Begin(fmt::format("GET {}", key)));
    }
    s.RunFor(20us);
  }
  Expect(pulls <= kKeys / 10, "{} pulls in 100 ms", pulls);
  s.RunFor(6ms);
  for (const Awaited& reply : replies) Expect(*reply == Story::kNil, "a backlog grew");
  s.Saw("key_pull.shared");
}

// Answers are slow or lost, and the keys lie two moves back.
void NoKeyIsPulledTwiceAtOnce(Story& s) {
  constexpr int kKeys = 20;
  constexpr Duration kSlowness = 10ms;
  // A little less than the puller waits for an answer, since clocks drift.
  constexpr Duration kGivenUpAfter = 49ms;
  for (int key = 0; key < kKeys; ++key) s.See(fmt::format("SET {} old", key), "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  const NodeId owner = s.MoveTo(s.Outsider(), /*new_backups=*/true);

  struct Asked {
    uint64_t pull = 0;
    Instant until;
  };
  std::map<std::string, Asked> asked;
  const auto pulls = s.Watch<KeyPull>([&](const Envelope& envelope, const KeyPull& pull) {
    for (const KeyAsk& ask : pull.asks) {
      if (envelope.from != owner || ask.slot != Story::kSlot) continue;
      Asked& last = asked[std::string(ask.key)];
      Expect(last.until <= s.world.now(), "{} is being pulled already", ask.key);
      last = {pull.id, s.world.now() + kGivenUpAfter};
    }
  });
  const auto slow = s.Hold<KeyReply>(kSlowness, To(owner));
  const auto lost = s.Lose<KeyReply>([&](const Envelope& envelope) {
    const uint64_t id = envelope.As<KeyReply>()->id;
    if (envelope.to != owner) return false;
    if (id % 5 == 0) return true;
    for (auto& [key, last] : asked) {
      if (last.pull == id) last.until = s.world.now() + kSlowness;
    }
    return false;
  });

  std::vector<Awaited> replies;
  for (int i = 0; i < 20 * kKeys; ++i, s.RunFor(250us)) {
    replies.push_back(s.Begin(fmt::format("GET {}", i % kKeys)));
  }
  for (const Awaited& reply : replies) s.See(reply, "old");
  Expect(lost.hits() > 0, "no answer was lost");
  s.Saw("key_pull.went_on_to_an_older_donor");
}

// The only donor within reach loses one answer, but gives a later one.
void ADonorThatAnswersIsNotAvoided(Story& s) {
  s.See("SET k precious", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  const NodeId donor = s.tablet().Owner();
  const NodeId owner = s.MoveTo(s.Outsider());
  const auto unreachable = s.Lose<KeyPull>([&](const Envelope& pull) { return pull.to != donor; });
  // By the end of this, the other two have been tried and have timed out.
  for (int key = 0; key < 5; ++key, s.RunFor(100ms)) {
    s.See(s.BeginAt(owner, fmt::format("GET {}", key)), Story::kNil);
  }

  auto lost = s.Lose<KeyReply>([](const Envelope& reply) {
    return std::ranges::any_of(reply.As<KeyReply>()->answers, [](const KeyAnswer& answer) {
      return answer.record.find("precious") != std::string::npos;
    });
  });
  const Awaited read = s.BeginAt(owner, "GET k");
  s.Await("the answer to be lost", [&] { return lost.hits() > 0; });
  lost.Lift();
  s.See(s.BeginAt(owner, "GET later"), Story::kNil);
  const size_t misdirected = unreachable.hits();
  s.See(read, "precious");
  Expect(unreachable.hits() == misdirected, "a silent donor was asked before one that answers");
}

// A sweep sends a chunk for each stretch of log that it reads, whatever it finds there.
void AMoveReadsOnlyItsOwnSlots(Story& s) {
  s.See("SET k x", "+OK");
  for (int i = 0; i < 200; ++i) {
    const Slot neighbour = i % 2 == 0 ? Story::kSlot - 1 : Story::kSlot + 1;
    s.Ask({"SET", KeyIn(neighbour, std::to_string(i)), std::string(1000, 'x')});
  }
  const auto chunks = s.Hold<SlotChunk>(1us);
  s.Move({.slots = {Story::kSlot, Story::kSlot}, .to = NameOf(s.Outsider())});
  s.AwaitSettled();
  Expect(chunks.hits() <= 2, "one small record took {} chunks", chunks.hits());
}

// Sorted records crowd into the first tables of an index that was not made ready for all of them.
void AFillerIsToldOfOnceRecordsToo(Story& s) {
  constexpr uint32_t kWrites = 20;
  for (uint32_t i = 1; i <= kWrites; ++i) s.Do(fmt::format("SETV k v ONCE 7 {}", i));
  uint32_t announced = 0;
  const auto watch = s.Watch<SlotChunk>([&](const Envelope&, const SlotChunk& chunk) {
    for (const SlotPart& part : chunk.parts) {
      if (part.slot == Story::kSlot) announced = part.record_count;
    }
  });
  s.MoveTo(s.Outsider());
  s.AwaitSettled();
  Expect(announced > kWrites, "the donor announced {} records", announced);
}

void NoRequestWaitsBehindBulkData(Story& s) {
  s.See("SET k old", "+OK");
  s.RunFor(200ms);
  s.world.network.weather.bulk_delay = 200ms;
  s.MoveTo(s.Outsider());
  const Instant began = s.world.now();
  s.See("SET k new GET", "old");
  const Duration took = s.world.now() - began;
  Expect(took < 10ms, "a pull and a write took {} ms", took / 1ms);
  s.world.network.weather.bulk_delay = {};
}

// Each of the three donors misses one pull. Timeouts that doubled each time would take 350 ms.
void ALostPullDoesNotSlowTheNextDonor(Story& s) {
  s.traffic.Hush();
  s.See("SET k v", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.RunFor(200ms);
  int pulls = 0;
  const auto lost = s.Lose<KeyPull>([&](const Envelope&) { return ++pulls <= 3; });
  const Awaited reply = s.Begin("GET k");
  s.RunFor(250ms);
  Expect(pulls == 4, "{} pulls were sent", pulls);
  s.See(reply, "v");
}

}  // namespace

std::vector<Script> CostStories() {
  return {{"a-lost-pull-does-not-slow-the-next-donor", ALostPullDoesNotSlowTheNextDonor},
          {"priority-pulls-are-batched", PriorityPullsAreBatched},
          {"no-key-is-pulled-twice-at-once", NoKeyIsPulledTwiceAtOnce},
          {"a-donor-that-answers-is-not-avoided", ADonorThatAnswersIsNotAvoided},
          {"a-move-reads-only-its-own-slots", AMoveReadsOnlyItsOwnSlots},
          {"a-filler-is-told-of-once-records-too", AFillerIsToldOfOnceRecordsToo},
          {"no-request-waits-behind-bulk-data", NoRequestWaitsBehindBulkData}};
}

}  // namespace gimbal::sim
