#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

#include "command/request_parser.h"
#include "store/record/record.h"

namespace gimbal {

// Client, then sequence number.
using OnceId = std::array<uint64_t, 2>;

// An outcome is the request's reply. One that is too long for a record is cut into parts, and a
// part of the greatest size means that another follows.
class OutcomeKey {
 public:
  explicit OutcomeKey(const OnceId& id) : words_{id[0], id[1]} {}

  // The view lasts until the next call.
  Key OfPart(uint64_t part) {
    words_[2] = part;
    return {
        {reinterpret_cast<const char*>(words_.data()), part == 0 ? sizeof(OnceId) : sizeof words_},
        KeySpace::kOnce};
  }

  // Beside the outcome, which is left as format 6 reads it, is a record of its RequestPrint.
  Key OfPrint() {
    words_[2] = 0;
    return {{reinterpret_cast<const char*>(words_.data()), kPrintKeyBytes}, KeySpace::kOnce};
  }
  static bool IsOfAPrint(const Key& key) {
    return key.space == KeySpace::kOnce && key.bytes.size() == kPrintKeyBytes;
  }

 private:
  static constexpr size_t kPrintKeyBytes = sizeof(OnceId) + 1;

  std::array<uint64_t, 3> words_;
};

// What a request of two or more words is likely to look up. It may be wrong, so it is good only for
// prefetching.
struct LikelyKeys {
  std::string_view key;
  std::optional<OutcomeKey> outcome;
};
LikelyKeys GuessKeys(Args args);

}  // namespace gimbal
