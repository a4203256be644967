#pragma once

// Programs whose formats differ by one work together, in either direction, and what any of them has
// stored opens in every later one. cli/formats_test.cc notices a change that leaves the number as
// it was.

#include <cstdint>
#include <string>

namespace gimbal {

// Formats 2 to 4 had no tags, and work with no later one. There is no format 5, since a program of
// format 4 would take it for a neighbour's.
inline constexpr uint32_t kFirstTaggedFormat = 6;

// Of what travels between peers and what is kept in etcd. A new format may add messages and fields,
// and must manage without them when the other side is older. It may retire a field that the format
// before it does not need.
uint32_t OwnFormat();
bool WorksWithFormat(uint32_t peers);
bool ReadsStoredFormat(uint32_t stored);
std::string WhyFormatIsRefused(uint32_t other);

// Of a server's files, and of backups. A new format may add fields and skippable items (see
// disk/log_format.h) that the one before can do without. Anything else takes two steps: one format
// learns to read it, and only the next writes it. There is no format 2, since a program of format 1
// would take it for its own and replace it as damaged.
uint32_t OwnFileFormat();
bool ReadsFileFormat(uint32_t other);

}  // namespace gimbal
