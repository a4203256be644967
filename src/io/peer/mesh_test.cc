#include "io/peer/mesh.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <deque>
#include <thread>
#include "wire/codec.h"

namespace gimbal {
namespace {

using testing::ElementsAre;

class TestNode final : public Mesh::Node {
 public:
  TestNode(EventLoop& loop, NodeId id) : TestNode(loop, id, *Socket::Listen({"127.0.0.1", 0})) {}

  void OnMessage(NodeId from, const Message& message) override {
    last_sender = from;
    if (const auto* wanted = std::get_if<MapWanted>(&message)) numbers.push_back(wanted->have);
    if (std::holds_alternative<Ping>(message)) entries_before_pings.push_back(entries);
    if (const auto* append = std::get_if<Append>(&message)) entries += append->entries.size();
    if (const auto* install = std::get_if<Install>(&message)) installs.push_back(*install);
    if (const auto* chunk = std::get_if<SlotChunk>(&message)) {
      chunks.emplace_back(chunk->parts.at(0).records);
    }
  }
  void OnHangUp(NodeId from) override { hung_up.push_back(from); }
  std::optional<Address> Locate(NodeId /*peer*/) override { return dials; }

  const NodeId id;
  const Address address;
  Mesh mesh;
  std::optional<Address> dials;
  NodeId last_sender;
  std::vector<NodeId> hung_up;
  std::vector<uint64_t> numbers;
  std::vector<std::string> chunks;
  size_t entries = 0;
  std::vector<size_t> entries_before_pings;
  std::vector<Install> installs;

 private:
  TestNode(EventLoop& loop, NodeId self, Socket listener)
      : id(self),
        address(*Address::FromNumeric({"127.0.0.1", listener.LocalPort()})),
        mesh(loop, self, std::move(listener), *this, {}) {}
};

class MeshTest : public testing::Test {
 protected:
  MeshTest() { a_.dials = b_->address; }

  void RunUntil(absl::FunctionRef<bool()> done) {
    const Instant deadline = loop_.Now() + 60s;
    while (!done()) {
      ASSERT_LT(loop_.Now(), deadline);
      for (TestNode* node : {&a_, &*b_}) {
        node->mesh.Flush();
        node->mesh.Tidy();
      }
      loop_.Poll(loop_.Now() + 1ms);
    }
  }

  // A stranger says this to b.
  void ExpectClosedAfter(const std::string& bytes) {
    Socket socket = *Socket::Connect(b_->address);
    RunUntil([&] { return socket.Send(bytes) == bytes.size(); });
    std::array<char, kHandshakeBytesMax> answer{};
    RunUntil([&] { return !socket.Receive(answer).has_value(); });
  }

  std::string Greeting(const Hello& hello) {
    std::string bytes;
    const Handshake handshake("", hello, bytes);
    AppendFrame(MapWanted{1}, bytes);
    return bytes;
  }

  EventLoop loop_;
  TestNode a_{loop_, {ServerId{1}, 0}};
  std::optional<TestNode> b_{std::in_place, loop_, NodeId{ServerId{2}, 3}};
};

TEST_F(MeshTest, APeerThatClosesHasHungUpAndOneThatIsReplacedHasNot) {
  std::optional<Socket> socket;
  for (size_t calls = 1; calls <= 2; ++calls) {
    const std::string greeting = Greeting({.from = a_.id, .to = b_->id});
    const auto earlier = std::exchange(socket, *Socket::Connect(b_->address));
    RunUntil([&] { return socket->Send(greeting) == greeting.size(); });
    RunUntil([&] { return b_->numbers.size() == calls; });
  }
  EXPECT_THAT(b_->hung_up, ElementsAre());
  shutdown(socket->fd(), SHUT_WR);
  RunUntil([&] { return !b_->hung_up.empty(); });
  EXPECT_THAT(b_->hung_up, ElementsAre(a_.id));
}

// The kernel resets the connections of a process that ends with input unread.
TEST_F(MeshTest, APeerThatResetsHasHungUpWhetherAReadOrAWriteFindsOut) {
  for (const bool writes : {false, true}) {
    b_->numbers.clear();
    b_->hung_up.clear();
    {
      Socket socket = *Socket::Connect(b_->address);
      const std::string greeting = Greeting({.from = a_.id, .to = b_->id});
      RunUntil([&] { return socket.Send(greeting) == greeting.size(); });
      RunUntil([&] { return !b_->numbers.empty(); });
      const linger abort{.l_onoff = 1, .l_linger = 0};
      ASSERT_EQ(setsockopt(socket.fd(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort), 0);
    }
    if (writes) b_->mesh.Send(a_.id, MapWanted{2});
    RunUntil([&] { return !b_->hung_up.empty(); });
    EXPECT_THAT(b_->hung_up, ElementsAre(a_.id));
  }
}

class GatheringTest : public MeshTest {
 protected:
  GatheringTest() {
    a_.mesh.Send(b_->id, MapWanted{1});
    RunUntil([&] { return !b_->numbers.empty(); });
  }

  static Append Entries(std::string_view records) { return {.entries = {{.records = records}}}; }

  // Whether they are kept back just after another send.
  bool Gathers(const std::vector<Message>& messages, Mesh::Ticks ticks = {1h, 1h}) {
    a_.mesh.Send(b_->id, MapWanted{2});
    a_.mesh.Flush();
    for (const Message& message : messages) a_.mesh.Send(b_->id, message);
    a_.mesh.Flush(ticks);
    return a_.mesh.NextFlush(ticks) != Instant::max();
  }
};

TEST_F(GatheringTest, EntriesWaitForMoreButNotForLong) {
  ASSERT_TRUE(Gathers({Entries("a"), Entries("b")}));
  EXPECT_EQ(a_.mesh.NextFlush({1h, 1h}), Instant{}) << "the thread must not sleep on them";
  std::this_thread::sleep_for(1ms);
  a_.mesh.Flush({.can_wait = 1h, .soon = 1ms});
  EXPECT_EQ(a_.mesh.NextFlush({}), Instant::max());
}

TEST_F(GatheringTest, WhatCanWaitLeavesAtTheTickOrWithAnythingElse) {
  const Ack ack{.can_wait = true};
  const Append append{.entries = {{.records = "a"}}, .can_wait = true};
  EXPECT_FALSE(Gathers({ack, append}, {}));
  EXPECT_FALSE(Gathers({ack, Entries("b"), append}, {.can_wait = 1h}));
  ASSERT_TRUE(Gathers({ack, append}, {.can_wait = 1h}));
  EXPECT_EQ(a_.mesh.NextFlush({.can_wait = 1h}) - a_.mesh.NextFlush({}), 1h);
  std::this_thread::sleep_for(1ms);
  a_.mesh.Flush({.can_wait = 1ms});
  EXPECT_EQ(a_.mesh.NextFlush({}), Instant::max());
}

TEST_F(GatheringTest, NothingWaitsOnAQuietLink) {
  std::this_thread::sleep_for(1ms);
  a_.mesh.Send(b_->id, Ack{.can_wait = true});
  a_.mesh.Flush({.can_wait = 1ms});
  EXPECT_EQ(a_.mesh.NextFlush({}), Instant::max());
}

TEST_F(GatheringTest, InCongestionTheWholeLogWaitsButNoPing) {
  const Mesh::Ticks congested{.congested = 1h};
  ASSERT_TRUE(Gathers({Entries("a"), Ack{}, Append{}}, congested));
  EXPECT_NE(a_.mesh.NextFlush(congested), Instant{}) << "the thread may sleep meanwhile";
  EXPECT_FALSE(Gathers({Entries("a"), Ping{}}, congested));
  EXPECT_FALSE(Gathers({Ack{}, Pong{}}, congested));
}

TEST_F(GatheringTest, NothingElseWaits) {
  EXPECT_FALSE(Gathers({Entries("a"), Ack{}, Entries("b")}));
  EXPECT_FALSE(Gathers({Append{}}));
  EXPECT_FALSE(Gathers({Entries(std::string(20'000, 'x'))}));
}

TEST_F(MeshTest, RepliesUseTheConnectionThatCameIn) {
  a_.mesh.Send(b_->id, MapWanted{1});
  a_.mesh.Send(b_->id, MapWanted{2});
  RunUntil([&] { return b_->numbers.size() == 2; });
  EXPECT_THAT(b_->numbers, ElementsAre(1, 2));
  EXPECT_EQ(b_->last_sender, a_.id);

  b_->mesh.Send(a_.id, MapWanted{3});
  RunUntil([&] { return !a_.numbers.empty(); });
  EXPECT_EQ(a_.last_sender, b_->id);
}

TEST_F(MeshTest, NothingIsLostWhenBothSidesDialAtOnce) {
  b_->dials = a_.address;
  for (uint64_t round = 1; round <= 5; ++round) {
    a_.mesh.Send(b_->id, MapWanted{round});
    b_->mesh.Send(a_.id, MapWanted{round});
    RunUntil([&] { return a_.numbers.size() == round && b_->numbers.size() == round; });
  }
}

TEST_F(MeshTest, MessagesToItselfWait) {
  a_.mesh.Send(a_.id, MapWanted{1});
  EXPECT_TRUE(a_.numbers.empty());
  a_.mesh.DeliverOwn();
  EXPECT_THAT(a_.numbers, ElementsAre(1));
}

TEST_F(MeshTest, LargeMessagesArriveWholeAndInOrder) {
  std::vector<std::string> sent;
  for (int i = 0; i < 300; ++i) {
    sent.emplace_back(i == 7 ? 1'000'000 : 32'000 + i, static_cast<char>(i));
    a_.mesh.Send(b_->id, SlotChunk{.parts = {{.records = sent.back()}}});
  }
  RunUntil([&] { return b_->chunks.size() == sent.size(); });
  EXPECT_TRUE(b_->chunks == sent);
}

class LongMessageTest : public GatheringTest {
 protected:
  static std::string Records(size_t mebibytes) {
    const std::string value(kValueBytesMax, 'v');
    std::string records;
    for (size_t i = 0; i < mebibytes; ++i) AppendRecord({.key = {"k"}, .value = value}, records);
    return records;
  }

  static Install InstallOf(size_t mebibytes) {
    return {.members = Nodes(kCopies), .tails = {{.pending = {{.records = Records(mebibytes)}}}}};
  }

  void AwaitAllThatWasSent() {
    RunUntil([&] {
      a_.mesh.Send(b_->id, MapWanted{9});
      return b_->numbers.back() == 9;
    });
  }
};

TEST_F(LongMessageTest, APingOvertakesAnEntryThatIsPartlySent) {
  a_.mesh.Send(b_->id, Entries(Records(15)));
  a_.mesh.Flush();
  a_.mesh.Send(b_->id, Ping{});
  AwaitAllThatWasSent();
  EXPECT_THAT(b_->entries_before_pings, ElementsAre(0));
  EXPECT_EQ(b_->entries, 1);
}

// The peer reads nothing until the ping is sent, so the kernel has taken all that it will.
TEST_F(LongMessageTest, APingWaitsBehindLittleInTheKernel) {
  const NodeId slow{ServerId{7}};
  Socket socket = *Socket::Connect(b_->address);
  const int receive_bytes = 64 * 1024;
  setsockopt(socket.fd(), SOL_SOCKET, SO_RCVBUF, &receive_bytes, sizeof receive_bytes);
  const std::string greeting = Greeting({.from = slow, .to = b_->id});
  RunUntil([&] { return socket.Send(greeting) == greeting.size(); });
  RunUntil([&] { return b_->last_sender == slow; });
  b_->mesh.Send(slow, InstallOf(8));
  b_->mesh.Flush();
  b_->mesh.Send(slow, Ping{});

  std::string ping;
  AppendFrame(Ping{}, ping);
  std::string received;
  std::vector<char> buffer(receive_bytes);
  RunUntil([&] {
    received.append(buffer.data(), socket.Receive(buffer).value());
    return received.find(ping) != std::string::npos;
  });
  EXPECT_LT(received.find(ping), 512 * 1024);
}

TEST_F(LongMessageTest, TheLogsOfAMergeMayExceedAFrame) {
  const Install install = InstallOf(65);
  a_.mesh.Send(b_->id, install);
  AwaitAllThatWasSent();
  ASSERT_EQ(b_->installs.size(), 1);
  EXPECT_TRUE(b_->installs[0].tails[0].pending[0].records == install.tails[0].pending[0].records);
}

TEST_F(LongMessageTest, ARepeatIsDroppedOnlyWhileTheOriginalWaits) {
  for (int repeat = 0; repeat < 3; ++repeat) a_.mesh.Send(b_->id, InstallOf(1));
  AwaitAllThatWasSent();
  EXPECT_EQ(b_->installs.size(), 1);
  a_.mesh.Send(b_->id, InstallOf(1));
  RunUntil([&] { return b_->installs.size() == 2; });
}

TEST_F(LongMessageTest, AFullQueueLosesTheNewestEntriesButNoPing) {
  const std::string records = Records(10);
  Append append = Entries(records);
  for (int i = 0; i < 10; ++i) {
    append.previous = Next(append.previous);
    a_.mesh.Send(b_->id, append);
  }
  a_.mesh.Send(b_->id, Ping{});
  AwaitAllThatWasSent();
  EXPECT_THAT(b_->entries_before_pings, ElementsAre(0));
  EXPECT_EQ(b_->entries, 7);
}

// Keeps every chunk to the end, where it came if it can.
class HoldingNode final : public Mesh::Node {
 public:
  HoldingNode(EventLoop& loop, NodeId id, Socket listener = *Socket::Listen({"127.0.0.1", 0}))
      : address(*Address::FromNumeric({"127.0.0.1", listener.LocalPort()})),
        mesh(loop, id, std::move(listener), *this, {}, Lane::kBulk) {}

  void OnMessage(NodeId /*from*/, const Message& message) override {
    const std::string_view bytes = std::get<Relayed>(message).messages;
    std::shared_ptr<const char[]> buffer = mesh.Hold(bytes);
    chunks.push_back(buffer != nullptr ? bytes : copies.emplace_back(bytes));
    if (buffer != nullptr) held.push_back(std::move(buffer));
  }
  std::optional<Address> Locate(NodeId /*peer*/) override { return dials; }
  bool HasTimeForBulkData() const override { return true; }

  const Address address;
  Mesh mesh;
  std::optional<Address> dials;
  std::vector<std::string_view> chunks;
  std::deque<std::string> copies;
  std::vector<std::shared_ptr<const char[]>> held;
};

TEST_F(MeshTest, LongBulkMessagesStayWhereTheyCameWhileTheyAreHeld) {
  HoldingNode donor(loop_, a_.id);
  HoldingNode filler(loop_, b_->id);
  donor.dials = filler.address;
  std::vector<std::string> sent;
  for (const size_t at_once : {1, 1, 2, 7, 30}) {
    for (size_t i = 0; i < at_once; ++i) {
      constexpr std::array<size_t, 7> kSizes = {9, 250'000, 260'000, 3000, 3000, 70'000, 900'000};
      sent.emplace_back(kSizes.at(sent.size() % kSizes.size()), static_cast<char>(sent.size()));
      donor.mesh.Send(b_->id, Relayed{.messages = sent.back()});
    }
    RunUntil([&] {
      donor.mesh.Flush();
      filler.mesh.Flush();
      return filler.chunks.size() == sent.size();
    });
  }
  EXPECT_TRUE(std::ranges::equal(filler.chunks, sent));
  EXPECT_GE(filler.held.size(), 12U);
}

TEST_F(MeshTest, DialsAgainAfterTheConnectionBreaks) {
  const NodeId id = b_->id;
  for (int life = 0; life < 3; ++life) {
    a_.dials = b_.emplace(loop_, id).address;
    RunUntil([&] {
      a_.mesh.Send(id, MapWanted{1});
      return !b_->numbers.empty();
    });
  }
}

// Its loop runs so seldom that each step of the handshake takes longer than most dials may.
TEST_F(MeshTest, ADistantCoordinatorIsReachedInTheEnd) {
  EventLoop far;
  Socket listener = *Socket::Listen({"127.0.0.1", 0});
  a_.dials = *Address::FromNumeric({"127.0.0.1", listener.LocalPort()});
  Mesh server(loop_, a_.id, std::nullopt, a_, {.secret = "secret"});
  Mesh coordinator(far, NodeId::Coordinator(0), std::move(listener), *b_, {.secret = "secret"});
  Instant next_turn;
  RunUntil([&] {
    server.Send(NodeId::Coordinator(0), MapWanted{1});
    server.Flush();
    server.Tidy();
    if (loop_.Now() >= next_turn) {
      next_turn = loop_.Now() + 500ms;
      coordinator.Flush();
      coordinator.Tidy();
      far.Poll(far.Now());
    }
    return !b_->numbers.empty();
  });
}

TEST_F(MeshTest, StrangersGetOnlySomeOfACoordinatorsDescriptors) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit few{128, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  const Address address = b_.emplace(loop_, NodeId::Coordinator(0)).address;
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);

  std::vector<Socket> strangers;
  while (strangers.size() < 128) strangers.push_back(*Socket::Connect(address));
  const auto count_open = [&] {
    std::array<char, 1> byte{};
    return std::ranges::count_if(strangers, [&](Socket& one) { return one.Receive(byte) == 0; });
  };
  RunUntil([&] { return count_open() <= 32; });
  // Otherwise they have only run out of time.
  EXPECT_EQ(count_open(), 32);
}

TEST_F(MeshTest, RefusesAnotherIncarnationsMessagesAndAnotherFormat) {
  ExpectClosedAfter(Greeting({.from = a_.id, .to = {ServerId{9}, b_->id.shard}}));
  ExpectClosedAfter(Greeting({.format = OwnFormat() + 2, .from = a_.id, .to = b_->id}));
  EXPECT_TRUE(b_->numbers.empty());
}

// A stranger at the address of a server that has crashed could pass the signature off as its own.
TEST_F(MeshTest, SignsNoHelloThatIsMeantForAnother) {
  Socket listener = *Socket::Listen({"127.0.0.1", 0});
  const Address address = *Address::FromNumeric({"127.0.0.1", listener.LocalPort()});
  Mesh guarded(loop_, a_.id, std::move(listener), a_, {.secret = "secret"});
  for (const NodeId to : {a_.id, b_->id}) {
    std::string hello;
    const Handshake dialer("secret", {.from = a_.id, .to = to}, hello);
    Socket stranger = *Socket::Connect(address);
    RunUntil([&] { return stranger.Send(hello) == hello.size(); });
    std::array<char, kHandshakeBytesMax> answer{};
    std::optional<size_t> received;
    RunUntil([&] {
      guarded.Flush();
      guarded.Tidy();
      received = stranger.Receive(answer);
      return received != 0;
    });
    EXPECT_EQ(received.has_value(), to == a_.id);
  }
}

struct LaterMapWanted {
  MapVersion have = 0;
  std::string added;
  GIMBAL_FIELDS(have, added)
};

TEST_F(MeshTest, PassesOverWhatTheNextFormatAdds) {
  std::string bytes = Greeting({.format = OwnFormat() + 1, .from = a_.id, .to = b_->id});
  AppendFrame("\xff a new kind of message", bytes);
  std::string extended;
  Encode(static_cast<uint8_t>(Message(MapWanted{}).index()), extended);
  Encode(LaterMapWanted{2, "a new field"}, extended);
  AppendFrame(extended, bytes);
  Socket socket = *Socket::Connect(b_->address);
  RunUntil([&] { return socket.Send(bytes) == bytes.size(); });
  RunUntil([&] { return b_->numbers.size() == 2; });
  EXPECT_THAT(b_->numbers, ElementsAre(1, 2));
}

TEST_F(MeshTest, ADamagedMessageIsNotDelivered) {
  std::string bytes = Greeting({.from = a_.id, .to = b_->id});
  AppendFrame(MapWanted{2}, bytes);
  bytes.back() ^= 1;
  ExpectClosedAfter(bytes);
  EXPECT_THAT(b_->numbers, ElementsAre(1));
}

// A turn may hold a costly request, and pings wait in the socket behind whatever it leaves unread.
TEST_F(GatheringTest, OneTurnReadsMoreThanOneBufferOfAnUrgentLink) {
  std::string records;
  AppendRecord({.key = {"k"}, .value = std::string(1000, 'v')}, records);
  const size_t buffer_entries = loop_.Scratch().size() / records.size();
  size_t before = 0;
  size_t sent = 0;
  // The kernel's buffers grow with the traffic.
  RunUntil([&] {
    const size_t read = b_->entries - std::exchange(before, b_->entries);
    for (; sent < b_->entries + 8 * buffer_entries; ++sent)
      a_.mesh.Send(b_->id, Append{.previous = Version{sent}, .entries = {{.records = records}}});
    return read > buffer_entries + 2;
  });
}

}  // namespace
}  // namespace gimbal
