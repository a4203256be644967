#include "shard/shard.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/record/encoding.h"

namespace gimbal {
namespace {

// A backup that has just joined and is filling, whose donors have only `donors_record_`, if that.
// Time stands still.
class FillingShardTest : public testing::Test, Clock, Outbox, ClientLink {
 protected:
  explicit FillingShardTest(Version since = StartOf(Epoch{1})) {
    const Nodes members{{ServerId{2}}, {ServerId{3}}, shard_.id()};
    MapUpdate map{.cluster = 1, .to = 1, .tablets = {{kAllSlots, Epoch{2}, members}}};
    for (const NodeId member : members) map.servers.push_back({.id = member.server});
    shard_.OnMessage(NodeId::Coordinator(0), map);
    const LogTail tail{kAllSlots, Epoch{1}, since};
    shard_.OnMessage(members.front(), Install{{kAllSlots, Epoch{2}}, members, {tail}});
    LetPeersAnswer();
  }

  // Hangs up on the last read, and begins one of keys that were never read before.
  void Read(size_t keys, size_t key_bytes = 0) {
    std::string request;
    Reply words(request, Protocol::kResp2);
    words.Array(1 + keys);
    words.Bulk("MGET");
    while (keys-- > 0) words.Bulk(fmt::format("{{tag}}{:{}}", keys_read_++, key_bytes));
    Ask(request);
  }

  void Ask(std::string_view requests) {
    session_ = shard_.Connect(*this, PortOffset{1});
    session_->Receive("READONLY\r\n");
    output_.clear();
    session_->Receive(requests);
    shard_.RunQueuedRequests();
    shard_.FinishTurn(Now(), [] {});
  }

  void Turn() {
    shard_.RunQueuedRequests();
    for (const auto& [peer, answer] : std::exchange(answers_, {})) shard_.OnMessage(peer, answer);
    shard_.FinishTurn(Now(), [] {});
  }

  void LetPeersAnswer() {
    shard_.FinishTurn(Now(), [] {});
    while (!answers_.empty()) Turn();
  }

  void DoBackgroundWork() {
    while (shard_.scheduler().HasWork()) shard_.FinishTurn(std::nullopt, [] {});
  }

  void FromOwner(const Message& message) { shard_.OnMessage({ServerId{2}}, message); }

  static constexpr std::string_view kOneNil = "*1\r\n$-1\r\n";

  std::string donors_record_;
  std::string output_;
  // Encoded.
  std::vector<std::string> chunks_sent_;
  MemoryPool pool_{64 * kMiB, MemoryPool::Backing::kHeap};

 private:
  Instant Now() const override { return Instant{1h}; }
  WallMs WallNow() const override { return 1; }
  std::string& Output() override { return output_; }
  void Wake() override {}
  void Reoffer() override {}
  void Send(NodeId to, const Message& message) override {
    if (const auto* pull = std::get_if<KeyPull>(&message)) {
      answers_.emplace_back(
          to, KeyReply{pull->id, std::vector<KeyAnswer>(pull->asks.size(), {donors_record_})});
    } else if (std::holds_alternative<SlotChunk>(message)) {
      EncodeMessage(message, chunks_sent_.emplace_back());
    } else if (const auto* ping = std::get_if<Ping>(&message)) {
      answers_.emplace_back(to, Pong{.ping_sent_at = ping->sent_at, .promised = ping->tablets});
    }
  }

  size_t keys_read_ = 0;
  std::vector<std::pair<NodeId, Message>> answers_;
  Shard shard_{{.server = {.id = ServerId{1}}}, *this, *this, pool_};
  std::unique_ptr<Session> session_;
};

class CompleteShardTest : public FillingShardTest {
 protected:
  CompleteShardTest() : FillingShardTest(Version{}) {}
};

// The second slot's `since` tells the donor of a commit, which overwrites the first slot's record.
TEST_F(CompleteShardTest, APartLacksNoRecordAsOfTheCommitPointThatItNames) {
  const Version start = StartOf(Epoch{2});
  const Version first = Next(start);
  const Version second = Next(first);
  std::string old_record;
  std::string new_record;
  AppendRecord({{"k"}, "old", first}, old_record);
  AppendRecord({{"k"}, "new", second}, new_record);
  FromOwner(Append{
      {kAllSlots, Epoch{2}}, first, start, {{1, first, old_record}, {1, second, new_record}}});
  Turn();
  FromOwner(SlotPull{.id = 1, .bytes = 10'000, .asks = {{1, first}, {2, second}}});
  DoBackgroundWork();

  ASSERT_FALSE(chunks_sent_.empty());
  const SlotPart part = std::get<SlotChunk>(*DecodeMessage(chunks_sent_.front())).parts.at(0);
  EXPECT_EQ(part.status, SlotPart::Status::kEnd);
  EXPECT_TRUE(part.records == old_record || part.commit == second);
}

TEST_F(FillingShardTest, RefusesMissesWhileTooManyKeysAreWanted) {
  for (int i = 0; i < 8; ++i) Read(60'000);
  Read(1);
  EXPECT_THAT(output_, testing::StartsWith("-TRYAGAIN"));
  LetPeersAnswer();
  Read(1);
  LetPeersAnswer();
  EXPECT_EQ(output_, kOneNil);
}

TEST_F(FillingShardTest, ReadsOfAbsentKeysLeaveRoomForWritesAndTheFill) {
  constexpr size_t kKeyBytes = 10'000;
  for (size_t bytes = 0; bytes < pool_.Budget(); bytes += kKeyBytes) {
    Read(1, kKeyBytes);
    LetPeersAnswer();
    DoBackgroundWork();
    ASSERT_EQ(output_, kOneNil);
    ASSERT_GT(pool_.Room(), 0);
  }
}

TEST_F(FillingShardTest, ReadsOfSeveralAbsentKeysTakeLittleMemory) {
  constexpr size_t kKeyBytes = 10'000;
  for (size_t bytes = 0; bytes < pool_.Budget(); bytes += 2 * kKeyBytes) {
    Read(2, kKeyBytes);
    LetPeersAnswer();
    DoBackgroundWork();
    ASSERT_EQ(output_, "*2\r\n$-1\r\n$-1\r\n");
    ASSERT_LT(pool_.Used(), pool_.Budget() / 4);
  }
}

TEST_F(FillingShardTest, CostlyRequestsThatWereHeldRunAFewInEachTurn) {
  constexpr size_t kRequests = 50;
  constexpr std::string_view kReply = ":90000\r\n";
  std::string hash;
  for (int i = 0; i < 90'000; ++i) collection::AppendPair({std::to_string(i), "v"}, hash);
  AppendRecord({{"k"}, hash, Next(StartOf(Epoch{1})), ValueType::kHash}, donors_record_);
  std::string requests;
  std::string replies;
  for (size_t i = 0; i < kRequests; ++i) {
    requests += "HLEN k\r\n";
    replies += kReply;
  }
  Ask(requests);
  for (size_t turn = 0; turn < 4 * kRequests; ++turn) {
    const size_t before = output_.size();
    Turn();
    ASSERT_LE(output_.size() - before, 5 * kReply.size());
  }
  EXPECT_EQ(output_, replies);
}

}  // namespace
}  // namespace gimbal
