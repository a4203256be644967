#include "transfer/checked_backup.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>
#include <atomic>
#include <fstream>

#include "disk/checked_frame.h"
#include "transfer/threads.h"

namespace gimbal::transfer {

// It goes from head to head. Whatever is odd ends the search, and lies in the last stretch.
std::vector<CheckedBackup::Stretch> CheckedBackup::FindStretches() const {
  constexpr uint64_t kStretchBytes = uint64_t{8} << 20;
  std::vector<Stretch> stretches(1);
  std::array<char, kFrameHeadBytes> head{};
  for (BackupPosition at; pread(file_.get(), head.data(), head.size(),
                                static_cast<off_t>(at.offset)) == std::ssize(head);) {
    const CheckedFrame frame = CheckFrame(FileKind::kBackup, {head.data(), head.size()});
    if (frame.verdict != CheckedFrame::Verdict::kCutShort) break;
    if (at.offset >= stretches.back().begin.offset + kStretchBytes) {
      stretches.back().end = at.offset;
      stretches.push_back({at});
    }
    at = {at.offset + frame.size, at.frame + 1};
  }
  return stretches;
}

absl::Status CheckedBackup::Check(Stretch& stretch) const {
  std::ifstream in(name_, std::ios::binary);
  if (!in) return FileFailure(name_);
  std::string buffer;
  for (BackupPosition at = stretch.begin; !at.is_end && at.offset < stretch.end;) {
    const uint64_t frame_offset = at.offset;
    const absl::StatusOr<std::string_view> run = ReadBackupFrame(in, at, buffer);
    if (!run.ok()) return Damage(std::string(run.status().message()), "nothing was restored");
    Slot slot = 0;
    const char* begin = run->data();
    const auto end_extent = [&](const char* end) {
      const std::string_view records(std::exchange(begin, end), end);
      if (records.empty()) return;
      const uint64_t offset = frame_offset + (records.data() - buffer.data());
      stretch.extents.emplace_back(slot, Extent{offset, records.size(), DigestOf(records)});
    };
    for (std::string_view rest = *run, from = rest; const auto record = TakeRecord(rest);
         from = rest) {
      if (const std::optional<SalvageLabel> label = LabelIn(*record)) {
        stretch.labels.push_back(*label);
        end_extent(from.data());
        begin = rest.data();
      } else if (const Slot own = SlotOfKey(record->key.bytes); own != slot) {
        end_extent(from.data());
        slot = own;
      }
    }
    end_extent(run->data() + run->size());
  }
  return absl::OkStatus();
}

absl::Status CheckedBackup::Check(size_t threads) {
  file_ = Descriptor(open(name_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file_.valid()) return FileFailure(name_);
  if (lseek(file_.get(), 0, SEEK_END) < 0) {
    return absl::FailedPreconditionError(name_.string() + " is read twice, so it cannot be a pipe");
  }
  std::vector<Stretch> stretches = FindStretches();
  std::atomic<size_t> next = 0;
  RunOnThreads(std::min(threads, stretches.size()), [&](size_t /*thread*/) {
    for (size_t i = next++; i < stretches.size(); i = next++) {
      stretches[i].status = Check(stretches[i]);
      if (!stretches[i].status.ok()) next = stretches.size();
    }
  });
  for (const Stretch& stretch : stretches) {
    if (!stretch.status.ok()) return stretch.status;
    labels_.insert(labels_.end(), stretch.labels.begin(), stretch.labels.end());
    for (const auto& [slot, extent] : stretch.extents) extents_[slot].push_back(extent);
  }
  return absl::OkStatus();
}

std::optional<SalvageLabel> CheckedBackup::LabelOf(Slot slot) const {
  for (const SalvageLabel& label : labels_) {
    if (label.slots.Contains(slot)) return label;
  }
  return std::nullopt;
}

absl::Status CheckedBackup::Append(const Extent& extent, std::string& run) const {
  const size_t had = run.size();
  run.resize(had + extent.bytes);
  const ssize_t got =
      pread(file_.get(), &run[had], extent.bytes, static_cast<off_t>(extent.offset));
  if (got < 0) return FileFailure(name_);
  if (DigestOf({&run[had], static_cast<size_t>(got)}) == extent.digest) return absl::OkStatus();
  return Damage(fmt::format("differs at byte {}", extent.offset),
                "it has changed since it was checked");
}

absl::Status CheckedBackup::Damage(std::string_view what, std::string_view outcome) const {
  return absl::DataLossError(fmt::format("{} {}; {}", name_.string(), what, outcome));
}

}  // namespace gimbal::transfer
