// Any bytes as what another generator recorded.

#include <sstream>

#include "base/check.h"
#include "bench/report/recording.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using gimbal::bench::Recording;
  std::istringstream input(std::string(data, data + size));
  const auto recording = Recording::Decode(input);
  if (!recording.ok()) return 0;
  std::istringstream again(recording->Encode());
  CHECK(Recording::Decode(again).ok());
  return 0;
}
