#include "transfer/file/import_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>

#include "transfer/commands/command_file.h"
#include "transfer/commands/command_sender.h"
#include "transfer/file/input.h"
#include "transfer/file/rows.h"
#include "transfer/file/store_records.h"
#include "transfer/redis/rdb_file.h"

namespace gimbal::transfer {
namespace {

absl::StatusOr<ImportFormat> FormatOf(const std::filesystem::path& file, std::string_view bytes) {
  const std::string whole_name = absl::AsciiStrToLower(file.filename().string());
  const std::string name(absl::StripSuffix(whole_name, ".gz"));
  const auto ends_in = [&](std::initializer_list<std::string_view> endings) {
    return std::ranges::any_of(endings, [&](auto ending) { return name.ends_with(ending); });
  };
  if (IsRdb(bytes) || ends_in({".rdb"})) return ImportFormat::kRdb;
  if (ends_in({".csv", ".tsv"})) return ImportFormat::kCsv;
  if (ends_in({".jsonl", ".ndjson", ".json"})) return ImportFormat::kJsonLines;
  if (ends_in({".bz2", ".xz", ".zst", ".zip"})) {
    return absl::AbortedError(
        "only gzip is unpacked; unpack it into `--file -`, and give --format");
  }
  if (ends_in({".xls", ".xlsx", ".ods"})) return absl::AbortedError("save the sheet as CSV first");
  if (bytes.starts_with("GMBK")) return absl::AbortedError("a backup is for `gimbal restore`");
  return ImportFormat::kCommands;
}

absl::Status CheckOptionsFit(ImportFormat format, const RowLayout& rows, Keep keep) {
  if (format != ImportFormat::kCsv && (!rows.columns.empty() || rows.delimiter)) {
    return absl::InvalidArgumentError("--columns and --delimiter are for CSV; see --format");
  }
  if (format > ImportFormat::kJsonLines && rows != RowLayout{}) {
    return absl::InvalidArgumentError(
        "--key, --key-prefix and --value are for CSV and JSON Lines; see --format");
  }
  if (format == ImportFormat::kCommands && keep != Keep::kNone) {
    return absl::InvalidArgumentError("a file of commands excludes --keep-existing");
  }
  return absl::OkStatus();
}

OpenedReader OpenReader(ImportFormat format, std::string_view bytes, const RowLayout& rows) {
  // As a failed export leaves it.
  if (bytes.empty()) return absl::AbortedError("it is empty");
  if (format == ImportFormat::kRdb) return OpenRdb(bytes);
  if (bytes.starts_with("\xFF\xFE") || bytes.starts_with("\xFE\xFF")) {
    return absl::AbortedError("it is UTF-16; save it as UTF-8");
  }
  if (format == ImportFormat::kCommands) return OpenCommands(bytes);
  return format == ImportFormat::kCsv ? OpenCsv(bytes, rows) : OpenJsonLines(bytes, rows);
}

}  // namespace

absl::StatusOr<Tally> ImportFile(const Options& options, const FileOrder& order) {
  const auto refusal = [&](const absl::Status& cause) {
    return absl::AbortedError(fmt::format(
        "{}: {}. Nothing was imported", order.file == "-" ? "standard input" : order.file.string(),
        std::string(cause.message())));
  };
  Input input;
  if (absl::Status opened = input.Open(order.file); !opened.ok()) return refusal(opened);
  const auto format = order.format ? *order.format : FormatOf(order.file, input.bytes());
  if (!format.ok()) return refusal(format.status());
  if (absl::Status fit = CheckOptionsFit(*format, order.rows, options.keep); !fit.ok()) return fit;
  const OpenedReader reader = OpenReader(*format, input.bytes(), order.rows);
  if (!reader.ok()) return refusal(reader.status());

  Progress progress(options);
  Windows windows(**reader, input.bytes().size(), options.cluster.threads, progress);
  if (absl::Status checked = windows.Check(); !checked.ok()) return refusal(checked);
  if (*format == ImportFormat::kCommands) return SendCommands(options.cluster, windows, progress);
  absl::StatusOr<Tally> stored = StoreRecords(options, windows, progress);
  if (stored.ok() || progress.tally().bytes == 0) return stored;
  return absl::Status(stored.status().code(), fmt::format("{}. The file is partly imported",
                                                          std::string(stored.status().message())));
}

}  // namespace gimbal::transfer
