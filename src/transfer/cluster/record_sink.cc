#include "transfer/cluster/record_sink.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

#include "client/resp_writer.h"
#include "command/collection/parts.h"
#include "transfer/writes.h"

namespace gimbal::transfer {
namespace {

// 16 KiB for each slot, which is enough to make the cost of a request small beside its records'.
constexpr size_t kGatheredBytesMax = size_t{256} << 20;
// A batch of commands goes on past one that fails. So the first go one at a time, and a file that
// does not suit the cluster's keys at all does little harm.
constexpr uint64_t kFirstRequests = 16;

uint64_t RandomLoadId() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

bool IsError(const RespValue& reply) { return reply.type == RespValue::Type::kError; }

absl::Status RefusalOf(Slot slot, uint64_t line, const RespValue& reply) {
  return absl::UnavailableError(line == 0 ? fmt::format("slot {}: {}", slot, reply.text)
                                          : fmt::format("line {}: {}", line, reply.text));
}

}  // namespace

RecordSink::RecordSink(const Options& options, Sends sends)
    : cluster_(options.cluster),
      keep_(options.keep),
      sends_(sends),
      load_id_(RandomLoadId()),
      courier_(cluster_, std::bind_front(&RecordSink::OnReply, this),
               std::bind_front(&RecordSink::NextJob, this)),
      queues_(kGatheredBytesMax),
      memory_max_(sends == Sends::kWhenFull ? kReadAheadBytes : kGatheredBytesMax) {}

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
    Courier::Job job;
    AppendCommand({"SLOTLOAD", ShortKeyOf(slot), "NX", run}, job.command);
    courier.Add(slot, std::move(job));
  }
  courier.Deliver().IgnoreError();
}

absl::Status RecordSink::Add(const Record& record) {
  item_.clear();
  if (record.type == ValueType::kCollection && collection::IsPart(record)) {
    collection::Head head = *collection::HeadOf(record);
    head.part.load = load_id_;
    std::string buffer;
    Record part = collection::RecordOf(record.key, head, buffer);
    part.version = record.version;
    AppendItem(Item::kPart, part, item_);
  } else {
    AppendItem(Item::kRecord, record, item_);
  }
  tally().Count(record);
  return Push(SlotOfKey(record.key.bytes));
}

absl::Status RecordSink::AddCommand(Args args) {
  const absl::StatusOr<const Command*> command = IdentifyWrite(args);
  return command.ok() ? AddWrite(**command, args, 0) : command.status();
}

absl::Status RecordSink::AddWrite(const Command& command, Args args, uint64_t line) {
  const KeyPositions keys = command.keys;
  const Slot slot = SlotOfKey(args[keys.first]);
  const bool is_lone = command.carries > Carries::kScript || command.reads_whole_slot;
  for (size_t i = keys.After(keys.first); !is_lone && i <= keys.LastOf(args); i = keys.After(i)) {
    if (SlotOfKey(args[i]) != slot) return AddForEachKey(command, args, line);
  }
  const bool joins = together_ && !together_->insert(slot).second;
  item_.clear();
  AppendItem(is_lone ? Item::kLoneCommand : (joins ? Item::kJoinedCommand : Item::kCommand), args,
             line, item_);
  ++tally().records;
  for (const std::string_view word : args.subspan(1)) tally().bytes += word.size();
  return Push(slot);
}

absl::Status RecordSink::AddForEachKey(const Command& command, Args args, uint64_t line) {
  const size_t step = command.keys.step;
  if (command.split == Split::kNever || (args.size() - 1) % step != 0) {
    return absl::UnimplementedError(
        fmt::format("the keys of this '{}' are not in one slot", Excerpt(args[0])));
  }
  return AddTogether([&] {
    absl::Status status;
    std::vector<std::string_view> one(1 + step, args[0]);
    for (size_t i = 1; i < args.size(); i += step) {
      std::ranges::copy(args.subspan(i, step), one.begin() + 1);
      status.Update(AddWrite(command, one, line));
    }
    return status;
  });
}

absl::Status RecordSink::AddTogether(absl::FunctionRef<absl::Status()> add) {
  if (together_) return add();
  together_.emplace();
  const absl::Status added = add();
  together_.reset();
  return added.ok() ? MakeRoom() : added;
}

absl::Status RecordSink::Push(Slot slot) {
  added_bytes_ += item_.size();
  has_a_full_slot_ |= queues_.Push(slot, item_) >= kReadAheadBytes;
  return together_ ? absl::OkStatus() : MakeRoom();
}

absl::Status RecordSink::MakeRoom() {
  const bool is_full = queues_.bytes_in_memory() >= memory_max_;
  if (sends_ == Sends::kOnlyWhenFlushed) return is_full ? queues_.Spill() : absl::OkStatus();
  // The source waits during a flush, so under a limit on the rate that stays short.
  if (is_full && (cluster_.rate_max == 0 || memory_max_ < cluster_.rate_max)) {
    memory_max_ = std::min(2 * memory_max_, kGatheredBytesMax);
  }
  return is_full || has_a_full_slot_ ? Flush() : absl::OkStatus();
}

absl::Status RecordSink::Flush(std::function<void(double done)> on_progress) {
  if (added_bytes_ == 0 || !failure_.ok()) return failure_;
  on_progress_ = std::move(on_progress);
  for (const Slot slot : queues_.Seal()) courier_.Open(slot);
  failure_ = courier_.Deliver();
  has_a_full_slot_ = false;
  added_bytes_ = stored_bytes_ = 0;
  return failure_;
}

absl::StatusOr<std::optional<Courier::Job>> RecordSink::NextJob(Slot slot, size_t cost) {
  Sending& sending = sending_[slot];
  if (sending.stored == sending.items.size()) {
    sending.stored = sending.alone_until = 0;
    if (absl::Status popped = queues_.Pop(slot, sending.items); !popped.ok()) return popped;
  }
  const std::string_view items = std::string_view(sending.items).substr(sending.stored);
  if (items.empty()) {
    sending_.erase(slot);
    return std::nullopt;
  }
  const bool is_early = ++requests_ <= kFirstRequests;
  if (Item{items[0]} <= Item::kPart) {
    CutRecords(slot, keep_, items, cost, sending.batch);
  } else if (sending.stored < sending.alone_until) {
    CutCommands(items, 0, sending.batch);
  } else {
    CutCommands(items, is_early ? 1 : cost, sending.batch);
    if (is_early && sending.batch.lines.size() == 1) CutCommands(items, 0, sending.batch);
  }
  sending.batch.job.takes_refusals = true;
  return std::move(sending.batch.job);
}

absl::Status RecordSink::OnReply(Slot slot, const RespValue& reply) {
  Sending& sending = sending_.at(slot);
  const Batch& batch = sending.batch;
  if (IsError(reply) && batch.kind == Item::kCommand) {
    // None of it has run. It may only have been too much work for one request.
    sending.alone_until = sending.stored + batch.item_bytes;
    return absl::OkStatus();
  }
  if (IsError(reply)) return RefusalOf(slot, batch.kind <= Item::kPart ? 0 : batch.lines[0], reply);
  if (batch.kind == Item::kCommand) {
    if (reply.elements.size() != batch.lines.size()) {
      return absl::InternalError("an unexpected reply to TRANSACT");
    }
    for (size_t i = 0; i < batch.lines.size(); ++i) {
      if (IsError(reply.elements[i])) return RefusalOf(slot, batch.lines[i], reply.elements[i]);
    }
  } else if (batch.kind == Item::kPart) {
    std::string_view run = batch.run;
    const Record part = *TakeRecord(run);
    const std::string key(part.key.bytes);
    unfinished_.insert(key);
    if (collection::IsLastPartOrWhole(part)) unfinished_.erase(key);
  }
  sending.stored += batch.item_bytes;
  stored_bytes_ += batch.item_bytes;
  if (on_progress_)
    on_progress_(static_cast<double>(stored_bytes_) / static_cast<double>(added_bytes_));
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
