#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <utility>
#include <vector>

#include "client/resp_writer.h"
#include "command/collection/parts.h"
#include "io/file/disk_folder.h"
#include "record/page_key.h"
#include "tools/transfer/backup_file.h"
#include "tools/transfer/cluster/record_sink.h"
#include "tools/transfer/cluster/slot_walk.h"
#include "tools/transfer/transfer.h"

namespace gimbal::transfer {
namespace {

namespace fs = std::filesystem;

absl::Status FileFailure(const fs::path& file) {
  return absl::UnavailableError(file.string() + ": " + std::generic_category().message(errno));
}

// `save` gets each run of records.
absl::Status DumpCollections(const BatchSenderOptions& cluster,
                             const std::vector<std::string>& keys,
                             absl::FunctionRef<absl::Status(std::string_view)> save) {
  constexpr size_t kStepCost = 32 * 1024;
  const auto step = [&](std::string_view key, std::string_view cursor) {
    BatchSender::Job job{.cost = kStepCost};
    AppendCommand({"KEYDUMP", key, cursor}, job.command);
    return job;
  };
  BatchSender sender(cluster, [&](Slot slot, const RespValue& reply) {
    if (reply.elements.size() != 3) return absl::InternalError("an unexpected reply to KEYDUMP");
    const std::string_view cursor = reply.elements[0].text;
    if (cursor != "0") sender.AddNext(slot, step(reply.elements[2].text, cursor));
    return save(reply.elements[1].text);
  });
  for (const std::string& key : keys) sender.Add(SlotOfKey(key), step(key, "0"));
  return sender.Deliver();
}

absl::StatusOr<Tally> DumpAll(const Options& options, const fs::path& file) {
  const Descriptor to_sync(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ofstream out(file, std::ios::binary);
  if (!out) return FileFailure(file);
  BackupFileWriter writer(out);
  std::vector<std::string> large_keys;
  const auto save = [&](std::string_view run, Tally& tally) {
    std::string saved;
    while (const std::optional<Record> record = TakeRecord(run)) {
      if (IdInHead(*record)) {
        large_keys.emplace_back(record->key.bytes);
        continue;
      }
      AppendRecord(*record, saved);
      tally.records += collection::IsLastPartOrWhole(*record) ? 1 : 0;
      tally.bytes += record->key.bytes.size() + record->value.size();
    }
    if (!saved.empty()) writer.Add(saved);
    return out ? absl::OkStatus() : FileFailure(file);
  };
  BatchSenderOptions cluster = options.cluster;
  absl::StatusOr<Tally> tally = WalkEverySlot(
      options, "SLOTDUMP", 1,
      [&](std::span<const RespValue> dumped, Tally& so_far) {
        return save(dumped[0].text, so_far);
      },
      &cluster.seeds);
  if (!tally.ok()) return tally;
  const absl::Status dumped =
      DumpCollections(cluster, std::exchange(large_keys, {}), [&](std::string_view run) {
        options.on_progress(1, *tally);
        return save(run, *tally);
      });
  if (!dumped.ok()) return dumped;
  writer.Finish();
  if (!out.flush() || fsync(to_sync.get()) != 0) return FileFailure(file);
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
  const fs::path partial = file.string() + ".partial";
  absl::StatusOr<Tally> tally = DumpAll(options, partial);
  if (tally.ok() && rename(partial.c_str(), file.c_str()) != 0) tally = FileFailure(file);
  if (!tally.ok()) {
    unlink(partial.c_str());
    return tally;
  }
  const absl::Status synced = SyncDirectory(fs::absolute(file).parent_path());
  return synced.ok() ? tally : synced;
}

absl::StatusOr<Tally> Restore(const Options& options, const fs::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return FileFailure(file);
  if (!in.seekg(0)) {
    return absl::FailedPreconditionError(file.string() + " is read twice, so it cannot be a pipe");
  }
  double total = 0;
  const absl::Status sound = ReadBackupFile(in, [&](std::string_view run) {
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
  absl::Status status = ReadBackupFile(in, [&](std::string_view run) {
    done += static_cast<double>(run.size());
    while (const std::optional<Record> record = TakeRecord(run)) {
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
