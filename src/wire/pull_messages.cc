#include "wire/pull_messages.h"

#include <cstddef>

namespace gimbal {

SlotChunk ListedChunk::Gather(std::string& buffer) const {
  buffer.clear();
  std::vector<size_t> ends;
  for (const GatherList& list : records) {
    list.AppendTo(buffer);
    ends.push_back(buffer.size());
  }
  SlotChunk gathered = chunk;
  for (size_t i = 0, begin = 0; i < ends.size(); begin = ends[i++]) {
    gathered.parts[i].records = std::string_view(buffer).substr(begin, ends[i] - begin);
  }
  return gathered;
}

}  // namespace gimbal
