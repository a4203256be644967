#pragma once

// Messages and their parts, for people reading a trace.

#include <string>
#include <string_view>

#include "wire/message.h"

namespace gimbal::sim {

// A simulated server's id shows its number and its incarnation, so that traces can name it.
inline constexpr uint64_t kIncarnationsMax = 1000;

// "s3.1/0" is shard 0 of the first incarnation of s3.
std::string Describe(NodeId node);
std::string Describe(SlotRange slots);
std::string Describe(const Tablet& tablet);
std::string Describe(const Message& message);
// Escaped, and cut short.
std::string Describe(std::string_view bytes);

}  // namespace gimbal::sim
