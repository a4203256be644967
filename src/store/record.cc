#include "store/record.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstring>

namespace gimbal {
namespace {

// A header is 64 bits of version and flags, then 40 bits of sizes; an expiry time may follow.
constexpr size_t kHeaderBytes = 13;
constexpr size_t kSizesBytes = 5;
constexpr int kTypeShift = 53;
constexpr int kSpaceShift = 55;
constexpr int kExpiresShift = 56;
constexpr int kKeySizeBits = 17;

}  // namespace

uint64_t HashOf(const Key& key) {
  return XXH3_64bits(key.bytes.data(), key.bytes.size()) + static_cast<uint64_t>(key.space);
}

size_t EncodedSize(const Record& record) {
  return kHeaderBytes + (record.expires_at != 0 ? sizeof(WallMs) : 0) + record.key.bytes.size() +
         record.value.size();
}

void AppendRecord(const Record& record, std::string& out) {
  const uint64_t head = static_cast<uint64_t>(record.version) |
                        static_cast<uint64_t>(record.type) << kTypeShift |
                        static_cast<uint64_t>(record.key.space) << kSpaceShift |
                        static_cast<uint64_t>(record.expires_at != 0) << kExpiresShift;
  const uint64_t sizes = record.key.bytes.size() | record.value.size() << kKeySizeBits;
  out.append(reinterpret_cast<const char*>(&head), sizeof head);
  out.append(reinterpret_cast<const char*>(&sizes), kSizesBytes);
  if (record.expires_at != 0) {
    out.append(reinterpret_cast<const char*>(&record.expires_at), sizeof(WallMs));
  }
  out.append(record.key.bytes).append(record.value);
}

std::optional<Record> TakeRecord(std::string_view& run) {
  if (run.size() < kHeaderBytes) return std::nullopt;
  uint64_t head = 0;
  uint64_t sizes = 0;
  std::memcpy(&head, run.data(), sizeof head);
  std::memcpy(&sizes, run.data() + sizeof head, kSizesBytes);
  const size_t key_size = sizes & ((1U << kKeySizeBits) - 1);
  const size_t value_size = sizes >> kKeySizeBits;
  const size_t key_at = kHeaderBytes + ((head >> kExpiresShift & 1) != 0 ? sizeof(WallMs) : 0);
  const auto type = static_cast<ValueType>(head >> kTypeShift & 3);
  if (head >> kExpiresShift > 1 || type > ValueType::kHash || key_size > kKeyBytesMax ||
      value_size > kValueBytesMax || run.size() < key_at + key_size + value_size) {
    return std::nullopt;
  }
  Record record{
      .key = {run.substr(key_at, key_size), static_cast<KeySpace>(head >> kSpaceShift & 1)},
      .value = run.substr(key_at + key_size, value_size),
      .version = Version{head & ((uint64_t{1} << kTypeShift) - 1)},
      .type = type};
  std::memcpy(&record.expires_at, run.data() + kHeaderBytes, key_at - kHeaderBytes);
  run.remove_prefix(key_at + key_size + value_size);
  return record;
}

bool IsValidRun(std::string_view run) {
  while (TakeRecord(run)) {
  }
  return run.empty();
}

}  // namespace gimbal
