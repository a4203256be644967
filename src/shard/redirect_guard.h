#pragma once

// Some stock libraries turn a MOVED into a wrong answer, but only while their program works in a
// certain way. Their requests are then passed on instead: see Passage, and
// journal/passing-requests-on.md.

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>

#include "command/command.h"
#include "command/node/libraries.h"
#include "shard/request.h"

namespace gimbal {

// When each library on each host last worked in such a way at this server. A redirect on one
// connection of a pool harms the others, and only their host shows that they belong together.
// Hosts may share an entry, which costs one of them a hop. Any thread may use it.
class HazardsOfHosts {
 public:
  // Longer than the pauses of a program that is at work.
  static constexpr Duration kMemory = 60s;

  void Note(size_t host, Instant now) {
    std::atomic<Instant>& until = until_[host % until_.size()];
    // Most requests only read the entry, so that threads do not fight over it.
    if (until.load(std::memory_order_relaxed) < now + kMemory - 1s) until = now + kMemory;
  }
  bool IsRecent(size_t host, Instant now) const {
    return now < until_[host % until_.size()].load();
  }

 private:
  std::array<std::atomic<Instant>, 4096> until_{};
};

// Says which of one connection's requests must not get MOVED.
//
// | library           | what a MOVED makes it do                      | it matters while it sends |
// | redis-py, asyncio | close all connections, and repeat their calls | writes, to any server     |
// | redis-py          | change the map under another thread's batch   | dependent pipelines       |
// | ioredis           | take a pipeline's reads another way           | dependent pipelines       |
// | ruby-redis        | repeat the whole pipeline, or leave its watch | pipelines with writes     |
//
// A pipeline is dependent if it has a write and another command for one slot.
class RedirectGuard {
 public:
  explicit RedirectGuard(HazardsOfHosts& hazards) : hazards_(hazards) {}

  // Call it after any request that may have told something of the client.
  void Review(const ClientState& client);
  // Whether any of its requests may have to be passed on.
  bool Applies(const ClientState& client) const {
    return !is_waived_ && (library_ != Library::kOther || client.multi.watch_follows_moved);
  }
  // From now on it gets MOVED like any other.
  void Waive() { is_waived_ = true; }

  // For each request on keys. `follows_a_write`: one for its slot is unanswered.
  void NoteRequest(const Route& route, const InputPlace& place, bool follows_a_write, Instant now);
  // `has_successor`: another request was sent along with it.
  bool ForbidsRedirect(const Route& route, bool has_successor, const ClientState& client,
                       Instant now) const;

  // After a MOVED, ioredis asks the replicas of its old map again at once, and gives up after 16
  // tries. So until it can have loaded the map, a replica's port relays its reads of any slot.
  // Not once the connection has written: a read must not run behind a write that was refused.
  void NoteRedirect(Instant now) { loads_map_until_ = now + kMapLoadMax; }
  bool IsLoadingTheMap(Instant now) const {
    return library_ == Library::kIoredis && last_write_ == 0 && now < loads_map_until_;
  }

 private:
  // The library's own limit. If it takes longer, one more MOVED costs one more try.
  static constexpr Duration kMapLoadMax = 1s;

  HazardsOfHosts& hazards_;
  // kOther unless it is one of the table's.
  Library library_ = Library::kOther;
  bool is_asyncio_ = false;
  bool is_waived_ = false;
  // The numbers of its last request on keys and of its last write, and the former's slot.
  Slot last_slot_ = 0;
  uint64_t last_request_ = 0;
  uint64_t last_write_ = 0;
  size_t host_ = 0;
  Instant loads_map_until_ = Instant::min();
};

}  // namespace gimbal
