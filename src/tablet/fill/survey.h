#pragma once

#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "wire/pull_messages.h"

namespace gimbal {

// Before the decider of a recovery takes anything of a slot, it follows the sources' copies back to
// the slot's beginning, since writes that lie above a gap may have been built on those in it.
//
// A survey travels as the cursor of a bulk pull, and the donor says only where its copy begins. One
// of format 3 takes that for the cursor of another copy, and also sends records, which are ignored.
struct Survey {
  // The furthest that any copy goes.
  Version newest{};
  // The copies have no gap from here back to `reached`.
  Version top{};
  Version reached{};

  static std::optional<Survey> In(const PullCursor& cursor) {
    if ((cursor.copy & kFlag) == 0) return std::nullopt;
    return Survey{Version{cursor.copy & ~kFlag}, Version{static_cast<uint64_t>(cursor.position)},
                  cursor.after};
  }
  PullCursor AsCursor() const {
    return {kFlag | static_cast<uint64_t>(newest), LogCursor{static_cast<uint64_t>(top)}, reached};
  }

 private:
  // No version and no copy's id has this bit.
  static constexpr uint64_t kFlag = uint64_t{1} << 63;
};

}  // namespace gimbal
