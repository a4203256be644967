#include "transfer/cluster/record_sink.h"

#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

// The source waits while they are stored, so this is little; but every shard gets some of it.
constexpr size_t kReadAheadBytes = 8 * 1024 * 1024;

}  // namespace

absl::Status RecordSink::Add(const Record& record) {
  if (collection::TagIn(record)) return absl::OkStatus();
  AppendRecord(record, runs_.try_emplace(SlotOfKey(record.key.bytes), 1).first->second.back());
  tally_.Count(record);
  unflushed_bytes_ += EncodedSize(record);
  return unflushed_bytes_ < kReadAheadBytes ? absl::OkStatus() : Deliver();
}

void RecordSink::EndRun(Slot slot) {
  const auto runs = runs_.find(slot);
  if (runs != runs_.end() && !runs->second.back().empty()) runs->second.emplace_back();
}

absl::Status RecordSink::NextRun(Slot slot, std::string& run) {
  if (std::deque<std::string>& runs = runs_.at(slot); !runs.empty()) {
    run = std::move(runs.front());
    runs.pop_front();
  }
  return absl::OkStatus();
}

absl::StatusOr<Epoch> RecordSink::LastRecoveryOf(Slot slot) {
  const auto answer = loader_.courier().AskForLastRecovery({slot, slot});
  if (!answer.ok()) return answer.status();
  return answer->recovered;
}

absl::Status RecordSink::Flush() {
  const absl::Status delivered = Deliver();
  return delivered.ok() ? loader_.courier().CheckNoneWasUndone() : delivered;
}

absl::Status RecordSink::Deliver() {
  std::vector<Slot> slots;
  for (const auto& [slot, runs] : runs_) slots.push_back(slot);
  absl::Status loaded = loader_.Load(slots, *this);
  runs_.clear();
  unflushed_bytes_ = 0;
  return loaded;
}

}  // namespace gimbal::transfer
