#include "transfer/cluster/record_loader.h"

#include <random>

#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

std::string_view WordFor(Keep keep) {
  if (keep == Keep::kNone) return "REPLACE";
  return keep == Keep::kExisting ? "NX" : "NEWER";
}

uint64_t RandomLoadId() {
  std::random_device random;
  return std::uniform_int_distribution<uint64_t>()(random);
}

// The largest record is larger than a word may be.
void SetLoadWords(std::string_view key, Keep keep, std::string_view run, Job& job) {
  const std::string_view first = run.substr(0, kValueBytesMax);
  job.words = {"SLOTLOAD", key, WordFor(keep), first, run.substr(first.size())};
}

bool GoesAlone(const Record& record) {
  return record.type == ValueType::kCollection && collection::IsPart(record);
}

// A last part that has expired ends a load, and one that may replace no key changes nothing else.
class Abandonment final : public Errand {
 public:
  explicit Abandonment(uint64_t load_id) : Errand(Access::kWrites), load_id_(load_id) {}

  std::map<Slot, std::vector<std::string_view>> keys;

 private:
  absl::StatusOr<bool> MakeJob(Slot slot, size_t /*cost*/, Job& job) override {
    if (keys.at(slot).empty()) return false;
    const collection::Head expired{.kind = collection::Kind::kSet,
                                   .part = {.has_earlier = true, .load = load_id_},
                                   .deadline = 1};
    std::string buffer;
    job.text.clear();
    AppendRecord(collection::RecordOf({keys.at(slot).back()}, expired, buffer), job.text);
    SetLoadWords(ShortKeyOf(slot), Keep::kExisting, job.text, job);
    return true;
  }
  absl::Status OnReply(Slot slot, const RespValue& /*reply*/) override {
    keys.at(slot).pop_back();
    return absl::OkStatus();
  }

  const uint64_t load_id_;
};

}  // namespace

RecordLoader::RecordLoader(const Options& options)
    : Errand(Access::kWrites),
      keep_(options.keep),
      repeats_(options.is_only_writer ? client::Repeats::kHarmlessly : client::Repeats::kByName),
      load_id_(RandomLoadId()),
      courier_(options.cluster) {}

RecordLoader::~RecordLoader() {
  Abandonment abandonment(load_id_);
  std::vector<Slot> slots;
  for (const Slot slot : kAllSlots.Each()) {
    for (const auto& [key, parts] : slots_[slot].unfinished) abandonment.keys[slot].push_back(key);
    if (!slots_[slot].unfinished.empty()) slots.push_back(slot);
  }
  courier_.Deliver(slots, abandonment).IgnoreError();
}

absl::Status RecordLoader::Load(std::span<const Slot> slots, RecordSource& source) {
  source_ = &source;
  return courier_.Deliver(slots, *this);
}

absl::StatusOr<bool> RecordLoader::MakeJob(Slot slot, size_t cost, Job& job) {
  SlotState& state = slots_[slot];
  std::string_view run;
  std::string_view rest;
  std::optional<Record> record;
  for (; !record || collection::TagIn(*record); record = TakeRecord(rest = run)) {
    state.stored_bytes += run.size() - rest.size();
    if (state.stored_bytes == state.run.size()) {
      state.run.clear();
      state.stored_bytes = 0;
      if (absl::Status read = source_->NextRun(slot, state.run); !read.ok()) return read;
    }
    if (state.run.empty()) {
      state.run.shrink_to_fit();
      return false;
    }
    run = std::string_view(state.run).substr(state.stored_bytes);
  }

  const std::optional<Record> part = GoesAlone(*record) ? record : std::nullopt;
  state.sent = {};
  size_t records = 0;
  do {
    state.sent.Count(*record);
    state.sent_bytes = run.size() - rest.size();
    job.cost = state.sent_bytes + ++records * kCostOfARecord;
  } while (!part && job.cost < cost && (record = TakeRecord(rest)) && !GoesAlone(*record));
  job.repeats = repeats_;
  part ? MakeJobOfPart(slot, *part, job)
       : SetLoadWords(ShortKeyOf(slot), keep_, run.substr(0, state.sent_bytes), job);
  return true;
}

void RecordLoader::MakeJobOfPart(Slot slot, const Record& part, Job& job) {
  collection::Head head = *collection::HeadOf(part);
  head.part.load = load_id_;
  std::string buffer;
  Record own = collection::RecordOf(part.key, head, buffer);
  own.version = part.version;

  const auto& unfinished = slots_[slot].unfinished;
  const auto begun = head.part.has_earlier ? unfinished.find(part.key.bytes) : unfinished.end();
  job.text = collection::KeyForPart(slot, begun == unfinished.end() ? 1 : begun->second + 1);
  const size_t key_bytes = job.text.size();
  AppendRecord(own, job.text);
  const std::string_view text = job.text;
  SetLoadWords(text.substr(0, key_bytes), keep_, text.substr(key_bytes), job);
  // Its elements are put in one by one.
  job.cost *= 8;
}

absl::Status RecordLoader::OnReply(Slot slot, const RespValue& /*reply*/) {
  SlotState& state = slots_[slot];
  std::string_view sent = std::string_view(state.run).substr(state.stored_bytes);
  if (const Record first = *TakeRecord(sent); GoesAlone(first)) {
    const collection::Head::Part part = collection::HeadOf(first)->part;
    const auto parts = state.unfinished.try_emplace(std::string(first.key.bytes)).first;
    parts->second = part.has_earlier ? parts->second + 1 : 1;
    if (!part.has_later) state.unfinished.erase(parts);
  }
  state.stored_bytes += state.sent_bytes;
  source_->OnStored(state.sent, state.sent_bytes);
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
