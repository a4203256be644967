#include "transfer/cluster/record_sink.h"

#include "client/resp_writer.h"

namespace gimbal::transfer {
namespace {

// Of one command, and so of one entry in a tablet's log.
constexpr size_t kRunBytes = 32 * 1024;

std::string_view WordFor(Keep keep) {
  if (keep == Keep::kNone) return "REPLACE";
  return keep == Keep::kExisting ? "NX" : "NEWER";
}

}  // namespace

RecordSink::RecordSink(const Options& options)
    : keep_(options.keep),
      courier_(options.cluster, [](Slot, const RespValue&) { return absl::OkStatus(); }) {}

absl::Status RecordSink::Add(const Record& record) {
  const Slot slot = SlotOfKey(record.key.bytes);
  std::string& run = runs_[slot];
  AppendRecord(record, run);
  if (run.size() >= kRunBytes) Queue(slot, run);
  ++tally_.records;
  tally_.bytes += record.key.bytes.size() + record.value.size();
  unflushed_bytes_ += EncodedSize(record);
  return unflushed_bytes_ < kReadAheadBytes ? absl::OkStatus() : Flush();
}

void RecordSink::Queue(Slot slot, std::string& run) {
  Courier::Job job{.repeatable = false, .wants_name = true};
  const std::string_view first = std::string_view(run).substr(0, kValueBytesMax);
  const std::string_view rest = std::string_view(run).substr(first.size());
  AppendCommand({"SLOTLOAD", ShortKeyOf(slot), WordFor(keep_), first, rest}, job.command);
  courier_.Add(slot, std::move(job));
  run.clear();
}

absl::Status RecordSink::Flush() {
  for (auto& [slot, run] : runs_) {
    if (!run.empty()) Queue(slot, run);
  }
  runs_.clear();
  unflushed_bytes_ = 0;
  return courier_.Deliver();
}

}  // namespace gimbal::transfer
