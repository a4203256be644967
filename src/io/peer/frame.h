#pragma once

// The bytes on a connection between peers: frames of a 32-bit length, a CRC32C and a payload. The
// first frames are a Handshake, and every other holds one Message.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "wire/message.h"

namespace gimbal {

inline constexpr size_t kFrameHeaderBytes = 8;
// A longer message goes in pieces.
inline constexpr size_t kFramePayloadBytesMax = size_t{64} * 1024 * 1024;

void AppendFrame(std::string_view payload, std::string& out);
void AppendFrame(const Message& message, std::string& out);

enum class FrameStatus : uint8_t { kWhole, kPartial, kCorrupt };

// How many more bytes the frame that `input` begins with has; 0 if that is not known yet.
size_t BytesToEndOfFrame(std::string_view input);

// For kWhole, takes the frame off the front of `input`.
FrameStatus TakeFrame(std::string_view& input, size_t payload_bytes_max, std::string_view& payload);

}  // namespace gimbal
