#pragma once

#include <string>
#include <string_view>

#include "bench/run/caller.h"
#include "bench/run/gateway_connection.h"
#include "bench/run/plan.h"

namespace gimbal::bench {

// A Redis client that knows nothing of clusters, as those in examples/bidders are. An auction is
// one MGET. Replies come in order, so writes have a connection of their own: one that waits for a
// failover must not be ahead of an auction.
class PlainCaller final : public Caller {
 public:
  // It begins at the gateway with the index `first`, counting round.
  PlainCaller(client::Environment& environment, client::Options options, const PlainClients& plain,
              size_t first);

  void StartAuction(size_t keys) override { auction_keys_left_ = auction_keys_ = keys; }
  bool Submit(const client::Operation& operation, client::Client::Callback done) override;

  Journey JourneyOfThisRead() const override { return reads_.JourneyOfThisCommand(); }

  std::optional<std::string> WhyUnready() const override;
  const client::Counters& counters() const override { return counters_; }

 private:
  // Each connection has at most `options_.requests_max` keys, and those of one auction more.
  bool HasRoom(const GatewayConnection& connection) const {
    return connection.unfinished() < options_.requests_max;
  }
  bool AddToAuction(std::string_view key, client::Client::Callback done);

  const client::Options options_;
  client::Counters counters_;
  GatewayConnection reads_;
  GatewayConnection writes_;

  GatewayConnection::Command auction_;
  size_t auction_keys_ = 0;
  size_t auction_keys_left_ = 0;
};

}  // namespace gimbal::bench
