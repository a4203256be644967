#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "command/request_parser.h"
#include "tablet/slots/slot_table.h"

namespace gimbal {

class ShardGroup;

// Reads requests before they are run, so that their records can be fetched side by side, from all
// the server's shards. The way from a slot to a record is five cache misses, each waiting for the
// last; a group takes each step together. Parsing twice costs a small part of one miss.
class Lookahead {
 public:
  Lookahead(ShardGroup& group, uint16_t shard, const SlotTable& slots)
      : group_(group), shard_(shard), slots_(slots) {}

  // Notes the keys of the first few requests, and returns how many bytes those take.
  size_t Note(std::string_view input);
  // The same for one request, if there is room.
  void Note(Args args);

  // Of all that were noted since the last call.
  void Fetch();

 private:
  // Enough to keep the memory busy, and what they fetch fits in the nearest cache.
  static constexpr size_t kKeysMax = 48;
  // A named write looks for its outcome and its slot's floor too.
  static constexpr size_t kKeysPerRequestMax = 3;

  struct Wanted {
    SharedSlot* slot = nullptr;
    uint32_t hash = 0;
  };

  bool IsFull() const { return size_ + kKeysPerRequestMax > kKeysMax; }

  ShardGroup& group_;
  const uint16_t shard_;
  const SlotTable& slots_;
  RequestParser parser_;
  std::array<Wanted, kKeysMax> wanted_;
  size_t size_ = 0;
  // This shard's slots that the requests may write.
  std::vector<const SlotState*> written_;
};

}  // namespace gimbal
