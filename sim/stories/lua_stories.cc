// Lua scripts, while their slot moves or its owner crashes.

#include <string>

#include "crypto/secrets.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

Command Eval(std::string source, std::string verb = "EVAL") {
  return {std::move(verb), std::move(source), "1", KeyIn(Story::kSlot, "k")};
}

// Each key names the next, so the script misses one key in each run, after it has written.
void AScriptThatMissesKeysTakesEffectOnce(Story& s) {
  const auto key = [](std::string_view name) { return KeyIn(Story::kSlot, name); };
  s.See("SET k " + key("second"), "+OK");
  s.See("SET second " + key("third"), "+OK");
  s.See("SET third found", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  const NodeId target = s.MoveTo(s.Outsider());
  const Command follow = Eval(R"(
      redis.call('incr', KEYS[1] .. 'runs')
      return redis.call('get', redis.call('get', redis.call('get', KEYS[1]))))");
  s.See(s.console.Send(follow), "found");
  s.Crash(target);
  s.AwaitEpochAfter(s.tablet().epoch);
  s.See("GET kruns", "1");
}

void ALongChainOfKeysHurriesACappedMove(Story& s) {
  constexpr int kLinks = 3000;
  Command chain{"MSET"};
  for (int i = 0; i < kLinks; ++i) {
    chain.push_back(KeyIn(Story::kSlot, i == 0 ? "k" : std::to_string(i)));
    chain.push_back(KeyIn(Story::kSlot, std::to_string(i + 1)));
  }
  s.See(s.console.Send(chain), "+OK");
  const Epoch epoch = s.tablet().epoch;
  s.Move({.slots = Story::kSlots, .to = NameOf(s.Outsider()), .rate_max = 1000});
  s.AwaitEpochAfter(epoch);
  int pulls = 0;
  const auto watch = s.Watch<KeyPull>([&](const Envelope&, const KeyPull&) { ++pulls; });
  s.See(s.console.Send(Eval(
            "local k, n = KEYS[1], -1 while k do k, n = redis.call('get', k), n + 1 end return n")),
        ":3000");
  const SlotTable& slots = s.cluster.ShardOf(s.tablet().Owner()).tablets().slots();
  // The chain's last key may come a few chunks before the slot's last.
  Expect(s.RunUntil([&] { return slots[Story::kSlot].copy->IsComplete(); }, 10ms),
         "the slot was not hurried");
  Expect(pulls < kLinks / 3, "the script waited for one key after another");
}

void AHeldScriptOutlivesAFlushOfTheCache(Story& s) {
  s.See("SET k 41", "+OK");
  const auto bulk = s.Lose<SlotPull>();
  const Address target = Address::Of(s.MoveTo(s.Outsider()));
  const std::string source = "return redis.call('incr', KEYS[1])";
  const Command by_name = Eval(Sha1InHex(source), "EVALSHA");
  s.See(s.console.Send(by_name), "-NOSCRIPT");
  s.See(s.console.Send(target, {"SCRIPT", "LOAD", source}), Sha1InHex(source));
  auto keys = s.Lose<KeyPull>();
  const Awaited held = s.console.Send(target, by_name);
  s.SeeWaiting(held);
  s.See(s.console.Send(target, {"SCRIPT", "FLUSH"}), "+OK");
  keys.Lift();
  s.See(held, ":42");
}

void AScriptThatFailsChangesNothing(Story& s) {
  s.See("SET k old", "+OK");
  for (const std::string ending : {"error('no')", "while true do end"}) {
    s.See(s.console.Send(Eval("redis.call('set', KEYS[1], 'new') " + ending)), "-ERR");
    s.See("GET k", "old");
  }
}

void AReturnedErrorIsAnOutcome(Story& s) {
  Command once = {"ONCE", "1", "1", "0"};
  for (const std::string& word :
       Eval("return redis.error_reply('LIMIT ' .. redis.call('incr', KEYS[1]))")) {
    once.push_back(word);
  }
  s.See(s.console.Send(once), "-LIMIT 1");
  s.Crash(s.tablet().Owner());
  s.AwaitEpochAfter(s.tablet().epoch);
  s.See("GET k", "1");
  s.See(s.console.Send(once), "-LIMIT 1");
  s.See("GET k", "1");
}

// The members' wall clocks disagree, so a key that a script has called absent may look alive to a
// backup unless its deletion was logged.
void AFailedScriptStillLogsAnExpiry(Story& s) {
  const Command require = Eval("if not redis.call('get', KEYS[1]) then error('absent') end");
  const Nodes members = s.tablet().members;
  // The workload's keys would live too long by a clock that is so wrong, so they end first.
  s.traffic.Hush();
  s.RunFor(2s);
  // By the backups' time the key lives on, so only a logged deletion ends it there.
  const auto early = s.MisleadAboutTime(members[0], 300ms);
  s.RunFor(500ms);
  s.See("SET k alive PX 30", "+OK");
  while (!s.Await(s.console.Send(require)).starts_with("-ERR user_script")) {
  }
  for (const NodeId backup : {members[1], members[2]})
    s.See(s.BeginAt(backup, "GET k"), Story::kNil);
}

void AFailedScriptStillLogsAFieldsExpiry(Story& s) {
  const Command require = Eval("if not redis.call('hget', KEYS[1], 'f') then error('absent') end");
  const Nodes members = s.tablet().members;
  s.See("HSET k lasting v", ":1");
  s.See("HSETEX k PX 30 FIELDS 1 f alive", ":1");
  while (!s.Await(s.console.Send(require)).starts_with("-ERR user_script")) {
  }
  for (const NodeId backup : {members[1], members[2]}) {
    s.See(s.BeginAt(backup, "HGET k f"), Story::kNil);
  }
}

}  // namespace

std::vector<Script> LuaStories() {
  return {{"a-script-that-misses-keys-takes-effect-once", AScriptThatMissesKeysTakesEffectOnce},
          {"a-long-chain-of-keys-hurries-a-capped-move", ALongChainOfKeysHurriesACappedMove},
          {"a-held-script-outlives-a-flush-of-the-cache", AHeldScriptOutlivesAFlushOfTheCache},
          {"a-script-that-fails-changes-nothing", AScriptThatFailsChangesNothing},
          {"a-returned-error-is-an-outcome", AReturnedErrorIsAnOutcome},
          {"a-failed-script-still-logs-an-expiry", AFailedScriptStillLogsAnExpiry},
          {"a-failed-script-still-logs-a-fields-expiry", AFailedScriptStillLogsAFieldsExpiry}};
}

}  // namespace gimbal::sim
