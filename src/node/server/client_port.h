#pragma once

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "io/net/acceptor.h"
#include "io/net/strangers.h"
#include "io/net/stream.h"
#include "node/server/client_spread.h"
#include "node/server/handshaker.h"
#include "scheduler/beat.h"
#include "scheduler/input_queue.h"
#include "shard/shard.h"

namespace gimbal {

// A shard's client connections. Requests run inside EventLoop::Poll(), or in the Resume() after it;
// replies wait for Flush(), so that a batch of requests costs one read and one write. Input that
// should yield to others is left in its socket, until the InputQueue gives it a turn.
//
// The backup's address is also the shard's port for peers. Those who dial it are taken for clients
// until their first bytes show otherwise, and are then passed on.
class ClientPort {
 public:
  // They are only bound until the disk is loaded. That can take minutes: a client that is refused
  // asks elsewhere, while one that is let in would wait.
  struct Listeners {
    Socket primary;
    Socket backup;
    // The server's. Connections to `primary` go to whichever thread it chooses.
    std::shared_ptr<ClientSpread> spread;
  };

  ClientPort(EventLoop& loop, Listeners listeners, Handshaker& handshaker, Shard& shard,
             std::function<void(Stream, Instant accepted_at)> on_peer);
  ~ClientPort();

  // Runs requests that were read and have not run: gathered, or more than their session could take.
  // Then it reads some of the input that was left unread.
  void Resume();
  // Resume() or Flush() has more to do, whether or not a socket becomes ready.
  bool CanResume() const {
    return !resumable_.empty() || !woken_.empty() || unread_.ReadyAt() == Instant{};
  }
  // Some input could have run in this turn, but for the lack of time.
  bool HasBacklog() const { return !resumable_.empty() || unread_.ReadyAt() == Instant{}; }
  // When the replies are due that the last Flush() kept back, as for Mesh::NextFlush().
  Instant NextFlush() const { return next_flush_; }

  // Sends replies, and closes the connections that are over. With `gathers`, a connection that
  // expects more replies soon keeps those that it has, briefly, so that one send carries them all.
  void Flush(bool gathers);

  // It has company only while gateways send it packets that they have gathered.
  Beat& beat() { return beat_; }
  const InputQueue& input_queue() const { return unread_; }
  LinkBudget& link_budget() { return unread_.link(); }
  // See OutputWatch. Of many connections it takes a sample.
  LinkBudget::Outputs LookAtOutputs(uint64_t look);

 private:
  class Connection;

  void ResumeRead();
  void SpreadLoad(Instant now);
  // Saves reading the clock for each request.
  Instant TurnBegan() const { return std::max(loop_.woke_at(), flushed_at_); }
  // Thread-safe.
  void Take(ClientSpread::Dealt dealt);
  void Accept(ClientSpread::Dealt dealt);
  void FlushWoken(bool gathers, Instant now);
  bool TakesAReservedDescriptor(const Socket& socket) const;
  // Logs it, unless there has just been a warning.
  void Warn(std::string_view text);

  EventLoop& loop_;
  Shard& shard_;
  const std::shared_ptr<ClientSpread> spread_;
  const std::function<void(Stream, Instant accepted_at)> on_peer_;
  const size_t descriptor_limit_ = DescriptorLimit();
  std::vector<Connection*> woken_;
  std::vector<Connection*> gathering_;
  std::vector<Connection*> flushing_;
  std::vector<Connection*> resumable_;
  InputQueue unread_{loop_.clock()};
  Beat beat_ = Beat::OfAShard();
  uint64_t accepted_ = 0;
  Instant flushed_at_;
  Instant spread_at_;
  Instant next_flush_ = Instant::max();
  Strangers<Connection> strangers_;
  Instant next_warning_at_;
  // Of the connections that have been refused to read ahead.
  Instant review_at_ = Instant::max();
  absl::flat_hash_set<std::unique_ptr<Connection>> connections_;
  Acceptor primary_;
  Acceptor backup_;
};

}  // namespace gimbal
