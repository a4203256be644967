#include "transfer/file/import_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "transfer/cluster/record_sink.h"
#include "transfer/file/command_files.h"
#include "transfer/file/input.h"
#include "transfer/file/rows.h"
#include "transfer/redis/rdb_file.h"

namespace gimbal::transfer {
namespace {

absl::StatusOr<ImportFormat> FormatByName(const std::filesystem::path& file) {
  const std::string name = absl::AsciiStrToLower(file.filename().string());
  const auto ends_in = [&](std::initializer_list<std::string_view> endings) {
    return std::ranges::any_of(endings, [&](auto ending) { return name.ends_with(ending); });
  };
  std::error_code error;
  if (std::filesystem::is_directory(file, error)) return ImportFormat::kAppendOnly;
  if (ends_in({".csv", ".tsv"})) return ImportFormat::kCsv;
  if (ends_in({".jsonl", ".ndjson", ".json"})) return ImportFormat::kJsonLines;
  // By itself, it has only the changes to keys that some other file holds.
  if (ends_in({".incr.aof"})) return ImportFormat::kCommands;
  if (ends_in({".aof", ".manifest"})) return ImportFormat::kAppendOnly;
  if (ends_in({".rdb"})) return ImportFormat::kRdb;
  if (ends_in({".gz", ".bz2", ".xz", ".zst", ".zip"})) {
    return absl::AbortedError("it is compressed; unpack it into `--file -`, and give --format");
  }
  if (ends_in({".xls", ".xlsx", ".ods"})) return absl::AbortedError("save the sheet as CSV first");
  if (ends_in({".gimbal"})) return absl::AbortedError("a backup is for `gimbal restore`");
  return ImportFormat::kCommands;
}

absl::Status ReadWholeFile(const FileOrder& order, ImportFormat format, const OnRead& on_read,
                           RecordSink& sink) {
  if (format == ImportFormat::kAppendOnly && HasManifest(order.file)) {
    return ReadAppendOnlyFolder(order.file, on_read, sink);
  }
  Input input;
  if (absl::Status opened = input.Open(order.file); !opened.ok()) return opened;
  std::string_view bytes = input.bytes();
  // As a failed export leaves it.
  if (WithoutByteOrderMark(bytes).find_first_not_of(" \t\r\n") == bytes.npos) {
    return absl::AbortedError("it is empty");
  }
  if (format == ImportFormat::kCsv) return ReadCsv(bytes, order.rows, on_read, sink);
  if (format == ImportFormat::kJsonLines) return ReadJsonLines(bytes, order.rows, on_read, sink);
  if (format == ImportFormat::kRdb) {
    if (absl::Status read = ReadRdb(bytes, sink); !read.ok() || bytes.empty()) return read;
    return absl::AbortedError(
        "it goes on after its end; for an append-only file give --format aof");
  }
  return format == ImportFormat::kAppendOnly || IsRdb(bytes)
             ? ReadAppendOnlyFile(bytes, on_read, sink)
             : ReadCommands(bytes, on_read, sink);
}

}  // namespace

absl::StatusOr<Tally> ImportFile(const Options& options, const FileOrder& order) {
  const std::string name = order.file == "-" ? "standard input" : order.file.string();
  const auto format = order.format ? *order.format : FormatByName(order.file);
  if (!format.ok()) return At(name, format.status());
  if (*format != ImportFormat::kCsv && (!order.rows.columns.empty() || order.rows.delimiter)) {
    return absl::InvalidArgumentError("--columns and --delimiter are for CSV; see --format");
  }
  if (*format > ImportFormat::kJsonLines && order.rows != RowLayout{}) {
    return absl::InvalidArgumentError(
        "--key, --key-prefix and --value are for CSV and JSON Lines; see --format");
  }
  if (*format == ImportFormat::kCommands && options.keep != Keep::kNone) {
    return absl::InvalidArgumentError("a file of commands excludes --keep-existing");
  }

  // Reading and storing each count as half of the work.
  RecordSink sink(options, RecordSink::Sends::kOnlyWhenFlushed);
  const OnRead on_read = [&](double done) { options.on_progress(done / 2, sink.tally()); };
  if (const absl::Status read = ReadWholeFile(order, *format, on_read, sink); !read.ok()) {
    if (absl::IsPermissionDenied(read) && *format == ImportFormat::kCommands) return read;
    const std::string why(read.message());
    return absl::AbortedError(fmt::format("{}{}. Nothing was imported",
                                          why.starts_with(name + ":") ? "" : name + ": ", why));
  }
  const absl::Status stored =
      sink.Flush([&](double done) { options.on_progress((1 + done) / 2, sink.tally()); });
  if (stored.ok()) return sink.tally();
  if (absl::IsPermissionDenied(stored)) return stored;
  return absl::Status(stored.code(), fmt::format("{}: {}. It may be partly imported", name,
                                                 std::string(stored.message())));
}

}  // namespace gimbal::transfer
