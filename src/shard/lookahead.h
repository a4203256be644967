#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>

#include "base/slot.h"
#include "command/request_parser.h"
#include "replication/slots/prefetcher.h"

namespace gimbal {

// Parses requests before they are run, so that their records can be fetched side by side.
class Lookahead {
 public:
  struct Parsed {
    Args args;
    // Its length in the input.
    size_t bytes = 0;
    // Of its first argument, which is the key of nearly every command.
    KnownSlot known;
  };

  explicit Lookahead(const SlotTable& slots) : prefetcher_(slots, SlotStore::Purpose::kFind) {}

  // Notes the keys of the first few requests, and returns those requests. They last until the next
  // call. It stops before a request that is inline, large, unfinished or malformed.
  std::span<const Parsed> Note(std::string_view input);

  // Prefetches the records of all the keys that were noted since the last call.
  void Fetch() { prefetcher_.Fetch(); }
  const Prefetcher& noted() const { return prefetcher_; }

 private:
  static constexpr size_t kRequestsMax = 32;
  static constexpr size_t kArgsInAllMax = 256;

  RequestParser parser_;
  std::array<Parsed, kRequestsMax> parsed_;
  std::array<std::string_view, kArgsInAllMax> args_;
  Prefetcher prefetcher_;
};

}  // namespace gimbal
