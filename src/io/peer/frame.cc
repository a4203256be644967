#include "io/peer/frame.h"

#include <isa-l/crc.h>

#include <algorithm>
#include <cstring>

#include "wire/codec.h"

namespace gimbal {
namespace {

struct Header {
  uint32_t payload_bytes = 0;
  uint32_t checksum = 0;
  GIMBAL_FIXED_FIELDS(payload_bytes, checksum)
};
static_assert(sizeof(Header) == kFrameHeaderBytes);

// ISA-L 2.30 returns with the upper halves of the vector registers in use. Until they are cleared,
// recent Intel processors stall at every change between older and newer vector instructions, which
// is on both sides of each memcpy. See journal/the-request-path.md.
void ClearWideRegisters() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx")) asm volatile("vzeroupper");
#endif
}

// Not inverted at the end as is usual, so that a run of zeros is not a valid empty frame.
uint32_t Checksum(std::string_view bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  const uint32_t checksum = crc32_iscsi(data, static_cast<int>(bytes.size()), UINT32_MAX);
  ClearWideRegisters();
  return checksum;
}

template <typename EncodePayload>
void AppendFramed(std::string& out, EncodePayload encode) {
  const size_t start = out.size();
  out.append(kFrameHeaderBytes, '\0');
  encode();
  const std::string_view payload = std::string_view(out).substr(start + kFrameHeaderBytes);
  const Header header{static_cast<uint32_t>(payload.size()), Checksum(payload)};
  std::memcpy(&out[start], &header, sizeof header);
}

}  // namespace

void AppendFrame(std::string_view payload, std::string& out) {
  AppendFramed(out, [&] { out += payload; });
}

void AppendFrame(const Message& message, std::string& out) {
  AppendFramed(out, [&] { EncodeMessage(message, out); });
}

size_t BytesToEndOfFrame(std::string_view input) {
  Header header;
  if (!Decode(input, header)) return 0;
  return header.payload_bytes - std::min<size_t>(header.payload_bytes, input.size());
}

FrameStatus TakeFrame(std::string_view& input, size_t payload_bytes_max,
                      std::string_view& payload) {
  std::string_view rest = input;
  Header header;
  if (!Decode(rest, header)) return FrameStatus::kPartial;
  if (header.payload_bytes > payload_bytes_max) return FrameStatus::kCorrupt;
  if (rest.size() < header.payload_bytes) return FrameStatus::kPartial;
  payload = rest.substr(0, header.payload_bytes);
  if (Checksum(payload) != header.checksum) return FrameStatus::kCorrupt;
  input = rest.substr(header.payload_bytes);
  return FrameStatus::kWhole;
}

}  // namespace gimbal
