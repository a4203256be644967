#include "bench/workload/values.h"

#include <cstring>

#include "bench/workload/random.h"

namespace gimbal::bench {

void MakeValue(const ValueLabel& label, size_t size, std::string& out) {
  const uint64_t write = uint64_t{label.run} << 32 | label.generation;
  Random filler(Random::Mix(Random::Mix(label.key_id) ^ write) ^ size);
  out.resize(size + sizeof(uint64_t));
  char* const bytes = out.data();
  std::memcpy(bytes, &label, sizeof label);
  for (size_t offset = sizeof label; offset < size; offset += sizeof(uint64_t)) {
    const uint64_t word = filler.Next();
    std::memcpy(bytes + offset, &word, sizeof word);
  }
  out.resize(size);
}

std::optional<ValueLabel> ReadValue(std::string_view value) {
  if (value.size() < kValueBytesMin) return std::nullopt;
  ValueLabel label{};
  std::memcpy(&label, value.data(), sizeof label);
  thread_local std::string expected;
  MakeValue(label, value.size(), expected);
  return value == expected ? std::optional(label) : std::nullopt;
}

}  // namespace gimbal::bench
