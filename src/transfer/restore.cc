#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <vector>

#include "command/collection/patchwork.h"
#include "transfer/checked_backup.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/progress.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// A salvage's slots are sent in this many stripes by turns, so that every shard has work.
constexpr size_t kStripes = 256;

class RecordsOfABackup final : public RecordSource {
 public:
  RecordsOfABackup(const CheckedBackup& file, const RestoreOrder& order, Progress& progress)
      : file_(file), progress_(progress) {
    for (const Slot slot : kAllSlots.Each()) {
      if (!order.slots[slot] || file.ExtentsOf(slot).empty()) continue;
      slots_.push_back(slot);
      for (const auto& extent : file.ExtentsOf(slot)) bytes_ += static_cast<double>(extent.bytes);
    }
  }

  std::span<const Slot> slots() const { return slots_; }

 private:
  absl::Status NextRun(Slot slot, std::string& run) override {
    constexpr size_t kRunBytes = 128 * 1024;
    const std::span extents = file_.ExtentsOf(slot);
    for (size_t& read = extents_read_[slot]; read < extents.size() && run.size() < kRunBytes;) {
      if (absl::Status added = file_.Append(extents[read++], run); !added.ok()) return added;
    }
    return absl::OkStatus();
  }
  void OnStored(const Tally& stored, size_t run_bytes) override {
    progress_.Add(static_cast<double>(run_bytes) / bytes_, stored.records, stored.bytes);
  }

  const CheckedBackup& file_;
  Progress& progress_;
  std::vector<Slot> slots_;
  double bytes_ = 0;
  std::vector<size_t> extents_read_ = std::vector<size_t>(kSlotCount);
};

absl::StatusOr<Tally> SendBackup(const CheckedBackup& file, const RestoreOrder& order,
                                 const Options& options) {
  Progress progress(options);
  RecordsOfABackup records(file, order, progress);
  RecordLoader loader(options);
  absl::Status status = loader.Load(records.slots(), records);
  if (status.ok()) status = loader.courier().CheckNoneWasUndone();
  if (!status.ok()) return status;
  return progress.tally();
}

// The version up to which the slot is known to have kept all writes, and so the deletions that a
// backup would undo.
absl::StatusOr<std::optional<Version>> FindCut(std::span<const CheckedBackup> files, Slot slot,
                                               RecordSink& sink) {
  std::optional<SalvageLabel> all;
  for (const CheckedBackup& file : files) {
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
absl::Status SendNewestOfSlot(std::span<CheckedBackup> files, Slot slot, RecordSink& sink) {
  std::deque<std::string> buffers;
  std::map<std::string_view, Saved> keys;
  for (size_t i = 0; i < files.size(); ++i) {
    for (const CheckedBackup::Extent& extent : files[i].ExtentsOf(slot)) {
      if (absl::Status read = files[i].Append(extent, buffers.emplace_back()); !read.ok())
        return read;
      for (std::string_view run = buffers.back(); const auto record = TakeRecord(run);) {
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

absl::Status SendNewest(std::span<CheckedBackup> files, const RestoreOrder& order,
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
  std::vector<CheckedBackup> files(order.files.begin(), order.files.end());
  for (CheckedBackup& file : files) {
    if (absl::Status checked = file.Check(options.cluster.threads); !checked.ok()) return checked;
  }
  if (std::ranges::all_of(files, &CheckedBackup::is_salvage) && !order.has_no_backup) {
    return absl::FailedPreconditionError(
        "nothing was restored. A salvage may have old values and pieces of collections, which "
        "would keep a backup's out. Name the latest backup in the same command, or give "
        "--no-backup");
  }
  if (files.size() == 1 && !files[0].is_salvage()) return SendBackup(files[0], order, options);
  RecordSink sink(options);
  absl::Status status = SendNewest(files, order, options, sink);
  if (status.ok()) status = sink.Flush();
  if (!status.ok()) return status;
  return sink.tally();
}

}  // namespace gimbal::transfer
