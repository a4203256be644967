#include <sstream>

#include "base/check.h"
#include "disk/checked_frame.h"
#include "store/record/record.h"
#include "transfer/backup_file.h"

// The bytes as a file and, since a fuzzer cannot guess checksums, as the payload of a sound frame.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  for (const std::string& file : {bytes, FrameHead(FileKind::kBackup, bytes) + bytes}) {
    std::istringstream in(file);
    std::string buffer;
    for (transfer::BackupPosition at; !at.is_end;) {
      const absl::StatusOr<std::string_view> records = ReadBackupFrame(in, at, buffer);
      if (!records.ok()) break;
      CHECK(IsValidRun(*records));
    }
  }
  return 0;
}
