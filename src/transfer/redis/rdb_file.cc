#include "transfer/redis/rdb_file.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>
#include <utility>

#include "command/rdb/foreign.h"
#include "command/rdb/value.h"
#include "transfer/redis/rdb_records.h"

namespace gimbal::transfer {
namespace {

constexpr size_t kRdbHeaderBytes = 9;

// From a header such as REDIS0011 or VALKEY080, or else 0.
int RdbVersionOf(std::string_view file) {
  const size_t name = file.starts_with("REDIS") ? 5 : file.starts_with("VALKEY") ? 6 : 0;
  if (name == 0 || file.size() < kRdbHeaderBytes) return 0;
  const char* end = file.data() + kRdbHeaderBytes;
  uint16_t version = 0;
  return std::from_chars(file.data() + name, end, version).ptr == end ? version : 0;
}

// Goes through a file from a place between two keys, whose context is the number of the database.
// A later version is read too: each has only added types, and an unknown type is an error.
class RdbKeys {
 public:
  // With no `piece`, it only finds out where the keys end.
  RdbKeys(std::string_view file, const std::optional<LiveSource>& source, FileReader::Place from,
          PieceBuilder* piece)
      : file_(file),
        source_(source),
        piece_(piece),
        in_(file.substr(from.offset), scratch_,
            piece == nullptr ? rdb::Input::Depth::kSkims : rdb::Input::Depth::kReads),
        database_(from.context) {}

  // Stops after the first key that ends at or past that offset, or at the end of the file.
  absl::Status ReadUpTo(size_t end);
  FileReader::Place place() const { return {file_.size() - in_.rest().size(), database_}; }

 private:
  // Returns false if the byte is no opcode, and so the type of a key.
  bool ReadOpcode(uint8_t byte);
  void StoreKey();
  void ReadEnd();

  const std::string_view file_;
  const std::optional<LiveSource>& source_;
  const int version_ = RdbVersionOf(file_);
  const rdb::Dialect dialect_ = rdb::DialectOf(version_);
  PieceBuilder* const piece_;
  WorkMeter unlimited_;
  rdb::Scratch scratch_{unlimited_};
  rdb::Input in_;

  uint64_t database_;
  // What opcodes have said of the next key.
  WallMs deadline_ = 0;
  bool has_metadata_ = false;
  std::string_view key_;
  rdb::Value value_;
  RecordMaker maker_;
};

absl::Status RdbKeys::ReadUpTo(size_t end) {
  while (in_.ok()) {
    key_ = {};
    scratch_.Clear();
    const uint8_t byte = in_.Byte();
    if (rdb::Opcode{byte} == rdb::Opcode::kEnd) {
      ReadEnd();
      break;
    }
    if (ReadOpcode(byte)) continue;
    key_ = in_.String();
    rdb::ReadValue(rdb::Type{byte}, dialect_, in_, value_);
    if (in_.ok() && piece_ != nullptr) StoreKey();
    deadline_ = 0;
    has_metadata_ = false;
    // A file that ends with a key is cut short, which the next round shows.
    if (place().offset >= end && !in_.rest().empty()) break;
  }
  if (in_.ok()) return absl::OkStatus();
  const std::string key = absl::Utf8SafeCHexEscape(std::string(key_.substr(0, 200)));
  return absl::DataLossError(
      fmt::format("byte {}{}: {} (as an RDB file of version {})", place().offset,
                  key.empty() ? "" : ", in the key '" + key + "'", in_.error(), version_));
}

bool RdbKeys::ReadOpcode(uint8_t byte) {
  using enum rdb::Opcode;
  switch (rdb::Opcode{byte}) {
    case kDatabase:
      database_ = in_.Length();
      return true;
    case kDeadlineInSeconds:
      deadline_ = std::max<WallMs>(in_.Signed(4) * 1000, 1);
      return true;
    case kDeadlineInMs:
      deadline_ = std::max<WallMs>(in_.Signed(8), 1);
      return true;
    case kProperty:
      in_.String();
      in_.String();
      return true;
    case kFrequency:
      in_.Byte();
      return true;
    case kIdleTime:
      in_.Length();
      return true;
    case kDatabaseSizes:
      in_.SkipLengths(2);
      return true;
    case kSlotSizes:
      in_.SkipLengths(3);
      return true;
    case kModuleSettings:
      in_.Length();
      rdb::SkipModuleData(in_);
      return true;
    case kFunctions: {
      const std::string_view code = in_.String();
      if (piece_ == nullptr || source_) return true;
      piece_->tally().LeaveOut(code.substr(0, code.find('\n')),
                               "a library of functions, which Gimbal lacks");
      return true;
    }
    case kKeyMetadataOrSlotImport:
      in_.Require(dialect_ == rdb::Dialect::kRedis,
                  "it was saved while a slot was migrating, and has only a part of that");
      in_.Repeat([&] {
        in_.Bytes(4);
        rdb::SkipModuleData(in_);
      });
      has_metadata_ = true;
      return true;
    default:
      return false;
  }
}

void RdbKeys::StoreKey() {
  if (has_metadata_) value_.obstacle = "a key with a module's metadata";
  if (key_.size() > kKeyBytesMax) value_.obstacle = "a key of over 64 KiB";
  if (database_ != 0) {
    ++piece_->tally().in_other_databases;
  } else if (source_ && !source_->slots[SlotOfKey(key_)]) {
    return;
  } else if (!value_.obstacle.empty()) {
    piece_->tally().LeaveOut(key_, value_.obstacle);
  } else {
    const WallMs ahead = source_ ? source_->clock_ahead : 0;
    maker_.Make(key_, value_, Shifted(deadline_, ahead), ahead,
                [this](const Record& record) { piece_->Add(record); });
  }
}

void RdbKeys::ReadEnd() {
  constexpr int kFirstVersionWithAChecksum = 5;
  const std::string_view covered = file_.substr(0, place().offset);
  // It is 0 after `rdbchecksum no`.
  const uint64_t stated = version_ < kFirstVersionWithAChecksum ? 0 : in_.LittleEndian(8);
  in_.Require(stated == 0 || piece_ == nullptr || stated == rdb::Checksum(covered),
              "the checksum is wrong, so something before it is damaged");
  in_.Require(in_.rest().empty(), "it goes on after its end, as an append-only file does");
}

class RdbReader final : public FileReader {
 public:
  RdbReader(std::string_view file, const std::optional<LiveSource>& source)
      : file_(file), source_(source) {}

  Place Start() const override { return {kRdbHeaderBytes}; }
  Place Skip(Place from, size_t bytes) const override {
    RdbKeys keys(file_, source_, from, nullptr);
    return keys.ReadUpTo(from.offset + bytes).ok() ? keys.place() : Place{file_.size()};
  }
  absl::Status Read(Place from, size_t end, PieceBuilder& piece) const override {
    return RdbKeys(file_, source_, from, &piece).ReadUpTo(end);
  }

 private:
  const std::string_view file_;
  const std::optional<LiveSource> source_;
};

}  // namespace

bool IsRdb(std::string_view bytes) { return RdbVersionOf(bytes) != 0; }

OpenedReader OpenRdb(std::string_view file, const std::optional<LiveSource>& source) {
  const int version = RdbVersionOf(file);
  if (version == 0) return absl::DataLossError("byte 0: it does not begin as an RDB file does");
  if (file.starts_with("VALKEY") != (rdb::DialectOf(version) == rdb::Dialect::kValkey)) {
    return absl::DataLossError(fmt::format("byte 0: RDB version {} is unknown", version));
  }
  if (file.size() == kRdbHeaderBytes) return absl::DataLossError("byte 9: it is cut short");
  return std::make_unique<RdbReader>(file, source);
}

}  // namespace gimbal::transfer
