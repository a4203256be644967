// What Redis also does is compared with Redis itself, in tests/commands.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "base/once.h"
#include "command/fake_node.h"
#include "command/script/processor_clock_testing.h"
#include "crypto/secrets.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

class ScriptTest : public testing::Test {
 protected:
  std::string Run(const std::vector<std::string_view>& request) { return node_.Run(request); }
  std::string Eval(std::string_view source) { return Run({"eval", source, "1", "k"}); }

  const ProcessorClock clock_;
  FakeNode node_;
};

TEST_F(ScriptTest, AllItsWritesAreOneCommit) {
  EXPECT_EQ(Eval("redis.call('set', KEYS[1], 1) redis.call('set', '{k}2', 2) "
                 "return redis.call('incr', KEYS[1])"),
            ":2\r\n");
  EXPECT_EQ(node_.commits, 1);
}

TEST_F(ScriptTest, AnErrorUndoesOnlyThatScriptsWrites) {
  for (const std::string ending :
       {"error('x')", "error(redis.error_reply('NO way'))", "redis.call('hget', 'k', 'f')",
        "local t = {} t[1] = t return t"}) {
    node_("multi");
    node_("set k before");
    Eval("redis.call('set', 'k', 'inside') " + ending);
    node_("append k +after");
    EXPECT_THAT(node_("exec"), StartsWith("*3\r\n+OK\r\n-")) << ending;
    EXPECT_EQ(node_("get k"), "$12\r\nbefore+after\r\n");
  }
}

TEST_F(ScriptTest, AnErrorThatItReturnsKeepsItsWrites) {
  const std::string limiter = "return redis.error_reply('LIMIT ' .. redis.call('incr', KEYS[1]))";
  EXPECT_EQ(Eval(limiter), "-LIMIT 1\r\n");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(Run({"once", "1", "1", "0", "eval", limiter, "1", "k"}), "-LIMIT 2\r\n");
  }
  EXPECT_EQ(node_("get k"), "$1\r\n2\r\n");
}

TEST_F(ScriptTest, ItsOwnErrorIsAnOutcomeForTheLibraryEvenWithoutAWrite) {
  const std::string gate = "return redis.call('getdel', 'k') or redis.error_reply(ARGV[1])";
  const auto attempt = [&](uint64_t sequence, const std::string& error) {
    return Run({"once", "1", std::to_string(sequence), "0", "eval", gate, "1", "k", error});
  };
  const auto runs_again = [&](uint64_t sequence, const std::string& error) {
    node_("del k");
    const std::string first = attempt(sequence, error);
    node_("set k open");
    return attempt(sequence, error) != first;
  };
  EXPECT_FALSE(runs_again(once::kPrivateSequencesFrom, "SHUT now"));
  EXPECT_TRUE(runs_again(once::kPrivateSequencesFrom + 1, "ERR shut"));
  EXPECT_TRUE(runs_again(1, "SHUT now"));
}

TEST_F(ScriptTest, AnErrorThatComesWithWritesDoesNotSayThatNothingWasApplied) {
  for (const std::string error :
       {"redis.pcall('incrby', 'k', 'x')", "redis.pcall('lpush', 'k', 1)",
        "redis.pcall('setv', 'k', 1, 'nx')", "redis.pcall('setv', 'k', 1, 'once', 1, '1@9000000')",
        "redis.error_reply('limited')", "{err = 'TRYAGAIN 5'}"}) {
    node_("set k 1");
    EXPECT_THAT(Eval("redis.call('incr', 'k') return " + error), StartsWith("-APPLIED ")) << error;
    EXPECT_THAT(Eval("redis.call('del', '{k}absent') return " + error), Not(HasSubstr("APPLIED")));
    EXPECT_THAT(Eval("redis.call('incr', 'k') error(" + error + ")"), Not(HasSubstr("APPLIED")));
    EXPECT_EQ(node_("get k"), "$1\r\n2\r\n");
  }
}

TEST_F(ScriptTest, ItsOwnErrorSaysAppliedOnlyIfWritesStay) {
  const std::string error = "redis.error_reply('APPLIED already')";
  EXPECT_EQ(Eval("return " + error), "-ERR APPLIED already\r\n");
  EXPECT_THAT(Eval("redis.call('incr', 'k') error(" + error + ")"), StartsWith("-ERR APPLIED"));
  EXPECT_EQ(Eval("redis.call('incr', 'k') return " + error), "-APPLIED already\r\n");
  EXPECT_EQ(node_("get k"), "$1\r\n1\r\n");
}

TEST_F(ScriptTest, ItsOwnErrorMakesNoLibraryRunItAgain) {
  for (const std::string error :
       {"READONLY account", "MASTERDOWN x", "MOVED_OUT x", "ASK_TOO_LOW 5"}) {
    const std::string end = "return redis.error_reply('" + error + "')";
    EXPECT_EQ(Eval("redis.call('incr', 'k') " + end), "-APPLIED " + error + "\r\n");
    EXPECT_EQ(Eval(end), "-ERR " + error + "\r\n");
  }
}

TEST_F(ScriptTest, TheRefusalOfAnInnerNameIsNotTakenForThatOfItsOwn) {
  EXPECT_THAT(Eval("return redis.pcall('setv', 'k', 1, 'once', 1, '1@9000000')"),
              StartsWith("-ERR ERR the time in ONCE"));
}

// As in Redis 7.2 and later. 7.0 gives 17 digits.
TEST_F(ScriptTest, ANumberIsPassedInItsShortestForm) {
  for (const auto& [number, text] :
       std::vector<std::pair<std::string, std::string>>{{"19.99", "19.99"},
                                                        {"0.1", "0.1"},
                                                        {"1.7e18", "1700000000000000000"},
                                                        {"1e100", "1e+100"}}) {
    Eval("redis.call('set', 'k', " + number + ")");
    EXPECT_EQ(node_("get k"), fmt::format("${}\r\n{}\r\n", text.size(), text));
  }
}

TEST_F(ScriptTest, ACommandMayHaveAsManyArgumentsAsLuaCanUnpack) {
  EXPECT_EQ(Eval("local t = {} for i = 1, 7997 do t[i] = i end return redis.call('rpush', 'k', "
                 "unpack(t))"),
            ":7997\r\n");
}

TEST_F(ScriptTest, ItStaysInItsSlotAndItsRights) {
  EXPECT_THAT(node_("eval return 2 a b"), StartsWith("-CROSSSLOT"));
  EXPECT_THAT(Eval("return redis.call('get', 'other')"), HasSubstr("outside the slot"));
  EXPECT_THAT(Run({"eval", "return redis.call('get', 'k')", "0"}), HasSubstr("outside the slot"));
  EXPECT_THAT(Run({"eval_ro", "redis.call('del', 'k')", "1", "k"}), HasSubstr("read-only scripts"));
  EXPECT_THAT(Eval("#!lua flags=no-writes\nredis.call('del', 'k')"),
              HasSubstr("read-only scripts"));
  for (const char* name : {"flushall", "multi", "exec", "eval", "once", "transact", "stamp"}) {
    EXPECT_THAT(Eval(fmt::format("redis.call('{}', 'k', 1, 'k')", name)), HasSubstr("not allowed"));
  }
  node_("multi");
  EXPECT_THAT(node_("eval return 0"), HasSubstr("not allowed"));
  node_("discard");
  node_.client.rights = Rights::kRead;
  EXPECT_THAT(Eval("return 1"), StartsWith("-NOPERM"));
  EXPECT_EQ(Run({"eval_ro", "return 1", "1", "k"}), ":1\r\n");
}

TEST_F(ScriptTest, ItCannotForgeWhatClientsActOn) {
  EXPECT_EQ(Eval("return {err = 'MOVED 1 evil:1'}"), "-ERR MOVED 1 evil:1\r\n");
  EXPECT_THAT(Eval("error({err = 'UNCERTAIN x'})"), StartsWith("-ERR UNCERTAIN"));
  EXPECT_THAT(Eval("error({err = 'MOVED\\n1\\revil:1'})"), StartsWith("-ERR MOVED 1 evil:1"));
  EXPECT_EQ(Eval("return {err = 'LARGE x'}"), "-ERR LARGE x\r\n");
  EXPECT_EQ(Eval("return {ok = 'a\\r\\n+b'}"), "+a  +b\r\n");
}

TEST_F(ScriptTest, EvalShaWorksUnderOnceAndTransact) {
  const std::string source = "return redis.call('incr', KEYS[1])";
  const std::string sha = Sha1InHex(source);
  EXPECT_THAT(node_("once 1 1 0 evalsha " + sha + " 1 k"), StartsWith("-NOSCRIPT"));
  Run({"script", "load", source});
  EXPECT_EQ(node_("once 1 1 0 evalsha " + sha + " 1 k"), ":1\r\n");
  EXPECT_EQ(node_("once 1 2 0 transact k 0 2 incr k 4 evalsha " + sha + " 1 k"),
            "*2\r\n:2\r\n:3\r\n");
  // A repeat at a new owner, which has never seen the script.
  node_("script flush");
  EXPECT_EQ(node_("once 1 1 0 evalsha " + sha + " 1 k"), ":1\r\n");
}

TEST_F(ScriptTest, ARepeatThatCarriesPatternsFindsItsOutcomeAfterAFlush) {
  const std::string source = "return redis.call('incr', KEYS[1])";
  const std::string name = "#!keys k\n" + Sha1InHex(source);
  Run({"script", "load", source});
  EXPECT_EQ(Run({"once", "1", "1", "0", "evalsha", name, "1", "k"}), ":1\r\n");
  node_("script flush");
  EXPECT_EQ(Run({"once", "1", "1", "0", "evalsha", name, "1", "k"}), ":1\r\n");
}

TEST_F(ScriptTest, ShortRequestsCannotExpandWithoutBound) {
  const std::string source(kScriptBytesMax, ' ');
  EXPECT_THAT(Eval(source + ' '), HasSubstr("too large"));
  Eval(source);
  std::string request = "transact k 0";
  for (int i = 0; i < 200; ++i) request += " 4 evalsha " + Sha1InHex(source) + " 1 k";
  EXPECT_THAT(node_(request), HasSubstr("too large"));
}

TEST_F(ScriptTest, AFloodOfEvalsPushesOutOnlyOtherEvals) {
  Run({"script", "load", "return 1"});
  Eval("return 2");
  for (int i = 0; i < 10'000; ++i) Eval(fmt::format("return 3 -- {}", i));
  EXPECT_EQ(Run({"script", "exists", Sha1InHex("return 1"), Sha1InHex("return 2")}),
            "*2\r\n:1\r\n:0\r\n");
}

TEST_F(ScriptTest, NothingLeadsOutOfTheSandbox) {
  for (const char* name :
       {"io", "debug", "package", "require", "load", "loadstring", "dofile", "loadfile", "getfenv",
        "setfenv", "newproxy", "collectgarbage", "coroutine", "print"}) {
    EXPECT_THAT(Eval(fmt::format("return {}", name)), HasSubstr("nonexistent global"));
  }
  EXPECT_EQ(Eval("return string.dump or ('').dump or os.execute or os.getenv or os.exit"),
            "$-1\r\n");
  EXPECT_THAT(Eval("\x1bLuaQ"), HasSubstr("bytecode"));
  EXPECT_THAT(Eval("#!lua\n\x1bLuaQ"), HasSubstr("Error compiling"));
  EXPECT_THAT(Eval("return unpack({}, -2^31, 2^31 - 1)"), HasSubstr("too many results"));
  // Lua 5.1.5 as first released overflows its stack here (CVE-2014-5461).
  std::string names = "a0";
  for (int i = 1; i < 190; ++i) names += fmt::format(",a{}", i);
  EXPECT_EQ(Eval("local function f(" + names + ", ...) local x end f() return 1"), ":1\r\n");
}

TEST_F(ScriptTest, NoScriptLeavesAnythingForTheNext) {
  for (const char* attempt :
       {"x = 1", "_G.x = 1", "rawset(_G, 'x', 1)", "string.x = 1", "rawset(redis, 'call', 1)",
        "table.insert(math, 1)", "setmetatable(cjson, {})", "getmetatable('').__index.x = 1",
        "getmetatable(_G).__index.x = 1", "KEYS = 1", "setmetatable(cjson.null, {})",
        "rawget(_G, 'math').x = 1", "select(2, pairs(math)).x = 1", "rawget(_G, '_G').x = 1"}) {
    EXPECT_THAT(Eval(attempt), StartsWith("-ERR")) << attempt;
  }
  Eval("KEYS.x = 1 ARGV[1] = 1");
  EXPECT_EQ(Eval("return KEYS.x or ARGV[1]"), "$-1\r\n");
  const std::string draw = "local r = math.random(2^30) math.randomseed(1) return r";
  Eval(draw);
  EXPECT_NE(Eval(draw), Eval(draw));
}

// The clock stands still here, so the estimates alone must stop each of these.
TEST_F(ScriptTest, OneThatOverrunsGetsAnErrorAndChangesNothing) {
  for (const std::string overrun : {
           "while true do end",
           "local function f() return f() end f()",
           "while true do pcall(function() while true do end end) end",
           "pcall(string.rep, '', 2^31 - 1)",
           "xpcall(function() while true do end end, function() while true do end end)",
           "xpcall(error, function() while true do end end)",
           "while true do redis.pcall('get', 'k') end",
           "string.find(('a'):rep(40), ('a*'):rep(40) .. 'b')",
           "string.gsub(('('):rep(1e5), '%b()', '')",
           "string.gsub(('a'):rep(1e5), 'x*', ('%0'):rep(1e5))",
           "for _ in ('a'):rep(1e5):gmatch('[' .. ('b'):rep(1e5) .. ']') do end",
           "table.insert({}, -2^31, 1)",
           "local f = ('x'):rep(1e6) while true do struct.size(f) end",
           "local t = {} for i = 1, 6e4 do t[i] = i * 7919 % 60013 end table.sort(t)",
           "local t = {} for i = 1, 60 do t = {t, t} end cjson.encode(t)",
           "local t = {} for i = 1, 16 do t = {t, t, t, t, t, t} end cmsgpack.pack(t)",
           "cjson.decode('[' .. ('{\"a\":1'..(',\"a\":1'):rep(99)..'},'):rep(4e3) .. '1]')",
           "local t = {} for i = 1, 11 do t = {t, t, t, t, t, t} end return t",
           "local s, t = ('0'):rep(1e6), {} for i = 1, 7000 do t[i] = s end math.max(unpack(t))",
           "local s = ('0'):rep(1e6) for i = 1, 9 do redis.call('set', '{k}' .. i, s) end",
       }) {
    EXPECT_EQ(Eval("redis.call('set', 'k', 1) " + overrun), fmt::format("-{}\r\n", kTooMuchWork))
        << overrun;
    EXPECT_EQ(node_("exists k"), ":0\r\n");
  }
  EXPECT_EQ(Eval("return 1"), ":1\r\n");
}

TEST_F(ScriptTest, ItCannotCatchTheEndOfItsMemory) {
  for (const std::string hoard :
       {"local s = 'a' while true do s = s .. s end",
        "local s, t = ('a'):rep(1e5), {} for i = 1, 1e4 do t[i] = i .. s end",
        "local t = {('a'):rep(1e5)} for i = 1, 9 do t = {t, t} end cjson.encode(t)"}) {
    EXPECT_THAT(Eval("redis.call('set', 'k', 1) pcall(function() " + hoard + " end)"),
                HasSubstr("out of memory"))
        << hoard;
    EXPECT_EQ(node_("exists k"), ":0\r\n");
  }
}

TEST_F(ScriptTest, ItsGarbageDoesNotCountAgainstItsMemory) {
  const std::string megabyte(1'000'000, 'x');
  const std::string source =
      "local kept, bytes = {}, 0 for i = 1, ARGV[2] do kept[i] = -i .. ARGV[1] end "
      "for i = 1, ARGV[3] do bytes = bytes + #(i .. ARGV[1]) end return 1";
  EXPECT_EQ(Run({"eval", source, "1", "k", megabyte, "0", "40"}), ":1\r\n");
  EXPECT_EQ(Run({"eval", source, "1", "k", megabyte, "12", "20"}), ":1\r\n");
  EXPECT_THAT(Run({"eval", source, "1", "k", megabyte, "17", "0"}), HasSubstr("out of memory"));
}

TEST_F(ScriptTest, DeepNestingIsAnError) {
  for (const char* nesting :
       {"local function f() return 1 + f() end f()",
        "local function f() ('a'):gsub('.', f) end f()", "('a'):rep(1e4):find(('a?'):rep(1e4))",
        "cjson.decode(('['):rep(1e5))", "local t = {} t[1] = t cjson.encode(t)",
        "cmsgpack.unpack(('\\145'):rep(1e5))"}) {
    EXPECT_THAT(Eval(nesting), HasSubstr("script: ")) << nesting;
  }
}

// By the estimates alone, each of these would run for between seconds and hours.
TEST_F(ScriptTest, SlowInstructionsAreStoppedByProcessorTime) {
  node_.script_clock = &clock_;
  std::string jumps = "local a = a";
  while (jumps.size() < kScriptBytesMax - 8) jumps += " or a";
  for (const std::string& overrun : std::vector<std::string>{
           "local a = ('\\0'):rep(1e5) a = a .. a .. a .. a while a <= a do end",
           "local a = ('0'):rep(1e6) while true do local b = a + 1 end",
           "local a = ('0'):rep(1e6) while true do local b = a .. a end",
           "local a = ('0'):rep(1e6) while true do a:upper() end",
           "local p = ('a'):rep(4000) local t = {} for i = 1e5, 2e5 do t[i] = i .. p end",
           "local t = {} for i = 1, 1e5 do t[i] = 1e300 end while true do table.concat(t) end",
           "local t = {} for i = 1, 1e5 do t[i] = 1 end for i = 1, 1e5 - 1 do t[i] = nil end "
           "while true do next(t) end",
           "local t = setmetatable({}, {__concat = table.maxn}) for i = 1, 1e5 do t[i] = 1 end "
           "while true do local _ = t .. t .. t .. t .. t .. t .. t .. t end",
           jumps,
       }) {
    const Duration began = clock_.ThreadTime();
    EXPECT_THAT(Eval(overrun), StartsWith("-ERR")) << overrun.substr(0, 80);
    EXPECT_LT(clock_.ThreadTime() - began, 20 * kRequestWorkMax) << overrun.substr(0, 80);
  }
}

// Each script here ends in its first slow step, before any look at the clock while it runs.
TEST_F(ScriptTest, ATransactionIsChargedForTheProcessorTimeOfAllItsScripts) {
  node_.script_clock = &clock_;
  node_("multi");
  for (int i = 0; i < 10'000; ++i) {
    Eval("local a = ('\\0'):rep(100):rep(80) return a <= a, a <= a, a <= a, a <= a");
  }
  const Duration began = clock_.ThreadTime();
  EXPECT_THAT(node_("exec").substr(0, 100), HasSubstr(kTooMuchWork));
  EXPECT_LT(clock_.ThreadTime() - began, 20 * kRequestWorkMax);
}

}  // namespace
}  // namespace gimbal
