#pragma once

// A shard that owns every slot, with clients and backups that the test drives.

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "shard/shard.h"

namespace gimbal {

inline std::string Encode(const std::vector<std::string>& words) {
  std::string request;
  Reply encoder(request, Protocol::kResp2);
  encoder.Array(words.size());
  for (const std::string& word : words) encoder.Bulk(word);
  return request;
}

inline std::string Repeat(std::string_view text, size_t times) {
  std::string all;
  while (times-- > 0) all += text;
  return all;
}

inline size_t Count(std::string_view part, std::string_view text) {
  size_t count = 0;
  for (size_t at = text.find(part); at != std::string_view::npos; at = text.find(part, at + 1))
    ++count;
  return count;
}

class Client final : private ClientLink {
 public:
  explicit Client(Shard& shard, PortOffset port = kPrimaryPort)
      : session_(shard.Connect(*this, port)) {}

  void Send(std::string_view requests) {
    input_ += requests;
    Reoffer();
  }

  void NotePutOff(Duration time) { session_->NotePutOff(time); }
  bool MayBePutOff() const { return session_->MayBePutOff(); }
  bool MayBeRead() const { return session_->Ready(); }

  size_t MemoryBytes() const { return session_->MemoryBytes(); }

  std::string output;
  // The test plays the gateway, once that has been dialled.
  bool has_a_gateway = false;
  std::string passed_on;
  GatewayLink::Listener* gateway = nullptr;

 private:
  struct ToGateway final : GatewayLink {
    explicit ToGateway(Client& of) : client(of) {}
    std::string& Output() override { return client.passed_on; }
    void Flush(bool /*takes_replies*/) override {}
    Client& client;
  };

  std::unique_ptr<GatewayLink> DialGateway(ClientState&& /*client*/,
                                           GatewayLink::Listener& listener) override {
    if (!has_a_gateway) return nullptr;
    gateway = &listener;
    return std::make_unique<ToGateway>(*this);
  }
  std::string& Output() override { return output; }
  void Wake() override {}
  void Reoffer() override { input_.erase(0, session_->Receive(input_)); }

  std::string input_;
  std::unique_ptr<Session> session_;
};

// The owner of every slot, with a hash `h` that is costly to read. Its backups answer in the next
// turn. Its server has a second shard, which holds nothing and takes the multiplexed connections.
class ServingTest : public testing::Test, Clock, Outbox {
 protected:
  static constexpr size_t kFields = 20'000;
  static constexpr Room kRoomy{1024 * kMiB, 64 * kMiB};

  ServingTest() {
    const Nodes members{shard_.id(), {ServerId{2}}, {ServerId{3}}};
    MapUpdate map{.cluster = 1, .to = 1, .tablets = {{kAllSlots, Epoch{1}, members}}};
    for (const NodeId member : members) {
      // Another server at this one's address would be its predecessor.
      map.servers.push_back(
          {.id = member.server, .host = member == shard_.id() ? "" : "elsewhere"});
    }
    shard_.OnMessage(NodeId::Coordinator(0), map);
    neighbour_.OnMessage(NodeId::Coordinator(0), map);
    for (Shard* shard : {&shard_, &neighbour_}) shard->inbox().Open([] {});
    // A name too long for a page keeps the hash in one record, so any use of it is costly.
    std::vector<std::string> words{"HSET", "h", std::string(65 * 1024, 'n'), "0"};
    for (size_t i = 1; i < kFields; ++i) words.insert(words.end(), {fmt::format("{:020}", i), "0"});
    EXPECT_EQ(Ask(Encode(words)), fmt::format(":{}\r\n", kFields));
  }

  Client& Connect(std::string_view requests) {
    clients_.emplace_back(shard_).Send(requests);
    return clients_.back();
  }

  // As a transport offers input that has waited in its socket.
  void SendAfter(Duration unread_for, Client& client, std::string_view requests) {
    shard_.meters().BeginInput(now_ - unread_for);
    client.Send(requests);
    shard_.meters().EndInput();
  }

  Client& ConnectToNeighbour(std::string_view requests) {
    clients_.emplace_back(neighbour_).Send(requests);
    return clients_.back();
  }

  Client& Multiplex(std::string_view requests) {
    Client& client = clients_.emplace_back(neighbour_);
    client.Send("GIMBAL MULTIPLEX\r\n");
    EXPECT_EQ(std::exchange(client.output, {}), "+OK\r\n");
    client.Send(requests);
    return client;
  }

  // As from the coordinator, to both shards.
  void Publish(const MapUpdate& update) {
    for (Shard* shard : {&shard_, &neighbour_}) shard->OnMessage(NodeId::Coordinator(0), update);
  }

  void CloseAll() { clients_.clear(); }
  void Wait(Duration time) { now_ += time; }
  // On all three servers.
  void StepWallClocks(Duration by) {
    wall_ += by / 1ms;
    for (auto& [peer, answer] : answers_) {
      if (auto* pong = std::get_if<Pong>(&answer)) pong->wall = wall_;
    }
    for (const ServerId peer : {ServerId{2}, ServerId{3}}) {
      shard_.OnMessage({peer}, Pong{.ping_sent_at = now_, .room = kRoomy, .wall = wall_});
    }
  }
  size_t RequestsWaiting() const { return shard_.TakeVitals().requests_waiting; }
  void SendWhileTheOwnerIsBusy(Client& client, std::string_view requests) {
    SlotTable& slots = *group_->slots(0);
    for (const Slot slot : kAllSlots.Each()) slots[slot].shared.latch.lock();
    client.Send(requests);
    for (const Slot slot : kAllSlots.Each()) slots[slot].shared.latch.unlock();
  }

  std::string Ask(std::string_view request) {
    Client client(shard_);
    client.Send(request);
    for (int turn = 0; turn < 100 && client.output.empty(); ++turn) Turn();
    return client.output;
  }

  // New input is sent after this, and so comes where the server reads it.
  void Turn() {
    for (const auto& [peer, answer] : std::exchange(answers_, {})) shard_.OnMessage(peer, answer);
    if (backups_acknowledge_) {
      for (const auto& [peer, ack] : std::exchange(acks_, {})) shard_.OnMessage(peer, ack);
    }
    shard_.FinishTurn(Now(), [] {});
    shard_.RunQueuedRequests();
    neighbour_.FinishTurn(Now(), [] {});
    neighbour_.RunQueuedRequests();
  }

  void Turns(int count, Duration each = {}) {
    for (; count > 0; --count) {
      now_ += each;
      Turn();
    }
  }

  // With time for work in the background.
  void Idle(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      Turns(1, 10ms);
      Background();
    }
  }
  void Background() {
    shard_.FinishTurn(std::nullopt, [] {});
  }

  size_t ClientsWith(std::string_view prefix) const {
    return std::ranges::count_if(clients_,
                                 [&](const Client& one) { return one.output.starts_with(prefix); });
  }

  uint64_t WritesRun() const { return shard_.tablets().slots()[SlotOfKey("h")].writes; }

  SlotState& SlotOf(std::string_view key) { return (*group_->slots(0))[SlotOfKey(key)]; }

  MemoryPool& pool() { return pool_; }

  bool backups_acknowledge_ = true;
  bool is_cut_off_ = false;
  bool last_append_can_wait_ = false;

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return wall_; }

  void Send(NodeId to, const Message& message) override {
    if (is_cut_off_) return;
    if (const auto* ping = std::get_if<Ping>(&message)) {
      answers_.emplace_back(to, Pong{.ping_sent_at = ping->sent_at,
                                     .room = kRoomy,
                                     .promised = ping->tablets,
                                     .wall = wall_});
    } else if (const auto* check = std::get_if<MapCheck>(&message)) {
      answers_.emplace_back(
          to, MapChecked{.check_sent_at = check->sent_at, .version = 1, .lists_asker = true});
    } else if (const auto* install = std::get_if<Install>(&message)) {
      acks_.emplace_back(
          to, Ack{.tablet = install->tablet, .through = StartOf(Epoch{1}), .room = kRoomy});
    } else if (const auto* append = std::get_if<Append>(&message)) {
      last_append_can_wait_ = append->can_wait;
      const Version through =
          append->entries.empty() ? append->previous : append->entries.back().version;
      acks_.emplace_back(to, Ack{.tablet = append->tablet,
                                 .through = through,
                                 .room = kRoomy,
                                 .granted = append->claim});
    }
  }

  Instant now_{1h};
  WallMs wall_ = 1;
  std::vector<std::pair<NodeId, Message>> answers_;
  std::vector<std::pair<NodeId, Ack>> acks_;
  MemoryPool pool_{1024 * kMiB, MemoryPool::Backing::kHeap};
  std::shared_ptr<ShardGroup> group_ = std::make_shared<ShardGroup>(2);
  Shard shard_{{.server = {.id = ServerId{1}}, .group = group_}, *this, *this, pool_};
  Shard neighbour_{
      {.server = {.id = ServerId{1}}, .index = 1, .group = group_}, *this, *this, pool_};
  std::deque<Client> clients_;
};

}  // namespace gimbal
