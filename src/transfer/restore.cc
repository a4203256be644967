#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <map>
#include <vector>

#include "command/collection/patchwork.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// A slot's records follow each other in the file, and go to one shard. So the file is read at this
// many places by turns, which gives every shard work in every round.
constexpr size_t kStripes = 256;

struct Stripe {
  BackupPosition at;
  uint64_t end = 0;

  bool IsRead() const { return at.offset >= end; }
};

class CheckedFile {
 public:
  explicit CheckedFile(std::filesystem::path name) : name_(std::move(name)) {}

  // Reads the whole file. The rest may be called only if this has succeeded.
  absl::Status Check() {
    in_.open(name_, std::ios::binary);
    if (!in_) return FileFailure(name_);
    if (!in_.seekg(0, std::ios::end)) {
      return absl::FailedPreconditionError(name_.string() +
                                           " is read twice, so it cannot be a pipe");
    }
    bytes_ = static_cast<uint64_t>(in_.tellg());
    std::string buffer;
    bool may_cut = true;
    for (BackupPosition at; !at.is_end; stripes_.back().end = at.offset) {
      if (may_cut && at.offset > stripes_.size() * (bytes_ / kStripes)) stripes_.push_back({at});
      const BackupPosition frame = at;
      absl::StatusOr<std::string_view> run = ReadBackupFrame(in_, at, buffer);
      if (!run.ok()) return Damage(run.status(), "nothing was restored");
      while (const auto record = TakeRecord(*run)) {
        if (const auto label = LabelIn(*record)) labels_.push_back(*label);
        may_cut = collection::IsLastPartOrWhole(*record) || collection::TagIn(*record);
        std::vector<BackupPosition>& frames = frames_[SlotOfKey(record->key.bytes)];
        if (frames.empty() || frames.back().frame != frame.frame) frames.push_back(frame);
      }
    }
    return absl::OkStatus();
  }

  uint64_t bytes() const { return bytes_; }
  bool is_salvage() const { return !labels_.empty(); }
  std::optional<SalvageLabel> LabelOf(Slot slot) const {
    for (const SalvageLabel& label : labels_) {
      if (label.slots.Contains(slot)) return label;
    }
    return std::nullopt;
  }
  // They are cut where no collection is under way.
  std::vector<Stripe> stripes() const { return stripes_; }
  const std::vector<BackupPosition>& FramesWith(Slot slot) const { return frames_[slot]; }

  absl::StatusOr<std::string_view> ReadNext(BackupPosition& at, std::string& buffer) {
    absl::StatusOr<std::string_view> run = ReadBackupFrame(in_, at, buffer);
    return run.ok() ? run : Damage(run.status(), "it has changed since it was checked");
  }

 private:
  absl::Status Damage(const absl::Status& status, std::string_view outcome) const {
    return absl::DataLossError(
        fmt::format("{} {}; {}", name_.string(), std::string(status.message()), outcome));
  }

  std::filesystem::path name_;
  std::ifstream in_;
  uint64_t bytes_ = 0;
  std::vector<SalvageLabel> labels_;
  std::vector<Stripe> stripes_ = std::vector<Stripe>(1);
  std::vector<std::vector<BackupPosition>> frames_{kSlotCount};
};

absl::Status SendBackup(CheckedFile& file, const RestoreOrder& order, const Options& options,
                        RecordSink& sink) {
  std::string buffer;
  double done = 0;
  for (std::vector<Stripe> stripes = file.stripes(); !stripes.empty();) {
    for (Stripe& stripe : stripes) {
      absl::StatusOr<std::string_view> run = file.ReadNext(stripe.at, buffer);
      if (!run.ok()) return run.status();
      while (const std::optional<Record> record = TakeRecord(*run)) {
        if (!order.slots[SlotOfKey(record->key.bytes)]) continue;
        if (absl::Status added = sink.Add(*record); !added.ok()) return added;
      }
      done += static_cast<double>(buffer.size());
      options.on_progress(done / static_cast<double>(file.bytes()), sink.tally());
    }
    std::erase_if(stripes, [](const Stripe& stripe) { return stripe.IsRead(); });
  }
  return absl::OkStatus();
}

// The version up to which the slot is known to have kept all writes, and so the deletions that a
// backup would undo.
absl::StatusOr<std::optional<Version>> FindCut(std::span<const CheckedFile> files, Slot slot,
                                               RecordSink& sink) {
  std::optional<SalvageLabel> all;
  for (const CheckedFile& file : files) {
    const std::optional<SalvageLabel> own = file.LabelOf(slot);
    if (!own) continue;
    if (!all) all = own;
    all->cut = std::min(all->cut, own->cut);
    all->epoch = std::min(all->epoch, own->epoch);
  }
  if (!all) return std::nullopt;
  const absl::StatusOr<Epoch> recovered = sink.LastRecoveryOf(slot);
  if (!recovered.ok()) return recovered.status();
  return all->HoldsAfter(*recovered) ? std::optional(all->cut) : std::nullopt;
}

// Of a key's records in each file.
using Saved = std::vector<std::vector<Record>>;

size_t FileWithTheNewest(const Saved& saved) {
  const auto version = [](const std::vector<Record>& records) {
    return records.empty() ? std::nullopt : std::optional(records.front().version);
  };
  return std::ranges::max_element(saved, {}, version) - saved.begin();
}

// It holds what all the files have of the slot in memory.
absl::Status SendNewestOfSlot(std::span<CheckedFile> files, Slot slot, RecordSink& sink) {
  std::deque<std::string> buffers;
  std::map<std::string_view, Saved> keys;
  for (size_t i = 0; i < files.size(); ++i) {
    for (BackupPosition frame : files[i].FramesWith(slot)) {
      absl::StatusOr<std::string_view> run = files[i].ReadNext(frame, buffers.emplace_back());
      if (!run.ok()) return run.status();
      while (const std::optional<Record> record = TakeRecord(*run)) {
        if (LabelIn(*record) || SlotOfKey(record->key.bytes) != slot) continue;
        keys.try_emplace(record->key.bytes, files.size()).first->second[i].push_back(*record);
      }
    }
  }
  if (keys.empty()) return absl::OkStatus();
  const absl::StatusOr<std::optional<Version>> cut = FindCut(files, slot, sink);
  if (!cut.ok()) return cut.status();
  collection::TaggedRecords tagged;
  std::vector<std::vector<std::string_view>> keys_by_file(files.size());
  for (auto& [key, saved] : keys) {
    keys_by_file[FileWithTheNewest(saved)].push_back(key);
    std::erase_if(saved, [](const std::vector<Record>& records) { return records.empty(); });
    for (const std::vector<Record>& records : saved) {
      if (const auto tag = collection::TagIn(records.back()))
        tagged.emplace(tag->collection, records);
    }
  }
  absl::Status status;
  const auto add = [&](const Record& record) {
    if (status.ok()) status = sink.Add(record);
  };
  const auto is_kept = [&](const auto& records) { return records.front().version <= *cut; };
  for (const std::vector<std::string_view>& of_a_file : keys_by_file) {
    for (const std::string_view key : of_a_file) {
      const Saved& saved = keys.at(key);
      if (std::ranges::all_of(saved, is_kept) || collection::JoinSaved(saved, add, tagged))
        continue;
      sink.tally().LeaveOut(
          key, "a collection of which these files have only a part, which was restored");
    }
    // To a later restore, all the records of one command are as new as the newest of them.
    sink.EndRun(slot);
  }
  return status;
}

absl::Status SendNewest(std::span<CheckedFile> files, const RestoreOrder& order,
                        const Options& options, RecordSink& sink) {
  const auto slots = static_cast<double>(order.slots.count());
  double done = 0;
  for (size_t i = 0; i < kSlotCount; ++i) {
    const auto slot = static_cast<Slot>(i % kStripes * (kSlotCount / kStripes) + i / kStripes);
    if (!order.slots[slot]) continue;
    if (absl::Status sent = SendNewestOfSlot(files, slot, sink); !sent.ok()) return sent;
    options.on_progress(++done / slots, sink.tally());
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Tally> Restore(const Options& options, const RestoreOrder& order) {
  std::vector<CheckedFile> files(order.files.begin(), order.files.end());
  for (CheckedFile& file : files) {
    if (absl::Status checked = file.Check(); !checked.ok()) return checked;
  }
  if (std::ranges::all_of(files, &CheckedFile::is_salvage) && !order.has_no_backup) {
    return absl::FailedPreconditionError(
        "nothing was restored. A salvage may have old values and pieces of collections, which "
        "would keep a backup's out. Name the latest backup in the same command, or give "
        "--no-backup");
  }
  RecordSink sink(options);
  absl::Status status = files.size() == 1 && !files.front().is_salvage()
                            ? SendBackup(files.front(), order, options, sink)
                            : SendNewest(files, order, options, sink);
  if (status.ok()) status = sink.Flush();
  if (!status.ok()) return status;
  return sink.tally();
}

}  // namespace gimbal::transfer
