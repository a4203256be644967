#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>

#include "client/resp_writer.h"
#include "io/disk_folder.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

namespace fs = std::filesystem;

// What a dump is expected to bring back.
constexpr size_t kDumpCost = 32 * 1024;
// A slot's cursor is a 32-bit hash, so it tells how far the slot has come.
constexpr double kCursorEnd = 4294967296.0;

absl::Status FileFailure(const fs::path& file) {
  return absl::UnavailableError(file.string() + ": " + std::generic_category().message(errno));
}

Courier::Job DumpFrom(Slot slot, int64_t cursor) {
  Courier::Job job{.cost = kDumpCost};
  AppendCommand({"SLOTDUMP", ShortKeyOf(slot), std::to_string(cursor)}, job.command);
  return job;
}

absl::StatusOr<Tally> DumpAll(const Options& options, const fs::path& file) {
  const Descriptor to_sync(open(file.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ofstream out(file, std::ios::binary);
  if (!out) return FileFailure(file);
  BackupWriter writer(out);
  Tally tally;
  std::vector<double> slot_done(kSlotCount);
  double done = 0;
  Courier courier(options.cluster, [&](Slot slot, const RespValue& reply) {
    if (reply.elements.size() != 2) return absl::InternalError("an unexpected reply to SLOTDUMP");
    const int64_t cursor = reply.elements[0].integer;
    std::string_view run = reply.elements[1].text;
    if (!run.empty()) writer.Add(run);
    while (const std::optional<Record> record = TakeRecord(run)) {
      ++tally.records;
      tally.bytes += record->key.bytes.size() + record->value.size();
    }
    if (cursor != 0) courier.Add(slot, DumpFrom(slot, cursor));
    const double now_done = cursor == 0 ? 1 : static_cast<double>(cursor) / kCursorEnd;
    done += now_done - std::exchange(slot_done[slot], now_done);
    options.on_progress(done / kSlotCount, tally);
    return out ? absl::OkStatus() : FileFailure(file);
  });
  for (const Slot slot : kAllSlots.Each()) courier.Add(slot, DumpFrom(slot, 0));
  if (absl::Status dumped = courier.Deliver(); !dumped.ok()) return dumped;
  writer.Finish();
  if (!out.flush() || fsync(to_sync.get()) != 0) return FileFailure(file);
  return tally;
}

}  // namespace

absl::StatusOr<Tally> Backup(const Options& options, const fs::path& file) {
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
