// A request that is run again must get nearer to its end.

#include <algorithm>
#include <string>
#include <vector>

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

std::string LongName(int number) { return fmt::format("{:0>160}", number); }

// Gives the command that many long names, each followed by `suffix`.
void AddLongNames(Story& s, std::string_view command, int count, std::string_view suffix = "") {
  for (int i = 0; i < count;) {
    std::string line(command);
    for (const int end = i + 200; i < end; ++i) line += fmt::format(" {}{}", LongName(i), suffix);
    s.See(line, ":");
  }
}

// At a new owner that gets nothing but what requests pull.
void SeeAfterFewPulls(Story& s, const Command& command, std::string_view expected, int pulls_max) {
  int pulls = 0;
  const auto counting = s.Watch<KeyPull>([&](const Envelope&, const KeyPull& pull) {
    pulls += std::ranges::count(pull.asks, Story::kSlot, &KeyAsk::slot) > 0 ? 1 : 0;
  });
  s.See(s.console.Send(command), expected);
  Expect(pulls <= pulls_max, "{} took {} pulls", command.front(), pulls);
}

Command ScriptOn(std::string_view key, std::string source) {
  return {"EVAL", std::move(source), "1", KeyIn(Story::kSlot, key)};
}

void RandomChoicesSettleInAMove(Story& s) {
  s.traffic.Hush();
  AddLongNames(s, "SADD s", 4000);
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  SeeAfterFewPulls(s, Story::Parse("SRANDMEMBER s 10"), "*10\r\n", 8);
  SeeAfterFewPulls(s, Story::Parse("SPOP s 10"), "*10\r\n", 16);
  SeeAfterFewPulls(s, ScriptOn("r", "return redis.call('incr', KEYS[1] .. math.random(1e9))"), ":1",
                   4);
}

void AKeyNamedByTheTimeIsMadeInAMove(Story& s) {
  s.traffic.Hush();
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  const auto slow = s.Hold<KeyPull>(2ms);
  SeeAfterFewPulls(
      s, ScriptOn("t", "return redis.call('incr', KEYS[1] .. table.concat(redis.call('time')))"),
      ":1", 16);
}

// The first script needs so many pulls that it keeps its time, and then the second passes it.
void AScriptsTimeIsNotBeforeThatOfAnEarlierOne(Story& s) {
  s.traffic.Hush();
  const std::string stamp =
      "local t = redis.call('time') t = t[1] * 1e6 + t[2] "
      "return t >= tonumber(redis.call('getset', KEYS[1], t) or 0) and 1 or 0";
  Command chain{"MSET"};
  for (int i = 0; i < 30; ++i) {
    chain.insert(chain.end(), {KeyIn(Story::kSlot, fmt::format("t{}", i)), std::to_string(i + 1)});
  }
  s.See(s.console.Send(chain), "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  s.See("SET t 0", "+OK");
  const auto slow = s.Hold<KeyPull>(5ms);
  const Awaited first = s.console.Send(
      ScriptOn("t", "local i = 0 while i do i = redis.call('get', KEYS[1] .. i) end " + stamp));
  s.RunFor(100ms);
  s.See(s.console.Send(ScriptOn("t", stamp)), ":1");
  s.See(first, ":1");
}

void ManyFieldsAreDeletedInAMove(Story& s) {
  s.traffic.Hush();
  AddLongNames(s, "HSET h", 4000, " v");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  Command deletion = Story::Parse("HDEL h");
  for (int i = 0; i < 600; ++i) deletion.push_back(LongName(i));
  SeeAfterFewPulls(s, deletion, ":600", 20);
  s.See("HKEYS h", "*3400\r\n");
}

void ATransactionPopsManyElementsInAMove(Story& s) {
  s.traffic.Hush();
  AddLongNames(s, "RPUSH l", 2000);
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  Command pops = Story::Parse("TRANSACT l 0");
  for (int i = 0; i < 1000; ++i) pops.insert(pops.end(), {"2", "LPOP", KeyIn(Story::kSlot, "l")});
  SeeAfterFewPulls(s, pops, "*1000\r\n$160\r\n" + LongName(0), 100);
  s.See("LPOP l", LongName(1000));
}

// Before its keys have arrived they look absent, and the commands then all succeed.
void ABatchStopsAtAnErrorThatOnlyAPullShows(Story& s) {
  s.traffic.Hush();
  s.See("SET count 5", "+OK");
  s.See("SET text words", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  Command batch = Story::Parse("TRANSACT count UNTILERROR");
  for (const char* key : {"count", "text", "later"}) {
    batch.insert(batch.end(), {"2", "INCR", KeyIn(Story::kSlot, key)});
  }
  SeeAfterFewPulls(s, batch, "*2\r\n:1\r\n-ERR value is not an integer", 4);
  s.See("GET count", "6");
  s.See("EXISTS later", ":0");
}

// One more key has expired whenever the owner has answered about the last.
void AScriptAtABackupChasesNoExpiringKeys(Story& s) {
  constexpr size_t kKeys = 1000;
  s.traffic.Hush();
  Command read{"EVAL_RO", "for _, k in ipairs(KEYS) do redis.call('get', k) end return 1",
               std::to_string(kKeys)};
  for (size_t i = 0; i < kKeys; ++i) {
    read.push_back(KeyIn(Story::kSlot, std::to_string(i)));
    s.Begin(fmt::format("SET {} alive PX {}", i, 1000 + 3 * i));
  }
  s.RunFor(1100ms);
  const auto slow = s.Hold<ExpiryWanted>(5ms);
  s.See(s.console.Send(Address::Of(s.tablet().members[1]), read, /*read_only=*/true), ":1");
}

void ABackupCountsAHashWhoseFieldsKeepExpiring(Story& s) {
  s.traffic.Hush();
  Command writes = Story::Parse("TRANSACT h 0");
  for (int i = 0; i < 3000; ++i) {
    writes.insert(writes.end(), {"8", "HSETEX", KeyIn(Story::kSlot, "h"), "PX",
                                 std::to_string(1000 + i), "FIELDS", "1", std::to_string(i), "v"});
  }
  s.See(s.console.Send(writes), "*3000");
  s.RunFor(1100ms);
  const auto slow = s.Hold<Append>(5ms);
  s.See(s.console.Send(Address::Of(s.tablet().members[1]), Story::Parse("HLEN h"),
                       /*read_only=*/true),
        ":");
}

// The read goes on as of a time before the second key was written.
void AHeldReadShowsNoLongerLifeThanWasGiven(Story& s) {
  s.traffic.Hush();
  s.See("SET gone v PX 10", "+OK");
  s.RunFor(20ms);
  auto lost = s.Lose<ExpiryWanted>();
  const Command read{"EVAL_RO", "redis.call('get', KEYS[1]) return redis.call('pttl', KEYS[2])",
                     "2", KeyIn(Story::kSlot, "gone"), KeyIn(Story::kSlot, "new")};
  const Awaited reply =
      s.console.Send(Address::Of(s.tablet().members[1]), read, /*read_only=*/true);
  s.RunFor(300ms);
  s.See("SET new v PX 10000", "+OK");
  lost.Lift();
  const int64_t life = IntegerIn(s.Await(reply));
  Expect(life <= 10'010, "a key that was given 10 s has {} ms", life);
}

}  // namespace

std::vector<Script> RerunStories() {
  return {
      {"random-choices-settle-in-a-move", RandomChoicesSettleInAMove},
      {"a-key-named-by-the-time-is-made-in-a-move", AKeyNamedByTheTimeIsMadeInAMove},
      {"a-scripts-time-is-not-before-that-of-an-earlier-one",
       AScriptsTimeIsNotBeforeThatOfAnEarlierOne},
      {"many-fields-are-deleted-in-a-move", ManyFieldsAreDeletedInAMove},
      {"a-transaction-pops-many-elements-in-a-move", ATransactionPopsManyElementsInAMove},
      {"a-batch-stops-at-an-error-that-only-a-pull-shows", ABatchStopsAtAnErrorThatOnlyAPullShows},
      {"a-script-at-a-backup-chases-no-expiring-keys", AScriptAtABackupChasesNoExpiringKeys},
      {"a-backup-counts-a-hash-whose-fields-keep-expiring",
       ABackupCountsAHashWhoseFieldsKeepExpiring},
      {"a-held-read-shows-no-longer-life-than-was-given", AHeldReadShowsNoLongerLifeThanWasGiven}};
}

}  // namespace gimbal::sim
