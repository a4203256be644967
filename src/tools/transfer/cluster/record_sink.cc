#include "tools/transfer/cluster/record_sink.h"

#include <random>

#include "client/resp_writer.h"
#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

// Of one command, and so of one entry in a tablet's log.
constexpr size_t kRunBytes = 32 * 1024;

Version RandomLoadId() {
  std::random_device random;
  return Version{std::uniform_int_distribution<uint64_t>(1, uint64_t{1} << 52)(random)};
}

}  // namespace

RecordSink::RecordSink(const Options& options)
    : keep_existing_(options.keep_existing),
      load_id_(RandomLoadId()),
      sender_(options.cluster, [](Slot, const RespValue&) { return absl::OkStatus(); }) {}

absl::Status RecordSink::Add(const Record& record) {
  const Slot slot = SlotOfKey(record.key.bytes);
  std::string& run = runs_[slot];
  if (collection::IsPart(record)) {
    if (!run.empty()) Queue(slot, run);
    Record part = record;
    part.version = load_id_;
    AppendRecord(part, run);
    Queue(slot, run);
  } else {
    AppendRecord(record, run);
    if (run.size() >= kRunBytes) Queue(slot, run);
  }
  tally_.records += collection::IsLastPartOrWhole(record) ? 1 : 0;
  tally_.bytes += record.key.bytes.size() + record.value.size();
  unflushed_bytes_ += EncodedSize(record);
  return unflushed_bytes_ < kReadAheadBytes ? absl::OkStatus() : Flush();
}

absl::Status RecordSink::AddCollection(std::string_view key, collection::Kind kind,
                                       std::span<const collection::Element> elements,
                                       WallMs deadline) {
  absl::Status status;
  const auto add = [&](const Record& record) {
    if (status.ok()) status = Add(record);
  };
  collection::PartWriter writer({key}, kind, deadline, /*has_earlier=*/false, add);
  for (const collection::Element& element : elements) writer.Add(element);
  writer.Finish(/*has_later=*/false);
  return status;
}

void RecordSink::Delete(std::string_view key) {
  if (key.size() > kKeyBytesMax) return;
  const Slot slot = SlotOfKey(key);
  if (std::string& run = runs_[slot]; !run.empty()) Queue(slot, run);
  BatchSender::Job job;
  AppendCommand({"DEL", key}, job.command);
  sender_.Add(slot, std::move(job));
}

void RecordSink::Queue(Slot slot, std::string& run) {
  BatchSender::Job job;
  const std::string_view first = std::string_view(run).substr(0, kValueBytesMax);
  const std::string_view rest = std::string_view(run).substr(first.size());
  AppendCommand({"SLOTLOAD", ShortKeyOf(slot), keep_existing_ ? "NX" : "REPLACE", first, rest},
                job.command);
  sender_.Add(slot, std::move(job));
  run.clear();
}

absl::Status RecordSink::Flush() {
  for (auto& [slot, run] : runs_) {
    if (!run.empty()) Queue(slot, run);
  }
  runs_.clear();
  unflushed_bytes_ = 0;
  return sender_.Deliver();
}

}  // namespace gimbal::transfer
