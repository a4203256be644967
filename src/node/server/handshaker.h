#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "crypto/tls.h"
#include "io/net/newcomer.h"
#include "io/net/socket.h"

namespace gimbal {

class MemoryPool;
class Metrics;

// Shakes hands with new connections on threads of its own, so that a crowd that connects holds up
// no request. It answers the newest hello first, and none whose client has gone: in the order of
// their arrival, every one of a crowd would be answered just too late.
// See journal/handshakes-off-the-shards.md.
class Handshaker {
 public:
  using Done = std::function<void(Newcomer)>;

  struct Counts {
    // Hellos. Those beyond the next two were work in vain.
    std::atomic<uint64_t> answered = 0;
    std::atomic<uint64_t> full = 0;
    std::atomic<uint64_t> resumed = 0;
    // The client left, spoke nonsense, or outstayed what a stranger gets.
    std::atomic<uint64_t> unfinished = 0;
  };

  // Without TLS it has no thread. Unfinished handshakes count against the pool's limit for clients.
  Handshaker(const TlsContext& tls, size_t threads, MemoryPool& pool);
  ~Handshaker();

  // Thread-safe. `done` is called on any thread, and only if the handshake succeeds.
  void Add(Socket socket, Done done);

  const Counts& counts() const { return counts_; }
  void AddMetrics(Metrics& out) const;

 private:
  class Thread;

  Counts counts_;
  std::atomic<size_t> added_ = 0;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace gimbal
