#include "store/record/record.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "store/record/record_layout.h"

namespace gimbal {

uint64_t DigestOf(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

size_t EncodedSize(const Record& record) { return EncodedRecord::SizeOf(record); }

void AppendRecord(const Record& record, std::string& out) {
  const size_t at = out.size();
  out.resize(at + EncodedSize(record) - record.value.size());
  EncodedRecord::WriteUpToValue(record, out.data() + at);
  out += record.value;
}

std::optional<Record> TakeRecord(std::string_view& run) {
  if (!EncodedRecord::Starts(run)) return std::nullopt;
  const EncodedRecord record(run.data());
  run.remove_prefix(record.Size());
  return record.Decode();
}

bool IsValidRun(std::string_view run) {
  while (EncodedRecord::Starts(run)) run.remove_prefix(EncodedRecord(run.data()).Size());
  return run.empty();
}

}  // namespace gimbal
