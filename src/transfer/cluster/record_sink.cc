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

std::string LoadCommand(std::string_view key, Keep keep, std::string_view run) {
  const std::string_view first = run.substr(0, kValueBytesMax);
  std::string command;
  AppendCommand({"SLOTLOAD", key, WordFor(keep), first, run.substr(first.size())}, command);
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
    courier.Add(slot, {.command = LoadCommand(ShortKeyOf(slot), Keep::kExisting, run)});
  }
  courier.Deliver().IgnoreError();
}

absl::Status RecordSink::Add(const Record& record) {
  if (collection::TagIn(record)) return absl::OkStatus();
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
    const std::string key(record.key.bytes);
    uint32_t& added = parts_added_[key];
    added = head.part.has_earlier ? added + 1 : 1;
    Queue(slot, run, Part{key, !head.part.has_later, added});
    if (!head.part.has_later) parts_added_.erase(key);
  } else {
    AppendRecord(record, run);
    if (run.size() >= kRunBytes) Queue(slot, run);
  }
  tally_.Count(record);
  unflushed_bytes_ += EncodedSize(record);
  return unflushed_bytes_ < kReadAheadBytes ? absl::OkStatus() : Deliver();
}

void RecordSink::EndRun(Slot slot) {
  const auto run = runs_.find(slot);
  if (run != runs_.end() && !run->second.empty()) Queue(slot, run->second);
}

void RecordSink::Queue(Slot slot, std::string& run, std::optional<Part> part) {
  const std::string key = part ? collection::KeyForPart(slot, part->number) : ShortKeyOf(slot);
  courier_.Add(slot,
               {.command = LoadCommand(key, keep_, run), .repeats = client::Repeats::kByName});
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

absl::StatusOr<Epoch> RecordSink::LastRecoveryOf(Slot slot) {
  const auto answer = courier_.AskForLastRecovery({slot, slot});
  if (!answer.ok()) return answer.status();
  return answer->recovered;
}

absl::Status RecordSink::Flush() {
  const absl::Status delivered = Deliver();
  return delivered.ok() ? courier_.CheckNoneWasUndone() : delivered;
}

absl::Status RecordSink::Deliver() {
  for (auto& [slot, run] : runs_) {
    if (!run.empty()) Queue(slot, run);
  }
  runs_.clear();
  unflushed_bytes_ = 0;
  return courier_.Deliver();
}

}  // namespace gimbal::transfer
