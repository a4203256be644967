#include "transfer/snapshots.h"
#include "transfer/file/input.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "command/collection/parts.h"
#include "command/data/snapshot_reply.h"
#include "store/record/page_key.h"
#include "store/slot_snapshots.h"
#include "transfer/progress.h"
#include "transfer/slot_spool.h"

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

// Only a slot that has been read to its end is used.
class SnapshotReader final : private Errand {
 public:
  SnapshotReader(const Options& options, SlotSpool& spool, UseSlot use)
      : Errand(Access::kReads),
        spool_(spool),
        use_(use),
        progress_(options),
        courier_(options.cluster) {
    std::random_device entropy;
    name_ = std::to_string(std::uniform_int_distribution<uint64_t>()(entropy));
  }

  absl::StatusOr<Tally> Read(std::vector<Slot> unread);

 private:
  using Outcome = SnapshotStep::Outcome;
  // The step after the last frees the snapshot, which a slot of one step does not have.
  enum class Stage : uint8_t { kReading, kAwaitsItsCopy, kFreeing, kDone };

  struct Reading {
    Stage stage = Stage::kReading;
    uint64_t step = 0;
    int64_t version = 0;
    double share = 0;
    int lost = 0;
    int overflowed = 0;
  };

  absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) override;
  absl::Status OnReply(Slot slot, const RespValue& reply) override;
  size_t CostShownBy(const RespValue& reply) const override {
    return reply.elements.empty() ? 0 : reply.elements.back().text.size();
  }
  absl::Status Finish(Slot slot, std::string_view last_run);
  absl::Status BeginAgain(Slot slot, Outcome outcome);
  void NoteShare(Slot slot, double share, const Tally& used = {});

  SlotSpool& spool_;
  const UseSlot use_;
  Progress progress_;
  Courier courier_;
  std::string name_;
  std::vector<Reading> slots_{kSlotCount};
  double slot_count_ = 0;
  std::mutex tally_mutex_;
  Tally tally_;
};

absl::StatusOr<Tally> SnapshotReader::Read(std::vector<Slot> unread) {
  slot_count_ = static_cast<double>(unread.size());
  while (true) {
    if (absl::Status read = courier_.Deliver(unread, *this); !read.ok()) return read;
    std::erase_if(unread, [this](Slot slot) { return slots_[slot].stage == Stage::kDone; });
    if (unread.empty()) return tally_;
    for (const Slot slot : unread) slots_[slot].stage = Stage::kReading;
    std::this_thread::sleep_for(kFillingSlotsRest);
  }
}

absl::StatusOr<bool> SnapshotReader::MakeJob(Slot slot, size_t /*cost*/, Job& job) {
  const Reading& reading = slots_[slot];
  if (reading.stage == Stage::kDone || reading.stage == Stage::kAwaitsItsCopy) return false;
  job.text = std::to_string(reading.step);
  const size_t step_digits = job.text.size();
  const std::string_view numbers = job.text += std::to_string(reading.version);
  job.words = {"SLOTSNAPSHOT", ShortKeyOf(slot), name_, numbers.substr(0, step_digits),
               numbers.substr(step_digits)};
  job.cost = kSnapshotStepCost;
  return true;
}

absl::Status SnapshotReader::OnReply(Slot slot, const RespValue& reply) {
  Reading& reading = slots_[slot];
  if (reading.stage == Stage::kFreeing) {
    reading.stage = Stage::kDone;
    return absl::OkStatus();
  }
  const std::vector<RespValue>& words = reply.elements;
  const auto* word = std::ranges::find(kSnapshotOutcomes, words.empty() ? "" : words[0].text);
  if (words.size() != 4 || word == kSnapshotOutcomes.end() || !IsValidRun(words[3].text)) {
    return absl::InternalError("an unexpected reply to SLOTSNAPSHOT");
  }
  const auto outcome = static_cast<Outcome>(word - kSnapshotOutcomes.begin());
  if (outcome != Outcome::kMore && outcome != Outcome::kLast) return BeginAgain(slot, outcome);

  reading.version = words[1].integer;
  ++reading.step;
  if (outcome == Outcome::kLast) return Finish(slot, words[3].text);
  NoteShare(slot, static_cast<double>(words[2].integer) / UINT32_MAX);
  return spool_.Add(slot, words[3].text);
}

absl::Status SnapshotReader::Finish(Slot slot, std::string_view last_run) {
  slots_[slot].stage = slots_[slot].step > 1 ? Stage::kFreeing : Stage::kDone;
  return spool_.Take(slot, last_run, [&](std::span<const std::string_view> runs) {
    const absl::StatusOr<Tally> used = use_(runs);
    if (!used.ok()) return used.status();
    NoteShare(slot, 1, *used);
    const std::scoped_lock lock(tally_mutex_);
    tally_.Add(*used);
    return absl::OkStatus();
  });
}

absl::Status SnapshotReader::BeginAgain(Slot slot, Outcome outcome) {
  Reading& reading = slots_[slot];
  spool_.Discard(slot);
  reading.step = 0;
  NoteShare(slot, 0);
  if (outcome == Outcome::kNoRoom && ++reading.overflowed == kOverflowedSnapshotsMax) {
    return absl::ResourceExhaustedError(fmt::format(
        "slot {} is written faster than the backup reads it, and its owner lacks the memory to "
        "keep the old values: raise --max-rate, or move the slot to a server with more room",
        slot));
  }
  if (outcome == Outcome::kGone && ++reading.lost == kLostSnapshotsMax) {
    return absl::AbortedError(
        fmt::format("slot {} keeps changing its owner before the backup has read it all", slot));
  }
  if (outcome == Outcome::kFilling) reading.stage = Stage::kAwaitsItsCopy;
  return absl::OkStatus();
}

void SnapshotReader::NoteShare(Slot slot, double share, const Tally& used) {
  progress_.Add((share - std::exchange(slots_[slot].share, share)) / slot_count_, used.records,
                used.bytes);
}

}  // namespace

absl::StatusOr<Tally> ReadSnapshots(const Options& options, std::vector<Slot> slots,
                                    const std::filesystem::path& beside, UseSlot use) {
  SlotSpool spool;
  if (absl::Status made = spool.Create(beside); !made.ok()) return made;
  return SnapshotReader(options, spool, use).Read(std::move(slots));
}

Tally VisitKeysOfSlot(std::span<const std::string_view> runs,
                      absl::FunctionRef<void(const Record&)> visit) {
  Tally tally;
  const auto add = [&](const Record& record) {
    tally.Count(record);
    visit(record);
  };
  std::vector<Record> heads;
  // By key, the run from that page on.
  absl::flat_hash_map<std::string_view, std::string_view> pages;
  for (const std::string_view run : runs) {
    for (std::string_view rest = run, at = run; const auto record = TakeRecord(rest); at = rest) {
      if (record->key.space == KeySpace::kPage) {
        if (!record->IsTombstone()) pages.emplace(record->key.bytes, at);
      } else if (IdInHead(*record)) {
        heads.push_back(*record);
      } else {
        add(*record);
      }
    }
  }
  const auto find_page = [&](const Key& key) {
    const auto found = pages.find(key.bytes);
    std::string_view run = found == pages.end() ? "" : found->second;
    return TakeRecord(run);
  };
  for (const Record& head : heads) {
    if (collection::CutIntoParts(head, find_page, add)) {
      collection::WriteTag(head, Version{}, add);
    } else {
      tally.LeaveOut(head.key.bytes, "a collection that has lost some of its pages");
    }
  }
  return tally;
}

absl::Status CheckIsEmpty(Options options) {
  options.on_progress = [](double, const Tally&) {};
  const auto refuse = [](std::span<const std::string_view> runs) -> absl::StatusOr<Tally> {
    if (VisitKeysOfSlot(runs, [](const Record&) {}).records == 0) return Tally{};
    return absl::FailedPreconditionError(
        "the cluster has keys, which following would delete: add --overwrite if that is meant");
  };
  const auto beside = std::filesystem::path(TemporaryFolder()) / "gimbal";
  return ReadSnapshots(options, SlotsIn(kAllSlots), beside, refuse).status();
}

}  // namespace gimbal::transfer
