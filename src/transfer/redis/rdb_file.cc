#include "transfer/redis/rdb_file.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <charconv>
#include <utility>

#include "command/collection/collection.h"
#include "command/collection/parts.h"
#include "command/rdb/foreign.h"
#include "command/rdb/value.h"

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

// Servers store such a record as it is, which is much cheaper than building it from a part.
bool EncodeAsPlainHash(const rdb::Value& value, std::string& out) {
  if (value.kind != collection::Kind::kHash) return false;
  out.clear();
  return std::ranges::all_of(value.elements, [&](const collection::Element& field) {
    collection::AppendPair({field.name, field.value}, out);
    return field.order == 0 && out.size() <= collection::Collection::kFlatBytesMax;
  });
}

// A later version is read too: each has only added types, and an unknown type is an error.
class RdbReader {
 public:
  RdbReader(std::string_view file, Sink& sink) : file_(file), sink_(sink) {}

  absl::Status Read();
  std::string_view rest() const { return in_.rest(); }

 private:
  size_t Offset() const { return file_.size() - in_.rest().size(); }
  // Returns false if the byte is no opcode, and so the type of a key.
  bool ReadOpcode(uint8_t byte);
  absl::Status ReadKey(rdb::Type type);
  absl::Status StoreCollection(WallMs deadline);
  absl::Status VerifyChecksum();
  absl::Status Failure() const;

  const std::string_view file_;
  const int version_ = RdbVersionOf(file_);
  const rdb::Dialect dialect_ = rdb::DialectOf(version_);
  Sink& sink_;
  WorkMeter unlimited_;
  rdb::Scratch scratch_{unlimited_};
  rdb::Input in_{file_, scratch_};

  uint64_t database_ = 0;
  // What opcodes have said of the next key.
  WallMs deadline_ = 0;
  bool has_metadata_ = false;
  std::string_view key_;
  rdb::Value value_;
  std::string plain_hash_;
};

absl::Status RdbReader::Read() {
  in_.Bytes(kRdbHeaderBytes);
  while (in_.ok()) {
    key_ = {};
    scratch_.Clear();
    const uint8_t byte = in_.Byte();
    if (rdb::Opcode{byte} == rdb::Opcode::kEnd) return VerifyChecksum();
    if (ReadOpcode(byte)) continue;
    if (absl::Status stored = ReadKey(rdb::Type{byte}); !stored.ok()) return stored;
  }
  return Failure();
}

bool RdbReader::ReadOpcode(uint8_t byte) {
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
      sink_.tally().LeaveOut(code.substr(0, code.find('\n')),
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

absl::Status RdbReader::ReadKey(rdb::Type type) {
  key_ = in_.String();
  rdb::ReadValue(type, dialect_, in_, value_);
  if (!in_.ok()) return Failure();
  const WallMs deadline = std::exchange(deadline_, 0);
  if (std::exchange(has_metadata_, false)) value_.obstacle = "a key with a module's metadata";
  if (key_.size() > kKeyBytesMax) value_.obstacle = "a key of over 64 KiB";

  if (database_ != 0) {
    ++sink_.tally().in_other_databases;
  } else if (!value_.obstacle.empty()) {
    sink_.tally().LeaveOut(key_, value_.obstacle);
  } else if (!value_.kind) {
    return sink_.Add({.key = {key_}, .value = value_.string, .expires_at = deadline});
  } else if (!value_.elements
                  .empty()) {  // Old versions could save empty keys, and Redis drops them.
    return StoreCollection(deadline);
  }
  return absl::OkStatus();
}

absl::Status RdbReader::StoreCollection(WallMs deadline) {
  if (EncodeAsPlainHash(value_, plain_hash_)) {
    return sink_.Add(
        {.key = {key_}, .value = plain_hash_, .type = ValueType::kHash, .expires_at = deadline});
  }
  // A hash of this size may stay one record, whose fields then keep their order, as in Redis.
  constexpr size_t kUnsortedMax = 256;
  absl::Status status;
  const auto store = [&](const Record& part) {
    if (status.ok()) status = sink_.Add(part);
  };
  collection::PartWriter writer({key_}, *value_.kind, Version{}, deadline, store);
  collection::ElementSorter sorter(*value_.kind);
  for (const collection::Element& element : value_.elements) {
    value_.elements.size() <= kUnsortedMax ? writer.Add(element) : sorter.Add(element);
  }
  sorter.MoveTo(writer);
  writer.Finish();
  return status;
}

absl::Status RdbReader::VerifyChecksum() {
  constexpr int kFirstVersionWithOne = 5;
  const std::string_view covered = file_.substr(0, Offset());
  // It is 0 after `rdbchecksum no`.
  const uint64_t stated = version_ < kFirstVersionWithOne ? 0 : in_.LittleEndian(8);
  in_.Require(stated == 0 || stated == rdb::Checksum(covered),
              "the checksum is wrong, so something before it is damaged");
  return in_.ok() ? absl::OkStatus() : Failure();
}

absl::Status RdbReader::Failure() const {
  const std::string key = absl::Utf8SafeCHexEscape(std::string(key_.substr(0, 200)));
  return absl::DataLossError(fmt::format("byte {}{}: {} (RDB version {})", Offset(),
                                         key.empty() ? "" : ", in the key '" + key + "'",
                                         in_.error(), version_));
}

}  // namespace

bool IsRdb(std::string_view bytes) { return RdbVersionOf(bytes) != 0; }

absl::Status ReadRdb(std::string_view& in, Sink& sink) {
  const int version = RdbVersionOf(in);
  if (version == 0) return absl::DataLossError("byte 0: it does not begin as an RDB file does");
  if (in.starts_with("VALKEY") != (rdb::DialectOf(version) == rdb::Dialect::kValkey)) {
    return absl::DataLossError(fmt::format("byte 0: RDB version {} is unknown", version));
  }
  RdbReader reader(in, sink);
  absl::Status status = reader.Read();
  if (status.ok()) in = reader.rest();
  return status;
}

}  // namespace gimbal::transfer
