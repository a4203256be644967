#include "transfer/backup_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/fields.h"
#include "disk/checked_frame.h"
#include "store/record/record.h"
#include "wire/codec.h"

namespace gimbal::transfer {
namespace {

// So that a damaged length claims no more memory than the file has bytes.
constexpr size_t kReadBytesMax = 1024 * 1024;

struct Part {
  uint64_t index = 0;
  bool last = false;
  std::string_view records;
  GIMBAL_FIELDS(index, last, records)

  bool Valid() const { return IsValidRun(records); }
};

CheckedFrame ReadFrame(std::istream& in, std::string& bytes) {
  bytes.clear();
  while (true) {
    const CheckedFrame frame = CheckFrame(FileKind::kBackup, bytes);
    if (frame.verdict != CheckedFrame::Verdict::kCutShort || !in) return frame;
    const size_t had = bytes.size();
    bytes.resize(std::min(frame.size, had + kReadBytesMax));
    in.read(bytes.data() + had, static_cast<std::streamsize>(bytes.size() - had));
    bytes.resize(had + in.gcount());
  }
}

}  // namespace

void BackupWriter::Write(std::string_view records, bool last) {
  std::string payload;
  Encode(Part{parts_++, last, records}, payload);
  out_ << FrameHead(FileKind::kBackup, payload) << payload;
}

absl::Status ReadBackup(std::istream& in, absl::FunctionRef<absl::Status(std::string_view)> take) {
  std::string bytes;
  uint64_t offset = 0;
  const auto damage = [&](std::string_view what) {
    return absl::DataLossError(fmt::format("{} at byte {}", what, offset));
  };
  for (uint64_t index = 0;; ++index) {
    CheckedFrame frame = ReadFrame(in, bytes);
    if (frame.verdict != CheckedFrame::Verdict::kSound) return damage(Describe(frame));
    Part part;
    if (!Decode(frame.payload, part) || part.index != index) {
      return damage("has a part out of place");
    }
    if (absl::Status taken = take(part.records); !taken.ok()) return taken;
    offset += frame.size;
    if (part.last) return in.peek() == EOF ? absl::OkStatus() : damage("goes on after its end");
  }
}

}  // namespace gimbal::transfer
