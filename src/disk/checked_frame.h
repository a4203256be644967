#pragma once

// The unit of every file that Gimbal writes: bytes with their kind, format version and checksum.
//
// A frame begins only at the start of a file or at the end of a sound frame. Never search for one:
// payloads hold clients' values, and a client can store a value that passes every check of a frame.

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "wire/format.h"

namespace gimbal {

// "GMLG", "GMBK" and "GMKM", as they appear in a file.
enum class FileKind : uint32_t { kLog = 0x474c4d47, kBackup = 0x4b424d47, kMemory = 0x4d4b4d47 };

inline constexpr size_t kFrameHeadBytes = 20;
inline constexpr size_t kFramePayloadMax = 256 * 1024 * 1024;

// What goes in front of the payload.
std::string FrameHead(FileKind kind, std::string_view payload, uint32_t format = OwnFileFormat());

struct CheckedFrame {
  enum class Verdict { kSound, kCutShort, kCorrupt, kOtherFormat };

  Verdict verdict = Verdict::kCorrupt;
  // With its head. For kCutShort, how many bytes it would take to know more.
  size_t size = 0;
  std::string_view payload;
  // What the head says, if that is whole.
  uint32_t format = 0;
};

// Looks at the frame that begins `bytes`. Safe on any bytes.
CheckedFrame CheckFrame(FileKind kind, std::string_view bytes);

// Finishes "the file ...".
std::string Describe(const CheckedFrame& frame);

}  // namespace gimbal
