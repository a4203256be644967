#pragma once

// Programs whose formats differ by one work together, in either direction. cli/formats_test.cc
// notices a change that leaves the number as it was.

#include <cstdint>
#include <string>

namespace gimbal {

// The number of the format of peers' messages and of the values in etcd. A new format may only add
// a message, or a field at the very end of a message or of a stored value (see kFieldsAdded in
// codec.h). The program must manage without the addition when the other side is older. Removing
// something takes two formats.
uint32_t OwnFormat();
bool WorksWithFormat(uint32_t other);
std::string WhyFormatIsRefused(uint32_t other);

// The first format that can read the records of collections. No server writes those until the map's
// record_format() has reached it, and from then on no older server is admitted.
inline constexpr uint32_t kCollectionsFormat = 3;

// The number of the format of a server's files and of backup files. A reader may skip nothing in a
// file, so every change takes two formats: the first learns to read it, and only the second writes
// it.
uint32_t OwnFileFormat();
bool ReadsFileFormat(uint32_t other);

}  // namespace gimbal
