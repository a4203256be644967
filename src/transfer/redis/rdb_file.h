#pragma once

#include <bitset>
#include <optional>
#include <string_view>

#include "transfer/file/file_reader.h"

namespace gimbal::transfer {

// Whether the bytes begin as an RDB file does.
bool IsRdb(std::string_view bytes);

// The server that has just sent a snapshot. Its functions are none of an import's business.
struct LiveSource {
  // A node of a cluster may still have keys of slots that are no longer its own.
  std::bitset<kSlotCount> slots;
  // See TargetClock::AheadOf().
  WallMs clock_ahead = 0;
};

// For a file of Redis or Valkey. It gives database 0, and the tally has whatever Gimbal cannot
// hold.
OpenedReader OpenRdb(std::string_view file, const std::optional<LiveSource>& source = {});

}  // namespace gimbal::transfer
