#include "transfer/file/local_keys.h"

#include "command/collection/parts.h"
#include "store/record/record_layout.h"

namespace gimbal::transfer {

void LocalKeys::BeginCommand() {
  version_ = Version{static_cast<uint64_t>(version_) + 1};
  replaced_.clear();
  reply_.clear();
}

std::string_view LocalKeys::Run(const Command& command, Args args) {
  if (!CanRun(command)) return "ERR only a server can run this command";
  BeginCommand();
  Reply reply(reply_, Protocol::kResp2);
  try {
    meter() = command.carries == Carries::kScript ? WorkMeter(WorkBudget{}) : WorkMeter();
    command.on_slot(args, *this, reply);
  } catch (const WorkMeter::Exhausted&) {
    return "ERR the command takes too long";
  }
  return reply_.starts_with('-') ? std::string_view(reply_).substr(1, reply_.size() - 3) : "";
}

std::string_view LocalKeys::Load(const Record& record) {
  BeginCommand();
  meter() = WorkMeter();
  if (collection::IsPart(record)) return collection::LoadPart(record, /*discards=*/false, *this);
  collection::LoadWhole(record, *this);
  return {};
}

void LocalKeys::Clear() {
  records_.erase(records_.begin(), records_.end());
  bytes_written_ = 0;
}

absl::Status LocalKeys::CopyTo(Sink& sink) {
  absl::Status status;
  const auto add = [&](const Record& record) { status.Update(sink.Add(record)); };
  const auto find_page = [this](const Key& key) { return DoGet(key, {}); };
  for (const auto& [key, bytes] : records_) {
    if (key.space != KeySpace::kUser) continue;
    const Record record = EncodedRecord(bytes.data()).Decode();
    if (record.IsTombstone()) {
      add({.key = key, .expires_at = 1});
      --sink.tally().records;
    } else if (!IdInHead(record)) {
      add(record);
    } else if (!collection::CutIntoParts(record, find_page, add)) {
      return absl::InternalError("a collection has lost some of its pages");
    }
    if (!status.ok()) break;
  }
  return status;
}

std::optional<Record> LocalKeys::DoGet(const Key& key, Version /*since*/) {
  const auto found = records_.find(key);
  if (found == records_.end()) return std::nullopt;
  const Record record = EncodedRecord(found->second.data()).Decode();
  const bool has_expired = record.expires_at != 0 && record.ExpiredAt(Now());
  return record.IsTombstone() || has_expired ? std::nullopt : std::optional(record);
}

void LocalKeys::DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
                      Growth /*growth*/) {
  const Record record{key, value, version_, type, expires_at};
  Bytes bytes(EncodedRecord::SizeOf(record));
  EncodedRecord::Write(record, bytes.data());
  bytes_written_ += bytes.size();
  const Key own = EncodedRecord(bytes.data()).Decode().key;
  const auto [place, is_new] = records_.try_emplace(own);
  if (is_new) {
    place->second = std::move(bytes);
    return;
  }
  replaced_.push_back(std::move(place->second));
  records_.erase(place);
  records_.emplace(own, std::move(bytes));
}

}  // namespace gimbal::transfer
