#pragma once

// Reads the blocks of file format 1 as today's items. Nothing else knows that format.

#include <cstdint>
#include <set>
#include <string_view>
#include <vector>

#include "disk/log_format.h"

namespace gimbal {

// Takes the blocks of one stream, in order.
class Format1Decoder {
 public:
  // Like the function of that name.
  void DecodeBlock(std::string_view payload, DecodedBlock& block);

  // The slots in which a recovery of that format may have kept writes above a gap.
  const std::set<Slot>& torn() const { return torn_; }

  // Format 1 spreads a clean stop over several blocks. This is what they have said so far.
  struct Closing {
    std::vector<item::Tail> tails;
  };

 private:
  uint64_t run_ = 0;
  Closing closing_;
  std::set<Slot> torn_;
};

}  // namespace gimbal
