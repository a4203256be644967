#include <sstream>

#include "base/check.h"
#include "persistence/checked_frame.h"
#include "record/record.h"
#include "tools/transfer/backup_file.h"

// The bytes as a file and, since a fuzzer cannot guess checksums, as the payload of a sound frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  for (const std::string& file : {bytes, FrameHead(FileKind::kBackupFile, bytes) + bytes}) {
    std::istringstream in(file);
    transfer::ReadBackupFile(in, [](std::string_view records) {
      CHECK(IsValidRun(records));
      return absl::OkStatus();
    }).IgnoreError();
  }
  return 0;
}
