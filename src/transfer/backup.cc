#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "client/resp_writer.h"
#include "command/data/snapshot_reply.h"
#include "store/slot_snapshots.h"
#include "transfer/backup_file.h"
#include "transfer/slot_spool.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// What a step is expected to bring.
constexpr size_t kSnapshotStepCost = 32 * 1024;
// Before it asks again for the slots that were still being copied to their owners.
constexpr Duration kFillingSlotsRest = 200ms;
// How often one slot may begin again. Each change of its owner costs one, and no balancer makes so
// many; whereas a lack of memory will mostly be the same the next time.
constexpr int kLostSnapshotsMax = 100;
constexpr int kOverflowedSnapshotsMax = 10;

// Reads a snapshot of every slot. Only a slot that has been read to its end goes into the file.
class SnapshotReader {
 public:
  SnapshotReader(const Options& options, SlotSpool& spool, BackupWriter& writer)
      : options_(options),
        spool_(spool),
        writer_(writer),
        courier_(options.cluster,
                 [this](Slot slot, const RespValue& reply) { return OnReply(slot, reply); }) {
    std::random_device entropy;
    name_ = std::to_string(std::uniform_int_distribution<uint64_t>()(entropy));
  }

  absl::Status ReadAll();

 private:
  using Outcome = SnapshotStep::Outcome;

  struct Progress {
    uint64_t step = 0;
    int64_t version = 0;
    double share = 0;
    bool is_saved = false;
    int lost = 0;
    int overflowed = 0;
  };

  void AskForStep(Slot slot);
  absl::Status OnReply(Slot slot, const RespValue& reply);
  absl::Status BeginAgain(Slot slot, Outcome outcome);
  void NoteShare(Slot slot, double share);

  const Options& options_;
  SlotSpool& spool_;
  BackupWriter& writer_;
  Courier courier_;
  std::string name_;
  std::vector<Progress> slots_{kSlotCount};
  std::vector<Slot> waiting_;
  double done_ = 0;
};

absl::Status SnapshotReader::ReadAll() {
  for (const Slot slot : kAllSlots.Each()) waiting_.push_back(slot);
  while (true) {
    for (const Slot slot : std::exchange(waiting_, {})) AskForStep(slot);
    if (absl::Status read = courier_.Deliver(); !read.ok() || waiting_.empty()) return read;
    std::this_thread::sleep_for(kFillingSlotsRest);
  }
}

void SnapshotReader::AskForStep(Slot slot) {
  const Progress& progress = slots_[slot];
  Courier::Job job{.cost = kSnapshotStepCost, .writes = false};
  AppendCommand({"SLOTSNAPSHOT", ShortKeyOf(slot), name_, std::to_string(progress.step),
                 std::to_string(progress.version)},
                job.command);
  courier_.Add(slot, std::move(job));
}

absl::Status SnapshotReader::OnReply(Slot slot, const RespValue& reply) {
  Progress& progress = slots_[slot];
  if (progress.is_saved) return absl::OkStatus();
  const std::vector<RespValue>& words = reply.elements;
  const auto* word = std::ranges::find(kSnapshotOutcomes, words.empty() ? "" : words[0].text);
  if (words.size() != 4 || word == kSnapshotOutcomes.end() || !IsValidRun(words[3].text)) {
    return absl::InternalError("an unexpected reply to SLOTSNAPSHOT");
  }
  const auto outcome = static_cast<Outcome>(word - kSnapshotOutcomes.begin());
  if (outcome != Outcome::kMore && outcome != Outcome::kLast) return BeginAgain(slot, outcome);

  progress.version = words[1].integer;
  progress.is_saved = outcome == Outcome::kLast;
  // The step after the last frees the snapshot, which a slot of one step does not have.
  if (++progress.step > 1 || !progress.is_saved) AskForStep(slot);
  absl::Status kept =
      progress.is_saved
          ? spool_.Take(slot, words[3].text, [&](auto runs) { return writer_.AddSlot(runs); })
          : spool_.Add(slot, words[3].text);
  NoteShare(slot, static_cast<double>(words[2].integer) / UINT32_MAX);
  return kept;
}

absl::Status SnapshotReader::BeginAgain(Slot slot, Outcome outcome) {
  Progress& progress = slots_[slot];
  spool_.Discard(slot);
  progress.step = 0;
  NoteShare(slot, 0);
  if (outcome == Outcome::kNoRoom && ++progress.overflowed == kOverflowedSnapshotsMax) {
    return absl::ResourceExhaustedError(fmt::format(
        "slot {} is written faster than the backup reads it, and its owner lacks the memory to "
        "keep the old values: raise --max-rate, or move the slot to a server with more room",
        slot));
  }
  if (outcome == Outcome::kGone && ++progress.lost == kLostSnapshotsMax) {
    return absl::AbortedError(
        fmt::format("slot {} keeps changing its owner before the backup has read it all", slot));
  }
  outcome == Outcome::kFilling ? waiting_.push_back(slot) : AskForStep(slot);
  return absl::OkStatus();
}

void SnapshotReader::NoteShare(Slot slot, double share) {
  done_ += share - std::exchange(slots_[slot].share, share);
  options_.on_progress(done_ / kSlotCount, writer_.tally());
}

}  // namespace

absl::StatusOr<Tally> Backup(const Options& options, const std::filesystem::path& file) {
  return WriteBackup(file, [&](BackupWriter& writer) {
    absl::StatusOr<SlotSpool> spool = SlotSpool::Create(file);
    return spool.ok() ? SnapshotReader(options, *spool, writer).ReadAll() : spool.status();
  });
}

}  // namespace gimbal::transfer
