#pragma once

// How the shards' pages get from one process of a server to the next. A label in each file says
// whose it is, and has a checksum of all that it holds. Only a clean stop writes one, and it is
// good for one start. See journal/keeping-memory.md.

#include <cstdint>
#include <string>
#include <vector>

#include "base/fields.h"
#include "node/server/passed_files.h"
#include "store/paging/pages.h"

namespace gimbal {

// The settings that must not change in between.
struct MemoryOwner {
  std::string name;
  uint16_t shards = 0;
  std::string data_dir;
  GIMBAL_FIELDS(name, shards, data_dir)

  bool operator==(const MemoryOwner&) const = default;
};

// By shard. One that has nothing has null pages.
using KeptMemory = std::vector<KeptPages>;

// Nothing may change the pages any more. These two read them all, on every CPU.
void PassMemoryOn(const MemoryOwner& owner, const KeptMemory& memory, PassedFiles& files);
// It frees what it cannot trust, and says why in the log.
KeptMemory TakeMemoryOver(const MemoryOwner& owner, uint64_t budget, PassedFiles& files);

// Before a server counts on its next program, it asks that whether it would take the memory over.
std::string TermsForMemory(const MemoryOwner& owner, uint64_t budget_needed);
bool AcceptsTerms(const std::string& terms, const MemoryOwner& owner, uint64_t budget);

}  // namespace gimbal
