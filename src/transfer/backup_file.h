#pragma once

// A backup is numbered frames of records, and a last one that says so. It has nothing of the
// cluster's shape. A key has one record, or a large collection's parts and tag, in a row.
// A salvage also has labels, and the notes of collection/patchwork.h.

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <cstdint>
#include <filesystem>
#include <istream>
#include <mutex>
#include <optional>
#include <ostream>
#include <span>
#include <string>
#include <string_view>

#include "base/fields.h"
#include "base/slot.h"
#include "transfer/tally.h"

namespace gimbal::transfer {

// With the cause that errno gives.
absl::Status FileFailure(const std::filesystem::path& file);

// A salvage begins with these. Each says from which version some slots went on.
struct SalvageLabel {
  SlotRange slots;
  Version cut{};
  // Of the slots' tablet before that recovery, or 0 if it is not known.
  Epoch epoch{};
  GIMBAL_FIELDS(slots, cut, epoch)

  // Whether a slot whose last recovery has that epoch is sure to have its writes up to the cut. A
  // recovery takes two epochs, and any further one may have gone back behind the cut.
  bool HoldsAfter(Epoch recovered) const {
    return epoch != Epoch{} && recovered <= Next(Next(epoch));
  }
};
std::optional<SalvageLabel> LabelIn(const Record& record);

class BackupWriter {
 public:
  BackupWriter(std::ostream& out, std::filesystem::path name) : out_(out), name_(std::move(name)) {}

  // As a UseSlot of snapshots.h. Only this may be called from several threads.
  absl::StatusOr<Tally> AddSlot(std::span<const std::string_view> runs);
  // Without regard to pages. A failure to write shows when the file is finished.
  void Add(const Record& record);
  void AddLabel(const SalvageLabel& label);
  void Finish();

  const Tally& tally() const { return tally_; }

 private:
  void Append(const Record& record);
  void WriteFrame(bool last);

  std::mutex mutex_;
  std::ostream& out_;
  const std::filesystem::path name_;
  std::string records_;
  std::string payload_;
  uint64_t frames_ = 0;
  Tally tally_;
};

// The file appears only if `fill` succeeds, and only once it is whole and synced.
absl::StatusOr<Tally> WriteWholeFile(const std::filesystem::path& file,
                                     absl::FunctionRef<absl::StatusOr<Tally>(std::ostream&)> fill);
absl::StatusOr<Tally> WriteBackup(const std::filesystem::path& file,
                                  absl::FunctionRef<absl::Status(BackupWriter&)> fill);

// Where a frame begins, or the file ends.
struct BackupPosition {
  uint64_t offset = 0;
  uint64_t frame = 0;
  bool is_end = false;
};

// Returns the frame's run of records, which is well formed and a view of `buffer`, and moves on.
// The error finishes "the file ...".
absl::StatusOr<std::string_view> ReadBackupFrame(std::istream& in, BackupPosition& at,
                                                 std::string& buffer);

}  // namespace gimbal::transfer
