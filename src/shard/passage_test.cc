// Which requests are passed on in place of a MOVED, and in what order they then run.

#include "shard/serving_testing.h"

namespace gimbal {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kPythonsName = "CLIENT SETINFO LIB-NAME redis-py\r\n";
constexpr std::string_view kVersion = "CLIENT SETINFO LIB-VER 7.4.0\r\n";

class PassageTest : public ServingTest {
 protected:
  // Each of the greetings is sent once the last has been answered.
  Client& Library(std::initializer_list<std::string_view> greetings = {}) {
    Client& client = ConnectToNeighbour("");
    client.has_a_gateway = true;
    for (const std::string_view greeting : greetings) Say(client, greeting);
    return client;
  }
  Client& Asyncio() { return Library({fmt::format("{}{}", kPythonsName, kVersion)}); }

  std::string Say(Client& client, std::string_view requests) {
    client.Send(requests);
    Turns(5);
    return std::exchange(client.output, {});
  }

  std::string Answer(Client& client, std::initializer_list<std::string_view> replies) {
    client.passed_on.clear();
    for (const std::string_view reply : replies) client.gateway->OnReply(reply);
    return Say(client, "");
  }

  // The test's shard is server 1.
  void MakeOwner(uint64_t owner) {
    const MapVersion from = version_++;
    const Nodes members{{ServerId{owner}}, {ServerId{2}}, {ServerId{3}}};
    Publish({.cluster = 1,
             .from = from,
             .to = version_,
             .servers = {{.id = ServerId{4}, .host = "h", .port = 4}},
             .tablets = {{kAllSlots, static_cast<Epoch>(version_), members, true}}});
    Turns(3);
  }

  MapVersion version_ = 1;
};

TEST_F(PassageTest, AsyncioGuardsAllItsHostsConnectionsUntilItHasGone) {
  Client& writer = Asyncio();
  Client& reader = Library({kPythonsName, kVersion});
  EXPECT_EQ(Say(writer, "INCR k\r\n"), ":1\r\n");
  Wait(2s);
  MakeOwner(4);
  EXPECT_EQ(Say(reader, "GET k\r\n"), "");
  EXPECT_EQ(reader.passed_on, "0 7629 r\r\n" + Encode({"GET", "k"}));
  EXPECT_EQ(Answer(reader, {"$1\r\n1\r\n"}), "$1\r\n1\r\n");
  Wait(HazardsOfHosts::kMemory);
  EXPECT_EQ(Say(reader, "GET k\r\n"), "-MOVED 7629 h:4\r\n");
}

TEST_F(PassageTest, ProgramsThatARedirectCannotHarmLearnTheMap) {
  Client& writer = Library({kPythonsName, kVersion});
  Wait(2s);
  MakeOwner(4);
  EXPECT_THAT(Say(writer, "INCR k\r\n"), StartsWith("-MOVED"));
  EXPECT_THAT(Say(writer, "GET a\r\nGET a\r\nINCR b\r\n"), testing::EndsWith("h:4\r\n"));
  EXPECT_THAT(Say(Library(), "incr k\r\n"), StartsWith("-MOVED"));
  EXPECT_THAT(Say(Library(), "INCR k\r\nINCR k\r\n"), StartsWith("-MOVED"));
  EXPECT_THAT(Say(Library({"client setname follows-moved\r\n"}), "incr k\r\nincr k\r\n"),
              StartsWith("-MOVED"));
}

TEST_F(PassageTest, IoredisIsRedirectedByItsReads) {
  Client& ioredis = Library({"client setinfo lib-name ioredis\r\n"});
  EXPECT_EQ(Say(ioredis, "incr k\r\nget k\r\n"), ":1\r\n$1\r\n1\r\n");
  MakeOwner(4);
  EXPECT_EQ(Say(ioredis, "incr k\r\nget k\r\n"), "");
  EXPECT_EQ(Answer(ioredis, {":2\r\n", "$1\r\n2\r\n"}), ":2\r\n$1\r\n2\r\n");
  EXPECT_THAT(Say(ioredis, "get k\r\n"), StartsWith("-MOVED"));
  // These may be the rest of what was redirected, and must not overtake it.
  EXPECT_THAT(Say(ioredis, "incr k\r\nget k\r\n"), StartsWith("-MOVED"));
}

TEST_F(PassageTest, ASlotThatComesBackWaitsForWhatWasPassedOn) {
  Client& ruby = Library();
  MakeOwner(4);
  EXPECT_EQ(Say(ruby, "incr h\r\nincr h\r\n"), "");
  MakeOwner(1);
  ruby.Send("incr h\r\n");
  EXPECT_FALSE(ruby.MayBeRead());
  EXPECT_EQ(Count("incr", ruby.passed_on), 2);
}

TEST_F(PassageTest, ARefusalOfTheGatewaysStopsTheRestOfThePipeline) {
  Client& client = Asyncio();
  MakeOwner(4);
  Say(client, "SET k 1\r\n");
  EXPECT_EQ(Answer(client, {"-TRYAGAIN 50 no\r\n"}), "-TRYAGAIN 50 no\r\n");
  EXPECT_EQ(Say(client, "SET k 2\r\n"), "-TRYAGAIN 50 no\r\n");
  EXPECT_EQ(client.passed_on, "");
}

TEST_F(PassageTest, WhatTheGatewayDropsIsUncertainAndTheNextRequestDialsAgain) {
  Client& client = Asyncio();
  MakeOwner(4);
  Say(client, "INCR k\r\n");
  std::exchange(client.gateway, nullptr)->OnEnded();
  EXPECT_THAT(Say(client, ""), StartsWith("-UNCERTAIN"));
  Say(client, "INCR k\r\n");
  EXPECT_EQ(Answer(client, {":1\r\n"}), ":1\r\n");
}

TEST_F(PassageTest, ANewProtocolWaitsForTheRepliesInTheOldOne) {
  Client& client = Asyncio();
  MakeOwner(4);
  Say(client, "INCR a\r\nHELLO 3\r\nINCR b\r\n");
  EXPECT_EQ(Count("INCR", client.passed_on), 1);
  EXPECT_THAT(Answer(client, {":1\r\n"}), StartsWith(":1\r\n%"));
  EXPECT_THAT(client.passed_on, HasSubstr(Encode({"INCR", "b"})));
}

TEST_F(PassageTest, NothingVouchesForWhatThisServerHasNotSeen) {
  Client& client = Asyncio();
  MakeOwner(4);
  Say(client, "INCR k\r\n");
  Answer(client, {":1\r\n"});
  EXPECT_THAT(Say(client, "DBSIZE\r\n"), HasSubstr("lacks a new primary"));
  EXPECT_THAT(Say(client, "WAITAOF 0 0 0\r\n"), StartsWith("-UNCERTAIN"));
  EXPECT_THAT(Say(client, "INCR k\r\n"), StartsWith("-MOVED"));
}

}  // namespace
}  // namespace gimbal
