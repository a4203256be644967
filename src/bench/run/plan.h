#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/report/recording.h"
#include "bench/workload/workload.h"
#include "gimbal/client.h"
#include "io/net/address.h"

namespace gimbal::bench {

// What goes on around the traffic. With no events, there is one period of `duration`.
struct Schedule {
  Duration warmup = 1s;
  Duration duration = 10s;
  std::vector<std::string> events;  // Shell commands, run in turn.
  size_t repeat = 1;
  Duration before = 2s;
  Duration after = 1s;
  std::string settle;  // If given, an event's after period lasts while this runs.
  std::string reset;   // Run after that, and not measured.
  bool control = true;
  bool driven =
      false;  // Instead of all the above but the warm-up, standard input names the periods.
  WallMs start_at = 0;  // When the warm-up ends, for machines that run together.
};

// Clients that know nothing of clusters.
struct PlainClients {
  std::vector<Endpoint> gateways;
  // A client's reads turn to the next gateway when theirs has been silent for this long. A running
  // one answers within 2 s.
  Duration patience = 2s;
  // Its writes wait at least this long, since they cannot be hurried through a failover.
  Duration write_patience = 2s;
  // If not 0, gateways are asked to answer each read by then, with errors for the late keys.
  Duration read_deadline{};
  // If not 0, a connection whose answer takes longer awaits the rest, and goes to the next gateway.
  // A weak machine's gateway then sheds its clients. It is off because few libraries do that
  // unaided; turn it on to stand for a load balancer that goes by latency. See
  // journal/where-the-time-goes-at-full-size.md.
  Duration leave_after{};
};

struct Plan {
  client::Options client{.policy = client::Policy::kStock, .timeout = 5s};
  // If set, the traffic comes from these. Loading and verifying still go by `client`.
  std::optional<PlainClients> plain;
  Workload workload;
  Schedule schedule;

  double rate = 0;          // Keys a second, in all. At 0, the loop is closed.
  size_t concurrency = 64;  // In a closed loop: requests, batches or auctions in flight, in all.
  size_t threads = 1;
  std::vector<int> cpus;    // If given, one for each thread, which then never sleeps.
  size_t maps = 1;          // Independent clients, in all; at least one for each thread.
  size_t connections = 16;  // To each shard, in all; at least one for each client.

  std::vector<SlotRange> moving;
  Duration auction_budget = 10ms;
  // If not empty, this file gets a line of JSON for each late auction.
  std::string late_path;
  Duration window = 200ms;
  bool other_writers = false;
  uint64_t remembered_keys = 500'000'000;  // The most places that the AnswerChecker may have.
  bool read_back = false;  // Whether the run ends by reading every key that it wrote.
  // Loading and verifying cover only the keys in these slots, so that machines can share the work.
  std::vector<SlotRange> swept_slots;
  uint64_t seed = 0;

  // This thread's part of `total`, at least 1.
  size_t ShareOf(size_t total, size_t thread) const {
    return std::max<size_t>((total + thread) / threads, 1);
  }
};

}  // namespace gimbal::bench
