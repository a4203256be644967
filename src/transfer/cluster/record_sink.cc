#include "transfer/cluster/record_sink.h"

#include <random>
#include <utility>

#include "client/resp_writer.h"
#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

// Of one command, and so of one entry in a tablet's log.
constexpr size_t kRunBytes = 32 * 1024;

std::string_view WordFor(Keep keep) {
  if (keep == Keep::kNone) return "REPLACE";
  return keep == Keep::kExisting ? "NX" : "NEWER";
}

uint64_t RandomLoadId() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

std::string LoadCommand(Slot slot, Keep keep, std::string_view run) {
  const std::string_view first = run.substr(0, kValueBytesMax);
  std::string command;
  AppendCommand({"SLOTLOAD", ShortKeyOf(slot), WordFor(keep), first, run.substr(first.size())},
                command);
  return command;
}

}  // namespace

RecordSink::RecordSink(const Options& options)
    : cluster_(options.cluster),
      keep_(options.keep),
      load_id_(RandomLoadId()),
      courier_(cluster_, [this](Slot slot, const RespValue&) { return OnStored(slot); }) {}

// A last part that has expired ends a load, and one that may replace no key changes nothing else.
RecordSink::~RecordSink() {
  if (unfinished_.empty()) return;
  Courier courier(cluster_, [](Slot, const RespValue&) { return absl::OkStatus(); });
  const collection::Head expired{.kind = collection::Kind::kSet,
                                 .part = {.has_earlier = true, .load = load_id_},
                                 .deadline = 1};
  for (const std::string& key : unfinished_) {
    const Slot slot = SlotOfKey(key);
    std::string buffer;
    std::string run;
    AppendRecord(collection::RecordOf({key}, expired, buffer), run);
    courier.Add(slot, {.command = LoadCommand(slot, Keep::kExisting, run)});
  }
  courier.Deliver().IgnoreError();
}

absl::Status RecordSink::Add(const Record& record) {
  const Slot slot = SlotOfKey(record.key.bytes);
  std::string& run = runs_[slot];
  if (collection::IsPart(record)) {
    if (!run.empty()) Queue(slot, run);
    collection::Head head = *collection::HeadOf(record);
    head.part.load = load_id_;
    std::string buffer;
    Record part = collection::RecordOf(record.key, head, buffer);
    part.version = record.version;
    AppendRecord(part, run);
    Queue(slot, run, Part{std::string(record.key.bytes), !head.part.has_later});
  } else {
    AppendRecord(record, run);
    if (run.size() >= kRunBytes) Queue(slot, run);
  }
  tally_.Count(record);
  unflushed_bytes_ += EncodedSize(record);
  return unflushed_bytes_ < kReadAheadBytes ? absl::OkStatus() : Flush();
}

void RecordSink::Queue(Slot slot, std::string& run, std::optional<Part> part) {
  courier_.Add(slot,
               {.command = LoadCommand(slot, keep_, run), .repeats = client::Repeats::kByName});
  queued_[slot].push_back(std::move(part));
  run.clear();
}

absl::Status RecordSink::OnStored(Slot slot) {
  std::deque<std::optional<Part>>& queue = queued_.at(slot);
  const std::optional<Part> part = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) queued_.erase(slot);
  if (part && part->is_last) unfinished_.erase(part->key);
  if (part && !part->is_last) unfinished_.insert(part->key);
  return absl::OkStatus();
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
