#include "store/record.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "store/record_layout.h"

namespace gimbal {

uint64_t HashOf(const Key& key) {
  return XXH3_64bits(key.bytes.data(), key.bytes.size()) + static_cast<uint64_t>(key.space);
}

size_t EncodedSize(const Record& record) { return EncodedRecord::SizeOf(record); }

void AppendRecord(const Record& record, std::string& out) {
  const size_t at = out.size();
  out.resize(at + EncodedSize(record));
  EncodedRecord::Write(record, out.data() + at);
}

std::optional<Record> TakeRecord(std::string_view& run) {
  if (run.size() < EncodedRecord::kHeaderBytes) return std::nullopt;
  const EncodedRecord record(run.data());
  if (!record.IsWellFormed() || run.size() < record.Size()) return std::nullopt;
  run.remove_prefix(record.Size());
  return record.Decode();
}

bool IsValidRun(std::string_view run) {
  while (TakeRecord(run)) {
  }
  return run.empty();
}

}  // namespace gimbal
