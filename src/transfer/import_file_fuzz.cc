#include "base/check.h"
#include "command/collection/parts.h"
#include "command/rdb/output.h"
#include "transfer/commands/command_file.h"
#include "transfer/file/rows.h"
#include "transfer/redis/rdb_file.h"

namespace gimbal::transfer {
namespace {

void CheckIsLoadable(std::string_view run) {
  WorkMeter meter;
  while (const std::optional<Record> record = TakeRecord(run)) {
    CHECK(record->type != ValueType::kHash || collection::IsLoadableHash(*record, meter));
    CHECK(record->type != ValueType::kCollection || collection::IsLoadable(*record, meter));
  }
  CHECK(run.empty());
}

// In small pieces a file is as good or as bad as in one, and has as many items.
void CheckPieces(const OpenedReader& opened, size_t size, bool has_records) {
  if (!opened.ok()) return;
  const FileReader& reader = **opened;
  PieceBuilder whole;
  const bool is_good =
      reader.Start().offset == size || reader.Read(reader.Start(), size, whole).ok();
  if (has_records) CheckIsLoadable(whole.text());
  PieceBuilder pieces;
  for (FileReader::Place at = reader.Start(), next; at.offset < size; at = next) {
    next = reader.Skip(at, 16);
    CHECK(next.offset > at.offset && (has_records || at.context == pieces.steps().size()));
    if (!reader.Read(at, next.offset, pieces).ok()) {
      CHECK(!is_good);
      return;
    }
  }
  CHECK(is_good && pieces.text() == whole.text());
}

// Whatever can be read can be written, and then reads as the same.
void CheckRoundTrip(std::string_view bytes, rdb::Dialect dialect) {
  WorkMeter meter;
  rdb::Scratch scratch(meter);
  rdb::Input in(bytes, scratch);
  rdb::Value value;
  ReadValue(rdb::Type{in.Byte()}, dialect, in, value);
  if (!in.ok() || !value.obstacle.empty()) return;
  const std::string payload = PayloadOf(value, dialect);
  CHECK(ReadPayload(payload, scratch, value).empty());
  CHECK(PayloadOf(value, dialect) == payload);
}

}  // namespace
}  // namespace gimbal::transfer

// The bytes as each kind of file, and as one value of an RDB file.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal::transfer;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  CheckRoundTrip(bytes, gimbal::rdb::Dialect::kRedis);
  CheckRoundTrip(bytes, gimbal::rdb::Dialect::kValkey);
  CheckPieces(OpenRdb(bytes), size, /*has_records=*/true);
  CheckPieces(OpenCsv(bytes, {}), size, /*has_records=*/true);
  CheckPieces(OpenJsonLines(bytes, {}), size, /*has_records=*/true);
  CheckPieces(OpenCommands(bytes), size, /*has_records=*/false);
  return 0;
}
