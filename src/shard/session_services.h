#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstddef>
#include <cstdint>

#include "command/command.h"
#include "shard/lookahead.h"
#include "shard/meters.h"

namespace gimbal {

class Executor;
class Forwarder;
class OverdueReads;
class ReadRelay;
class RequestRunner;
class RunQueue;
class Session;
class ShardGroup;
class SharedReader;
class StandstillWatch;
class Waitlist;

// The parts of one shard that serve clients.
struct SessionServices {
  NodeId self;
  const Clock& clock;
  Commands& commands;
  Executor& executor;
  Waitlist& waitlist;
  RunQueue& run_queue;
  Meters& meters;
  RequestRunner& runner;
  Forwarder& forwarder;
  ReadRelay& read_relay;
  OverdueReads& overdue_reads;
  ShardGroup& group;
  StandstillWatch& standstills;
  SharedReader& reader;
  Lookahead lookahead;
  size_t sessions = 0;
  uint64_t sessions_opened = 0;
  // These two are of its own connections, whichever shards run them.
  uint64_t requests = 0;
  size_t requests_in_flight = 0;
  absl::flat_hash_set<Session*> with_passages;
  // The process is about to exit.
  bool has_stopped = false;
};

}  // namespace gimbal
