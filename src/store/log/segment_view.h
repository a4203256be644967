#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/prefetch.h"
#include "store/record/record_layout.h"

namespace gimbal {

// One segment as it was at some moment. Making the view reads none of its records. It is good until
// the store next changes or, for any thread, while the slot is pinned.
struct SegmentView {
  std::string_view bytes;
  // Tombstones before this offset are no longer kept.
  size_t tombstones_from = 0;
  // The offsets, rising, of the dead records that bear no mark yet.
  std::vector<uint32_t> unmarked;

  // Visits the records that are not dead, as (record, offset).
  template <typename Visit>
  void ForEachAlive(Visit visit) const {
    const char* data = bytes.data();
    const size_t size = bytes.size();
    auto next_unmarked = unmarked.begin();
    PrefetchLines(data, std::min(size, kPrefetchBytes) / kCacheLineBytes);
    for (uint32_t offset = 0; offset < size;) {
      // Each header tells where the next is; unaided, that is one cache miss after another.
      if (offset + kPrefetchBytes < size) {
        PrefetchLines(data + offset + kPrefetchBytes, kLinesPerRecord);
      }
      const EncodedRecord record(data + offset);
      if (next_unmarked != unmarked.end() && *next_unmarked == offset) {
        ++next_unmarked;
      } else if (!record.IsDead()) {
        visit(record.Decode(), offset);
      }
      offset += static_cast<uint32_t>(record.Size());
    }
  }

  // Appends the current records among `versions` that start in [from, to), so neither offset need
  // be the start of one. Returns where the next live one starts, or a sweep would cross a large
  // record in empty steps.
  size_t AppendTo(std::string& out, VersionRange versions, size_t from, size_t to) const;
};

}  // namespace gimbal
