#pragma once

#include <cstddef>
#include <string_view>

#include "command/request_parser.h"
#include "tablet/slots/prefetcher.h"

namespace gimbal {

// Reads requests before they are run, so that their records can be fetched side by side. Parsing
// twice costs a small part of one cache miss.
class Lookahead {
 public:
  explicit Lookahead(const SlotTable& slots) : prefetcher_(slots, SlotStore::Purpose::kFind) {}

  // Notes the keys of the first few requests, and returns how many bytes those take.
  size_t Note(std::string_view input);

  // Of all that were noted since the last call.
  void Fetch() { prefetcher_.Fetch(); }
  const Prefetcher& noted() const { return prefetcher_; }

 private:
  RequestParser parser_;
  Prefetcher prefetcher_;
};

}  // namespace gimbal
