#pragma once

#include <gmock/gmock.h>

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "client/fake_shard.h"
#include "client/net/reactor.h"
#include "gimbal/client.h"

namespace gimbal::client {

// Shards 0 to 3, each a server of its own, answer reads with their own number. One tablet holds
// every slot.
class ClientTest : public testing::Test {
 protected:
  struct Answer {
    Outcome outcome;
    std::string value;
    uint64_t version;
    bool may_repeat;
    std::string error;
  };

  ClientTest() {
    for (size_t i = 0; i < shards_.size(); ++i) shards_[i].usual = fmt::format("$1\r\n{}\r\n", i);
  }

  void SetMembers(std::vector<int> members, int filling = -1, int reached = 1) {
    map_ = fmt::format("*4\r\n:{}\r\n*1\r\n*5\r\n:0\r\n:16383\r\n:1\r\n*{}\r\n", ++map_version_,
                       members.size());
    for (const int member : members) {
      map_ += fmt::format("*3\r\n$9\r\n127.0.0.1\r\n:{}\r\n:{:d}\r\n", shards_[member].port(),
                          member == filling);
    }
    map_ += fmt::format(":{}\r\n*{}\r\n", reached, shards_.size());
    for (const FakeShard& shard : shards_) {
      map_ += fmt::format("*4\r\n$9\r\n127.0.0.1\r\n:{}\r\n:1\r\n${}\r\n{}\r\n", shard.port(),
                          shard.zone.size(), shard.zone);
    }
    map_ += ":0\r\n";
  }

  void SetStockOwner(int owner) {
    map_ = fmt::format("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:{}\r\n",
                       shards_[owner].port());
  }

  void Connect(Options options = {.timeout = 30s}) {
    options.seeds = {shards_[0].address()};
    client_.emplace(std::move(options));
    RunUntil([&] { return client_->ready(); });
  }

  // The shards answer between polls, so no answer is late however busy the machine is.
  void RunUntil(const std::function<bool()>& condition) {
    const Instant deadline = Reactor::Now() + 40s;
    while (!condition()) {
      ASSERT_LT(Reactor::Now(), deadline);
      client_->Poll();
      for (FakeShard& shard : shards_) shard.Serve(map_);
      std::this_thread::yield();
    }
  }

  Client::Callback Keep() {
    answer_.reset();
    return [this](const Result& result) {
      EXPECT_FALSE(answer_);
      answer_ = {result.outcome, std::string(result.value), result.version, result.may_repeat,
                 std::string(result.error)};
    };
  }

  Answer Await(bool accepted) {
    EXPECT_TRUE(accepted);
    RunUntil([&] { return answer_.has_value(); });
    return answer_.value_or(Answer{Outcome::kRefused});
  }

  std::string Get(std::string_view key = "k") { return Await(client_->Get(key, Keep())).value; }
  Answer Set(const WriteOptions& options = {}) {
    return Await(client_->Set("k", "v", Keep(), options));
  }
  std::string Redirect(std::string_view code, int to) {
    return fmt::format("-{} 7629 {}\r\n", code, shards_[to].address());
  }

  std::array<FakeShard, 4> shards_;
  std::string map_;
  int map_version_ = 0;
  std::optional<Client> client_;
  std::optional<Answer> answer_;
};

}  // namespace gimbal::client
