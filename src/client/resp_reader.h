#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "gimbal/reply.h"

namespace gimbal {

using RespValue = client::Reply;

struct RespRead {
  enum class Status : uint8_t { kComplete, kIncomplete, kMalformed };

  Status status;
  size_t size = 0;  // The bytes that a complete reply took.
};

// Reads the reply at the start of `input`. If it is incomplete, call again from the same start with
// more bytes. Reusing `value` saves its allocations.
RespRead ReadResp(std::string_view input, RespValue& value);

// Like ReadResp(), but finds only the reply's size. It allocates nothing.
RespRead MeasureResp(std::string_view input);

// Finds out when replies that arrive in pieces are whole, and looks at each piece only once.
// Reading a long array from its start after every piece would take quadratic time.
class RespScanner {
 public:
  // It also knows the types of RESP3 that Gimbal's replies have.
  static RespScanner OfResp3() {
    RespScanner scanner;
    scanner.knows_resp3_ = true;
    return scanner;
  }

  // Whether `input` begins with `replies` whole replies, or is malformed. Each call must have the
  // same count, and input that begins with that of the last call.
  bool HasWhole(size_t replies, std::string_view input);
  // Of those replies, once they are whole.
  size_t size() const { return next_; }

 private:
  bool knows_resp3_ = false;
  // Where the next value begins, which may be past the input so far.
  size_t next_ = 0;
  size_t values_begun_ = 0;
  // Of the arrays that have begun.
  size_t elements_ = 0;
};

}  // namespace gimbal
