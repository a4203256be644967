#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "client/net/reactor.h"
#include "client/resp_reader.h"
#include "gimbal/client.h"

namespace gimbal::client {

class Remote;

enum class Verb : uint8_t {
  kGet,
  kGetVersioned,
  kSet,
  kDelete,
  // These four send an operation's words.
  kRead,
  kWrite,
  kAskOwner,  // It changes nothing, but a backup cannot answer it.
  kAskShard,  // The same for a command without keys, which needs a connection to that very shard.
  kLoadMap,
};

// What a caller asks for.
struct Operation {
  Verb verb;
  std::string_view key;
  std::string_view value;
  WriteOptions options;
  std::optional<Duration> timeout;  // Instead of the client's.
  Words words;
  // If set, it is not sent, and this is its error.
  std::string_view refusal;
};

// Names a write to the servers, so that they apply it once however often it is sent.
struct WriteName {
  uint64_t client;
  uint64_t sequence;
  // What the log had reached before the first attempt. It spares a filling owner a pull.
  uint64_t since;
};

// Returns whether it has used the name.
bool EncodeOperation(const Operation& operation, std::optional<WriteName> name, std::string& out);

// A server would close the connection over it, and so disturb other requests.
bool IsTooLarge(std::string_view encoded);

// "TRYAGAIN <ms> <why>" from Gimbal; Redis gives no number.
Duration RetryHintIn(std::string_view error);

// An operation on its way, through however many attempts.
struct Request {
  class Owner {
   public:
    virtual void OnAlarm(Request& request) = 0;
    virtual void OnReply(Request& request, Remote& from, const RespValue& reply,
                         Duration round_trip) = 0;
    // `sent`: the server may have received it.
    virtual void OnBroken(Request& request, Remote& from, bool sent) = 0;

   protected:
    ~Owner() = default;
  };

  // A server runs no attempt at a write later than this after the request's deadline. It leaves
  // room for what the client does not know of the server's clock.
  static constexpr Duration kLatenessMax = 2s;

  Request(Reactor& reactor, Owner& owner)
      : owner(owner), alarm(reactor, [this] { this->owner.OnAlarm(*this); }) {}

  bool IsRead() const {
    return verb == Verb::kGet || verb == Verb::kGetVersioned || verb == Verb::kRead;
  }
  bool IsWrite() const {
    return verb == Verb::kSet || verb == Verb::kDelete || verb == Verb::kWrite;
  }
  bool Awaits(const Remote* remote) const { return std::ranges::count(awaited, remote) > 0; }

  // What the reply means, given that it is neither a redirect nor a reason to retry.
  Result Interpret(const RespValue& reply) const;

  // If the error shows that the library's name for a write is all that the server cannot take, and
  // no attempt may have been applied, this takes the name out of `encoded`.
  bool DropNameAfter(std::string_view error);

  Owner& owner;
  Reactor::Alarm alarm;
  std::string encoded;
  Client::Callback done;
  // Those that were asked and have not answered. The request is kept until they all have.
  std::vector<Remote*> awaited;

  Verb verb = Verb::kGet;
  Slot slot = 0;
  // It must go on an ordinary connection to the shard itself, as a transaction must.
  bool in_order = false;
  // See Options::large_apart.
  bool is_large = false;
  // Requests of one batch share a connection to each remote, and so its system calls.
  uint64_t batch = 0;
  Instant began;
  Instant deadline;

  struct Progress {
    bool finished = false;
    bool maybe_applied = false;
    bool is_named = false;
    // It has lost its name, so no attempt may follow one that may have been applied.
    bool is_unrepeatable = false;
    // LostTime::HasWitnesses() at its start.
    bool has_witnesses = false;
    // Reactor::Forks() at its start.
    uint64_t forks = Reactor::Forks();
    int redirects = 0;
    int retries = 0;
    int times_late = 0;
    Remote* failed_at = nullptr;
    std::string_view refusal;
    // Its latest reason for a retry.
    std::string trouble;
  } progress;
};

}  // namespace gimbal::client
