#pragma once

// Messages and their parts, for people reading a trace.

#include <string>
#include <string_view>

#include "protocol/message.h"

namespace gimbal::sim {

// A simulated server's id shows its number and its incarnation, so that traces can name it.
inline constexpr uint64_t kIncarnationsMax = 1000;

// "s3.1/0" is shard 0 of the first incarnation of s3.
std::string Describe(NodeId node);
std::string Describe(SlotRange slots);
std::string Describe(const Tablet& tablet);
std::string Describe(const Message& message);
// Returns the bytes escaped, and cut short if they are long.
std::string Describe(std::string_view bytes);

}  // namespace gimbal::sim
