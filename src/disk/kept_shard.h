#pragma once

// A shard's copies can outlive its process in memory. The next process then finds there what a load
// would have given it, and the protocol does not tell the two apart. See journal/keeping-memory.md.

#include <optional>

#include "disk/inheritance.h"
#include "disk/loader.h"

namespace gimbal {

// What a load of a stream that has just been closed would find, but for its copies.
struct ClosedStream {
  BlockHead end;
  uint64_t peak_bytes = 0;
  GIMBAL_FIELDS(end, peak_bytes)
};

// For a shard that is sealed for good, and whose store no other thread uses. Afterwards it may only
// be destroyed. `stream` is empty if it has no disk.
KeptPages LeaveInMemory(const Context& context, SlotTable& slots, Inheritance& inheritance,
                        const std::optional<ClosedStream>& stream);

// `store` must have been made with these pages. It is left empty, and so is the result, if there
// are none or they have no notes that this program can read.
std::optional<Loaded> AdoptFromMemory(const KeptPages& pages, Store& store);

// Whether that is still the stream which was closed when those copies were kept. If so, it can go
// on without being read.
bool IsAsItWasLeft(Folder& folder, const Loaded& kept);

}  // namespace gimbal
