#pragma once

#include <string>
#include <vector>

#include "protocol/pull_messages.h"
#include "store/log/gather_list.h"

namespace gimbal {

// A SlotChunk whose records are still in the donor's store. `records` has a list for each part.
struct ListedChunk {
  SlotChunk chunk;
  std::vector<GatherList> records;

  // Copies the records to `buffer`, and returns the chunk with views of them.
  SlotChunk Gather(std::string& buffer) const;
};

}  // namespace gimbal
