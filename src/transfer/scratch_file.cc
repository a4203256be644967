#include "transfer/scratch_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdlib>
#include <system_error>

namespace gimbal::transfer {

// /tmp is often in memory.
std::string ScratchFolder() {
  const char* chosen = std::getenv("TMPDIR");
  return chosen != nullptr && *chosen != 0 ? chosen : "/var/tmp";
}

namespace {

absl::Status ScratchFailure() {
  const std::string why = std::generic_category().message(errno);
  return absl::UnavailableError(
      fmt::format("a temporary file in {}: {}; set TMPDIR to a folder with room for the data",
                  ScratchFolder(), why));
}

}  // namespace

absl::Status ScratchFile::Append(std::string_view bytes) {
  if (!file_.valid()) {
    std::string name = ScratchFolder() + "/gimbal-XXXXXX";
    file_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
    if (!file_.valid()) return ScratchFailure();
    unlink(name.c_str());
  }
  while (!bytes.empty()) {
    const ssize_t written = write(file_.get(), bytes.data(), bytes.size());
    if (written <= 0) return ScratchFailure();
    bytes.remove_prefix(written);
    size_ += written;
  }
  return absl::OkStatus();
}

absl::Status ScratchFile::Read(uint64_t offset, size_t bytes, std::string& out) const {
  out.resize(bytes);
  for (size_t done = 0; done < bytes;) {
    const ssize_t got =
        pread(file_.get(), out.data() + done, bytes - done, static_cast<off_t>(offset + done));
    if (got <= 0) return ScratchFailure();
    done += got;
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
