// What becomes of a pipeline once a part of it has been refused or dropped.

#include "shard/pipeline_stops.h"

#include <absl/strings/str_split.h>

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

using testing::EndsWith;

std::string CodesOf(const std::string& replies) {
  std::string codes;
  for (const auto line : absl::StrSplit(replies, "\r\n")) {
    codes += std::string(line.substr(0, line.find(' ')));
  }
  return codes;
}

class PipelineStopsTest : public testing::Test {
 protected:
  void Refuse(std::string_view line, std::string_view reply = "-TRYAGAIN 50 why\r\n") {
    stops_.Add(Ask(line), reply, now_);
  }
  bool Runs(std::string_view line) {
    std::string reply;
    return !stops_.Stop(Ask(line), now_, reply);
  }
  void Pause(Duration time, size_t unanswered = 0) {
    places_.BeginPause(now_);
    places_.BeginInput(now_ += time, unanswered);
    if (unanswered == 0) stops_.ForgetBefore(places_.last());
  }

  PipelineStops stops_;
  Instant now_{1h};

 private:
  // Each letter of the second word is a key.
  PipelineStops::Asked Ask(std::string_view line) {
    const std::vector<std::string> words = absl::StrSplit(std::string(line), ' ');
    words_ = words;
    args_.assign(words_.begin(), words_.end());
    return {{words[1].begin(), words[1].end()}, words[0] != "get", places_.Next(), args_};
  }

  InputPlaces places_;
  std::vector<std::string> words_;
  std::vector<std::string_view> args_;
};

TEST_F(PipelineStopsTest, StopsWhatDependsOnARefusalAndNothingElse) {
  Refuse("get a");
  EXPECT_TRUE(Runs("get a"));
  EXPECT_TRUE(Runs("set b"));
  EXPECT_FALSE(Runs("set ab"));
  EXPECT_FALSE(Runs("get a"));
  EXPECT_FALSE(Runs("get b"));
  EXPECT_TRUE(Runs("set c"));
}

TEST_F(PipelineStopsTest, TakesOnlyWhatFollowsARestForTheRepeat) {
  Refuse("del a");
  Pause(1ms);
  EXPECT_FALSE(Runs("del a"));
  Pause(50ms);
  EXPECT_FALSE(Runs("set a"));
  EXPECT_TRUE(Runs("del a"));
  EXPECT_TRUE(Runs("set a"));
}

TEST_F(PipelineStopsTest, LetsTheRepeatOfReadsAndWritesThrough) {
  for (const auto& [first, second] : {std::pair{"set a", "get a"}, {"get b", "set b"}}) {
    Refuse(first);
    EXPECT_FALSE(Runs(second));
    Pause(50ms);
    EXPECT_TRUE(Runs(first));
    EXPECT_TRUE(Runs(second));
  }
}

TEST_F(PipelineStopsTest, LastsWhileTheRefusalHasNotLeft) {
  Refuse("del a");
  Pause(1s, /*unanswered=*/1);
  EXPECT_FALSE(Runs("del a"));
  Pause({});
  EXPECT_TRUE(stops_.empty());
}

TEST_F(PipelineStopsTest, EndsForAClientThatNeverRepeats) {
  Refuse("del a");
  Duration stopped_for{};
  for (; !Runs("set ab"); stopped_for += 1ms) Pause(1ms);
  EXPECT_EQ(stopped_for, PipelineStops::kPipelinePause);
  Refuse("del a");
  now_ += 10s;
  EXPECT_TRUE(Runs("set a"));
}

TEST_F(PipelineStopsTest, ARedirectStopsOnlyWhatCameWithIt) {
  Refuse("del a", "-MOVED 1 there:1\r\n");
  EXPECT_FALSE(Runs("get a"));
  Pause({});
  EXPECT_TRUE(Runs("get a"));
}

TEST_F(ServingTest, NothingInItsSlotRunsBehindAWriteThatFoundNoRoomToWait) {
  backups_acknowledge_ = false;
  const std::string large = Encode({"SET", "k", std::string(kValueBytesMax, 'v')});
  for (int i = 0; i < 70; ++i, Turns(3)) Connect(large);
  const std::string pipeline =
      Encode({"SET", "a", std::string(5000, 'v')}) + "APPEND a x\r\nINCR other\r\n";
  Client& here = Connect(pipeline);
  Client& there = ConnectToNeighbour(pipeline.substr(0, pipeline.find("END")));
  Turns(10);
  backups_acknowledge_ = true;
  Turns(1000);
  there.Send(pipeline.substr(pipeline.find("END")));
  Turns(10);
  const std::string refusals = Repeat("-TRYAGAIN 50 too many requests are waiting\r\n", 2);
  EXPECT_EQ(here.output, refusals + ":1\r\n");
  EXPECT_EQ(there.output, refusals + ":2\r\n");

  Turns(5, 10ms);
  here.Send(pipeline);
  Turns(10);
  EXPECT_THAT(here.output, EndsWith("+OK\r\n:5001\r\n:3\r\n"));
}

// The first write waits in the costly lane, and the second is in the inbox when the close is seen.
TEST_F(ServingTest, NothingRunsBehindAWriteThatWasDroppedWithItsConnection) {
  for (int i = 0; i < 20; ++i) Connect("HLEN h\r\n");
  Client& client = ConnectToNeighbour("HSET h first 1\r\n");
  Turns(3);
  client.Send("SET {h}second 1\r\n");
  CloseAll();
  Turns(100);
  EXPECT_EQ(Ask("HEXISTS h first\r\n"), ":0\r\n");
  EXPECT_EQ(Ask("EXISTS {h}second\r\n"), ":0\r\n");
}

TEST_F(ServingTest, IoredisIsInvitedToRepeatOnlyOneOfTheRequestsThatDependOnEachOther) {
  const std::string greeting = "CLIENT SETINFO lib-name ioredis\r\n";
  is_cut_off_ = true;
  Turns(100, 10ms);
  Client& reader = Connect(greeting + "GET a\r\nTTL a\r\nDEL a\r\n");
  Turns(300, 10ms);
  EXPECT_EQ(CodesOf(reader.output), "+OK-TRYAGAIN-TRYAGAIN-ERR");
  is_cut_off_ = false;
  Turns(100, 10ms);

  backups_acknowledge_ = false;
  const std::string large = Encode({"SET", "k", std::string(kValueBytesMax, 'v')});
  for (int i = 0; i < 70; ++i, Turns(3)) Connect(large);
  const auto set = [&](const char* key) { return Encode({"SET", key, std::string(5000, 'v')}); };
  Client& writer = Connect(greeting + set("a") + set("a") + "EXPIRE a 9\r\nGET a\r\n" + set("b"));
  Turns(10);
  // The repeat may be repeated.
  writer.Send(set("a"));
  Turns(10);
  EXPECT_EQ(CodesOf(writer.output), "+OK-TRYAGAIN-ERR-ERR-ERR-TRYAGAIN-TRYAGAIN");
}

// The first request has run, and waits for another client's deletion. The write behind it is
// ordered meanwhile, and commits just after the first has timed out.
TEST_F(ServingTest, NoRepeatIsInvitedBehindALaterWriteThatWasOrdered) {
  for (const std::string first : {"DEL a\r\n", "GET a\r\n"}) {
    ASSERT_EQ(Ask("SET a old\r\n"), "+OK\r\n");
    backups_acknowledge_ = false;
    Connect("DEL a\r\n");
    Turns(3);
    Client& client = Connect("SET {a}own 1\r\n" + first);
    Client& reader = Connect("SET {a}own 2\r\nGET a\r\nGET a\r\n");
    Turns(25, 10ms);
    client.Send("SET a new\r\n");
    Turns(135, 10ms);
    backups_acknowledge_ = true;
    Turns(10, 10ms);
    EXPECT_EQ(CodesOf(client.output), "-UNCERTAIN-UNCERTAIN+OK") << first;
    EXPECT_EQ(CodesOf(reader.output), "-UNCERTAIN-TRYAGAIN-TRYAGAIN");
    EXPECT_EQ(Ask("GET a\r\n"), "$3\r\nnew\r\n");
  }
}

// A request that comes while its shard is cut off gets a shorter hold than those before it.
TEST_F(ServingTest, NorIfAStillLaterWriteHasTimedOutFirst) {
  Turns(10, 10ms);
  is_cut_off_ = true;
  Turns(6, 10ms);
  Client& client = Connect("SET a own\r\nGET a\r\n");
  Turns(3, 10ms);
  client.Send("SET a new\r\n");
  Turns(50, 10ms);
  client.Send("SET {a}other 1\r\n");
  Turns(150, 10ms);
  EXPECT_EQ(CodesOf(client.output), "-UNCERTAIN-UNCERTAIN-UNCERTAIN-UNCERTAIN");
}

TEST_F(ServingTest, AScriptsOwnErrorStopsNothing) {
  for (const std::string code : {"TRYAGAIN_LATER", "MOVED_ON", "CLUSTERDOWNS"}) {
    const std::string script = Encode({"EVAL", "return {err = '" + code + "'}", "1", "a"});
    Client& client = Connect(script + "SET a 1\r\n");
    Turns(10);
    EXPECT_EQ(client.output, (code == "MOVED_ON" ? "-ERR " : "-") + code + "\r\n+OK\r\n");
  }
}

}  // namespace
}  // namespace gimbal
