#pragma once

#include <cstdint>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"
#include "client/resp_reader.h"

namespace gimbal::client {

class Pipeline;
class Remote;
struct Request;

// One read of a batch, for as long as its first attempt goes well. It takes a few words, where a
// Request has an alarm, a callback and a buffer of its own. See BatchReader.
struct FirstAttempt {
  class Owner {
   public:
    // The reply is not an error.
    virtual void OnReply(FirstAttempt& read, Remote& from, const RespValue& reply,
                         std::string_view encoded, Duration round_trip, Instant now) = 0;
    // Anything else has happened. Returns the request that goes on with it, and awaits `asked`.
    virtual Request& Escalate(FirstAttempt& read, Remote& asked) = 0;

   protected:
    ~Owner() = default;
  };

  Owner* owner = nullptr;
  std::string_view encoded;
  // The connection that has it, and its place among all that this has been given.
  Pipeline* pipeline = nullptr;
  uint64_t place = 0;
  // The reads that get its result too.
  FirstAttempt* next_sharer = nullptr;
  Slot slot = 0;
};

}  // namespace gimbal::client
