#include "disk/checked_frame.h"

#define XXH_INLINE_ALL
// A frame comes from the disk or from another core, and is not in the cache.
#define XXH_PREFETCH_DIST 4096
#include <xxhash.h>

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/fields.h"
#include "wire/codec.h"
#include "wire/format.h"

namespace gimbal {
namespace {

// The same in every format, so that a later one is told from damage.
struct Head {
  FileKind kind{};
  uint32_t format = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  GIMBAL_FIXED_FIELDS(kind, format, size, checksum)
};

uint64_t Checksum(uint32_t format, std::string_view payload) {
  return XXH3_64bits_withSeed(payload.data(), payload.size(), format);
}

}  // namespace

std::string FrameHead(FileKind kind, std::string_view payload, uint32_t format) {
  std::string head;
  Encode(Head{kind, format, static_cast<uint32_t>(payload.size()), Checksum(format, payload)},
         head);
  return head;
}

CheckedFrame CheckFrame(FileKind kind, std::string_view bytes) {
  using enum CheckedFrame::Verdict;
  Head head;
  if (!Decode(bytes, head)) return {kCutShort, kFrameHeadBytes};
  // The limit only keeps a damaged size from asking for much memory. Earlier programs passed it.
  if (head.kind != kind || head.size > std::max(kFramePayloadMax, bytes.size())) return {kCorrupt};
  const size_t size = kFrameHeadBytes + head.size;
  if (bytes.size() < head.size) return {kCutShort, size, {}, head.format};
  const std::string_view payload = bytes.substr(0, head.size);
  if (Checksum(head.format, payload) != head.checksum) return {kCorrupt};
  return {ReadsFileFormat(head.format) ? kSound : kOtherFormat, size, payload, head.format};
}

std::string Describe(const CheckedFrame& frame) {
  if (frame.verdict == CheckedFrame::Verdict::kOtherFormat) {
    return fmt::format("has file format {}, too far from this program's {}", frame.format,
                       OwnFileFormat());
  }
  constexpr std::array kWords = {"is sound", "is cut short", "is corrupt"};
  return kWords.at(static_cast<size_t>(frame.verdict));
}

}  // namespace gimbal
