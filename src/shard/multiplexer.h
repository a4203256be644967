#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "command/command.h"
#include "shard/forwarded_request.h"
#include "shard/request_deadlines.h"

namespace gimbal {

struct SessionServices;

// The part of a session that serves it after GIMBAL MULTIPLEX. Each request goes to whichever shard
// of this server holds its slot, and each reply is preceded by its request's number, counted from
// zero. A read runs on this thread if it can, and anything else is forwarded to the shard's own.
// See journal/one-connection-to-a-server.md.
//
// - Requests are independent and have no order, so one that waits holds up no other.
// - Each gets exactly one reply, within the same time as on an ordinary connection.
// - No request changes the connection's state: those that would are refused.
class Multiplexer {
 public:
  class Owner {
   public:
    virtual std::string& Output() = 0;
    // A reply was appended outside Dispatch().
    virtual void OnLateReply() = 0;

   protected:
    ~Owner() = default;
  };

  Multiplexer(SessionServices& services, Owner& owner, RequestDeadlines& deadlines);
  Multiplexer(const Multiplexer&) = delete;
  Multiplexer& operator=(const Multiplexer&) = delete;
  ~Multiplexer();

  void BeginInput() { spins_ = true; }
  void Dispatch(Args args, ClientState& client);
  void OnAnswered(ForwardedRequest& request);

  // While it is, no more requests may be dispatched.
  bool IsFull() const;
  bool IsIdle() const { return unanswered_ == 0; }
  size_t MemoryBytes() const { return sizeof(Multiplexer) + sizeof(ReturnAddress) + bytes_; }

 private:
  // The writes that a busy client sends one server during a failover. Only beyond these do held
  // requests keep the connection's other requests waiting.
  static constexpr size_t kUnansweredMax = 4096;
  static constexpr size_t kUnansweredBytesMax = size_t{8} * 1024 * 1024;
  // Requests are forwarded far faster than costly ones run, and those that time out or lose their
  // connections together are dropped in one turn. So once a shard's connections have as many
  // unanswered as a waitlist holds, each may have only a few.
  static constexpr size_t kUnansweredOfShardMax = 65536;
  static constexpr size_t kUnansweredAssured = 16;

  uint16_t ShardFor(const Route& route) const;
  // Returns whether it has appended the reply.
  bool TryRead(uint16_t shard, uint64_t number, const Call& call, Args args, std::string& out);
  void Forward(uint16_t shard, uint64_t number, const Call& call, Args args);

  SessionServices& services_;
  Owner& owner_;
  RequestDeadlines& deadlines_;
  const std::shared_ptr<ReturnAddress> address_;
  uint64_t next_number_ = 0;
  // False once this input has waited in vain for a shard's lock.
  bool spins_ = true;
  // The requests that were forwarded, and the memory that they take at their shards.
  size_t unanswered_ = 0;
  size_t bytes_ = 0;
  // The number of a read that needs more than a turn's budget, until it is answered. A connection
  // has one at a time, as an ordinary one does, so that large replies are made as they are sent.
  std::optional<uint64_t> costly_;
};

}  // namespace gimbal
