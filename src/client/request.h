#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "client/environment.h"
#include "client/object_pool.h"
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
  kAskOwner,   // It changes nothing, but a backup cannot answer it.
  kAskServer,  // The same for a command without keys, which a multiplexed connection refuses.
  kLoadMap,
};

// What keeps a write from being applied twice, unless the policy is stock.
enum class Repeats : uint8_t {
  kByName,      // It is sent under a ONCE name.
  kNever,       // No attempt follows one that may have been applied.
  kHarmlessly,  // Nothing: it may be applied again.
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
  Repeats repeats = Repeats::kByName;
};

// Names a write to the servers, so that they apply it once however often it is sent.
struct WriteName {
  uint64_t client;
  uint64_t sequence;
  // What the log had reached before the first attempt. It spares a filling owner a pull.
  uint64_t since;
  // The cluster's time before the first attempt.
  WallMs born;
  // See once::kTrackMark.
  bool is_on_a_track = false;
};

// Returns whether it has used the name.
bool EncodeOperation(const Operation& operation, std::optional<WriteName> name, std::string& out);

// A server would close the connection over it, and so disturb other requests.
bool IsTooLarge(std::string_view encoded);

// "TRYAGAIN <ms> <why>" from Gimbal; Redis gives no number.
Duration RetryHintIn(std::string_view error);

// For a reply that is not an error.
inline Result ResultOfACall(const RespValue& reply) {
  return {.outcome = reply.type == RespValue::Type::kNil ? Outcome::kNotFound : Outcome::kOk,
          .value = reply.text,
          .integer = reply.integer,
          .reply = &reply};
}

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

  Request(Environment& environment, Owner& owner)
      : owner(owner), alarm(environment, [this] { this->owner.OnAlarm(*this); }) {}

  bool IsRead() const {
    return verb == Verb::kGet || verb == Verb::kGetVersioned || verb == Verb::kRead;
  }
  bool IsWrite() const {
    return verb == Verb::kSet || verb == Verb::kDelete || verb == Verb::kWrite;
  }
  // An attempt without an answer may have been applied, or may yet be.
  bool IsInDoubt() const { return progress.maybe_applied || !awaited.empty(); }
  bool Awaits(const Remote* remote) const { return std::ranges::count(awaited, remote) > 0; }

  // What the reply means, given that it is neither a redirect nor a reason to retry.
  Result Interpret(const RespValue& reply) const;

  // If the error shows that the library's name for a write is all that the server cannot take, and
  // no attempt may have been applied, this takes the name out of `encoded`.
  bool DropNameAfter(std::string_view error);

  // If the error refuses the date of the library's name, and there has been no other attempt that
  // may run, this gives the name the date that the error offers. Either that or an older
  // server's refusal takes the name off its track.
  bool RenameAfter(std::string_view error);

  // For a write that is about to leave behind so many bytes. Returns when that attempt expires.
  Instant NoteAttempt(Instant now, size_t bytes_ahead);

  Owner& owner;
  Environment::Alarm alarm;
  std::string encoded;
  Client::Callback done;
  Client::HasRoom has_room;
  // Those that were asked and have not answered. The request is kept until they all have.
  std::vector<Remote*> awaited;

  Verb verb = Verb::kGet;
  Slot slot = 0;
  // A write that is neither repeated nor ended while an unanswered attempt could still run. So it
  // cannot undo anything that its caller does next, at the cost of seconds after each lost attempt.
  bool settles = false;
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
    // Which of its slot's WriteTracks it has taken.
    std::optional<uint8_t> track;
    // It has no name, so no attempt may follow one that may have been applied.
    bool is_unrepeatable = false;
    // A name of the caller's still lacks its date.
    bool has_bare_name = false;
    bool is_a_writing_script = false;
    // Environment::forks() at its start.
    uint64_t forks = 0;
    // If it `settles`: no server runs its latest attempt after the first time, or any attempt that
    // was lost after the second.
    Instant attempt_expires_at;
    Instant settled_at;
    mutable std::string why;
    int redirects = 0;
    int retries = 0;
    int times_late = 0;
    Remote* first_asked = nullptr;
    Remote* failed_at = nullptr;
    // As of the first attempt that may have been applied.
    WritePlace place;
    std::string_view refusal;
    // Its latest reason for a retry.
    std::string trouble;
  } progress;
};

// Notes that a remote has answered or broken. False if the request had ended already; it then goes
// back to its pool once it awaits nobody.
bool StillWanted(Request& request, Remote& answered, ObjectPool<Request>& pool);

}  // namespace gimbal::client
