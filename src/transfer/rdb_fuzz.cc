#include "base/check.h"
#include "command/collection/parts.h"
#include "command/rdb/output.h"
#include "transfer/redis/rdb_file.h"

namespace gimbal {
namespace {

class LoadableSink final : public transfer::Sink {
  absl::Status Add(const Record& record) override {
    WorkMeter meter;
    CHECK(record.key.bytes.size() <= kKeyBytesMax && record.value.size() <= kValueBytesMax);
    CHECK(record.type != ValueType::kCollection ||
          collection::IsLoadable(record, SlotOfKey(record.key.bytes), meter));
    return absl::OkStatus();
  }
  absl::Status AddCommand(Args /*command*/) override { std::abort(); }
};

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
}  // namespace gimbal

// The bytes as an RDB file, and as one value.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  std::string_view bytes(reinterpret_cast<const char*>(data), size);
  CheckRoundTrip(bytes, rdb::Dialect::kRedis);
  CheckRoundTrip(bytes, rdb::Dialect::kValkey);
  LoadableSink sink;
  ReadRdb(bytes, sink).IgnoreError();
  return 0;
}
