#pragma once

// The bytes on a connection between peers: frames of a 32-bit length, a CRC32C and a payload. The
// dialer's first frame is a Hello, and every other holds one Message.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "wire/message.h"

namespace gimbal {

inline constexpr size_t kFrameHeaderBytes = 8;

// Rises whenever the encoding of a message changes. Peers that differ in it refuse each other.
inline constexpr uint32_t kPeerFormat = 1;

// All that a stranger can make us buffer.
inline constexpr size_t kHelloBytesMax = 64;

struct Hello {
  uint32_t format = kPeerFormat;
  NodeId from;
  NodeId to;
  Lane lane = Lane::kUrgent;
  GIMBAL_FIELDS(format, from, to, lane)

  bool Valid() const { return lane == Lane::kUrgent || lane == Lane::kBulk; }
};

void AppendFrame(const Hello& hello, std::string& out);
void AppendFrame(const Message& message, std::string& out);
std::optional<Hello> DecodeHello(std::string_view payload);

enum class FrameStatus : uint8_t { kWhole, kPartial, kCorrupt };

// For kWhole, takes the frame off the front of `input`.
FrameStatus TakeFrame(std::string_view& input, size_t payload_bytes_max, std::string_view& payload);

}  // namespace gimbal
