#include "transfer/backup_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <ext/stdio_filebuf.h>
#include <vector>

#include "base/fields.h"
#include "command/collection/parts.h"
#include "disk/checked_frame.h"
#include "io/file/disk_folder.h"
#include "transfer/snapshots.h"
#include "wire/codec.h"

namespace gimbal::transfer {
namespace {

// So that a damaged length claims no more memory than the file has bytes.
constexpr size_t kReadBytesMax = 1024 * 1024;
constexpr size_t kFrameRecordBytes = 32 * 1024;

// A label's value begins with this, where a note has the kind of its collection.
constexpr char kLabelMark = '\xff';

struct FramePayload {
  uint64_t index = 0;
  bool last = false;
  std::string_view records;
  GIMBAL_FIXED_FIELDS(index, last, records)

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

absl::StatusOr<Tally> FillAndSync(int descriptor, const std::filesystem::path& file,
                                  absl::FunctionRef<absl::StatusOr<Tally>(std::ostream&)> fill) {
  // It closes the descriptor.
  __gnu_cxx::stdio_filebuf<char> buffer(descriptor, std::ios::out | std::ios::binary);
  std::ostream out(&buffer);
  absl::StatusOr<Tally> tally = fill(out);
  if (tally.ok() && (!out.flush() || fsync(descriptor) != 0)) return FileFailure(file);
  return tally;
}

}  // namespace

absl::Status FileFailure(const std::filesystem::path& file) {
  return absl::UnavailableError(file.string() + ": " + std::generic_category().message(errno));
}

std::optional<SalvageLabel> LabelIn(const Record& record) {
  if (record.key.space != KeySpace::kPage || !record.value.starts_with(kLabelMark))
    return std::nullopt;
  std::string_view encoded = record.value.substr(1);
  SalvageLabel label;
  return Decode(encoded, label) ? std::optional(label) : std::nullopt;
}

void BackupWriter::AddLabel(const SalvageLabel& label) {
  std::string value(1, kLabelMark);
  Encode(label, value);
  Add({.key = {"", KeySpace::kPage}, .value = value, .version = Version{1}});
}

// A tag shares the frame of the part before it. 0.2.0 may read the frame after a last part before
// that part, and would take a tag there for a new beginning of the load.
void BackupWriter::Append(const Record& record) {
  const auto end_a_full_frame = [this] {
    if (records_.size() >= kFrameRecordBytes) WriteFrame(/*last=*/false);
  };
  const bool is_tag = collection::TagIn(record).has_value();
  if (!is_tag) end_a_full_frame();
  AppendRecord(record, records_);
  if (is_tag) end_a_full_frame();
}

void BackupWriter::Add(const Record& record) {
  Append(record);
  tally_.Count(record);
}

absl::StatusOr<Tally> BackupWriter::AddSlot(std::span<const std::string_view> runs) {
  const std::scoped_lock lock(mutex_);
  const Tally saved = VisitKeysOfSlot(runs, [this](const Record& record) { Append(record); });
  tally_.Add(saved);
  if (!out_) return FileFailure(name_);
  return saved;
}

void BackupWriter::Finish() {
  if (!records_.empty()) WriteFrame(/*last=*/false);
  WriteFrame(/*last=*/true);
}

void BackupWriter::WriteFrame(bool last) {
  payload_.clear();
  Encode(FramePayload{frames_++, last, records_}, payload_);
  out_ << FrameHead(FileKind::kBackup, payload_) << payload_;
  records_.clear();
}

absl::StatusOr<Tally> WriteBackup(const std::filesystem::path& file,
                                  absl::FunctionRef<absl::Status(BackupWriter&)> fill) {
  return WriteWholeFile(file, [&](std::ostream& out) -> absl::StatusOr<Tally> {
    BackupWriter writer(out, file);
    if (absl::Status filled = fill(writer); !filled.ok()) return filled;
    writer.Finish();
    return writer.tally();
  });
}

absl::StatusOr<Tally> WriteWholeFile(const std::filesystem::path& file,
                                     absl::FunctionRef<absl::StatusOr<Tally>(std::ostream&)> fill) {
  namespace fs = std::filesystem;
  std::error_code error;
  // The rename would put a file in the place of a device or a pipe.
  if (const fs::file_status old = fs::symlink_status(file, error);
      fs::exists(old) && !fs::is_regular_file(old)) {
    return absl::FailedPreconditionError(file.string() + " exists, and is not an ordinary file");
  }
  // The file is new, has mode 0600, and is never opened again by its name. So neither another
  // backup nor another user can have a part in it.
  std::string partial = file.string() + ".partial-XXXXXX";
  const int descriptor = mkostemp(partial.data(), O_CLOEXEC);
  if (descriptor < 0) return FileFailure(file);
  absl::StatusOr<Tally> tally = FillAndSync(descriptor, partial, fill);
  if (tally.ok() && rename(partial.c_str(), file.c_str()) != 0) tally = FileFailure(file);
  if (!tally.ok()) {
    unlink(partial.c_str());
    return tally;
  }
  const absl::Status synced = SyncDirectory(fs::absolute(file).parent_path());
  return synced.ok() ? tally : synced;
}

absl::StatusOr<std::string_view> ReadBackupFrame(std::istream& in, BackupPosition& at,
                                                 std::string& buffer) {
  const auto damage = [&](std::string_view what) {
    return absl::DataLossError(fmt::format("{} at byte {}", what, at.offset));
  };
  in.clear();
  in.seekg(static_cast<std::streamoff>(at.offset));
  CheckedFrame frame = ReadFrame(in, buffer);
  if (frame.verdict != CheckedFrame::Verdict::kSound) return damage(Describe(frame));
  FramePayload payload;
  if (!Decode(frame.payload, payload) || payload.index != at.frame) {
    return damage("has a part out of place");
  }
  at = {at.offset + frame.size, at.frame + 1, payload.last};
  if (at.is_end && in.peek() != EOF) return damage("goes on after its end");
  return payload.records;
}

}  // namespace gimbal::transfer
