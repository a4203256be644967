#pragma once

// Programs whose formats differ by one work together, in either direction. cli/formats_test.cc
// notices a change that leaves the number as it was.

#include <cstdint>
#include <string>

namespace gimbal {

// Of what travels between peers and what is kept in etcd. A new format may only add a message, or a
// field at the very end of a message or of a stored value (see kFieldsAdded in codec.h); and it
// must manage without them when the other side is older. Removing something takes two steps.
uint32_t OwnFormat();
bool WorksWithFormat(uint32_t other);
std::string WhyFormatIsRefused(uint32_t other);

// Of a server's files, and of backups. Nothing in a file may be skipped, so every change takes two
// steps: one format learns to read it, and only the next writes it.
uint32_t OwnFileFormat();
bool ReadsFileFormat(uint32_t other);

}  // namespace gimbal
