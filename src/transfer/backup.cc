#include <fcntl.h>
#include <fmt/format.h>

#include <cstdlib>
#include <ext/stdio_filebuf.h>
#include <fstream>

#include "io/file/disk_folder.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/cluster/slot_walk.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

namespace fs = std::filesystem;

absl::Status FileFailure(const fs::path& file) {
  return absl::UnavailableError(file.string() + ": " + std::generic_category().message(errno));
}

absl::StatusOr<Tally> DumpAll(const Options& options, int descriptor, const fs::path& file) {
  // It closes the descriptor.
  __gnu_cxx::stdio_filebuf<char> buffer(descriptor, std::ios::out | std::ios::binary);
  std::ostream out(&buffer);
  BackupWriter writer(out);
  const auto save = [&](std::span<const RespValue> dumped, Tally& tally) {
    std::string_view run = dumped[0].text;
    if (!run.empty()) writer.Add(run);
    while (const std::optional<Record> record = TakeRecord(run)) {
      ++tally.records;
      tally.bytes += record->key.bytes.size() + record->value.size();
    }
    return out ? absl::OkStatus() : FileFailure(file);
  };
  absl::StatusOr<Tally> tally = WalkEverySlot(options, "SLOTDUMP", 1, save);
  if (!tally.ok()) return tally;
  writer.Finish();
  if (!out.flush() || fsync(descriptor) != 0) return FileFailure(file);
  return tally;
}

}  // namespace

absl::StatusOr<Tally> Backup(const Options& options, const fs::path& file) {
  std::error_code error;
  // The rename would put a file in the place of a device or a pipe.
  if (const fs::file_status old = fs::symlink_status(file, error);
      fs::exists(old) && !fs::is_regular_file(old)) {
    return absl::FailedPreconditionError(file.string() + " exists, and is not an ordinary file");
  }
  // The file is new, has mode 0600, and is never opened again by its name. So neither another
  // backup nor another user can have a part in it.
  std::string partial = file.string() + ".partial-XXXXXX";
  const int descriptor = mkostemp(partial.data(), O_CLOEXEC);
  if (descriptor < 0) return FileFailure(file);
  absl::StatusOr<Tally> tally = DumpAll(options, descriptor, partial);
  if (tally.ok() && rename(partial.c_str(), file.c_str()) != 0) tally = FileFailure(file);
  if (!tally.ok()) {
    unlink(partial.c_str());
    return tally;
  }
  const absl::Status synced = SyncDirectory(fs::absolute(file).parent_path());
  return synced.ok() ? tally : synced;
}

absl::StatusOr<Tally> Restore(const Options& options, const fs::path& file,
                              const std::bitset<kSlotCount>& slots) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return FileFailure(file);
  if (!in.seekg(0)) {
    return absl::FailedPreconditionError(file.string() + " is read twice, so it cannot be a pipe");
  }
  double total = 0;
  const absl::Status sound = ReadBackup(in, [&](std::string_view run) {
    total += static_cast<double>(run.size());
    return absl::OkStatus();
  });
  if (!sound.ok()) {
    return absl::DataLossError(
        fmt::format("{} {}; nothing was restored", file.string(), std::string(sound.message())));
  }

  in.clear();
  in.seekg(0);
  RecordSink sink(options);
  double done = 0;
  absl::Status status = ReadBackup(in, [&](std::string_view run) {
    done += static_cast<double>(run.size());
    while (const std::optional<Record> record = TakeRecord(run)) {
      if (!slots[SlotOfKey(record->key.bytes)]) continue;
      if (absl::Status added = sink.Add(*record); !added.ok()) return added;
    }
    options.on_progress(done / std::max(total, 1.0), sink.tally());
    return absl::OkStatus();
  });
  if (status.ok()) status = sink.Flush();
  if (!status.ok()) return status;
  return sink.tally();
}

}  // namespace gimbal::transfer
