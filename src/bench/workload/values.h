#pragma once

// A value says which key and which write it belongs to, and goes on with random bytes that follow
// from that and from its size. So it cannot be compressed, and any reader can check all of it.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace gimbal::bench {

struct ValueLabel {
  uint64_t key_id;
  uint32_t run;         // Drawn by each generator process; 0 for the loader.
  uint32_t generation;  // See AnswerChecker.
};

inline constexpr size_t kValueBytesMin = sizeof(ValueLabel) + 4;

void MakeValue(const ValueLabel& label, size_t size, std::string& out);

// Nothing if the value is damaged.
std::optional<ValueLabel> ReadValue(std::string_view value);

}  // namespace gimbal::bench
