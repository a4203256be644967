#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "client/resp_writer.h"
#include "command/arguments.h"
#include "command/table.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

constexpr std::array kRepeatable = {"set", "mset", "setex",  "psetex",   "hset",    "hmset",
                                    "del", "hdel", "expire", "expireat", "pexpire", "pexpireat"};
// At least what ONCE adds to a request.
constexpr size_t kNameWords = 4;
constexpr size_t kNameBytes = 128;

// What some editors put at the start of a file.
constexpr std::string_view kUtf8Mark = "\xEF\xBB\xBF";
constexpr std::string_view kCutShort =
    "the file ends inside a command, so it may be cut short; if it is whole, end it with a newline";

bool IsBlank(std::string_view text) { return text.find_first_not_of(" \t\r") == text.npos; }

// So that such a file changes nothing, and can be imported whole later. A pipe cannot be checked
// before it has been read.
absl::Status CheckEnds(std::istream& in, const std::filesystem::path& file) {
  if (!std::filesystem::is_regular_file(file)) return absl::OkStatus();
  const auto read = [&](size_t offset, size_t bytes) {
    std::string text(bytes, '\0');
    in.seekg(static_cast<std::streamoff>(offset)).read(text.data(), std::ssize(text));
    return text;
  };
  const auto size = static_cast<size_t>(in.seekg(0, std::ios::end).tellg());
  const size_t tail_bytes = std::min(size, kInlineBytesMax);
  const std::string head = read(0, std::min<size_t>(size, 7));
  const std::string tail = read(size - tail_bytes, tail_bytes);
  if (!in.seekg(0)) return FileFailure(file);
  const auto refusal = [&](std::string_view why) {
    return absl::AbortedError(fmt::format("{}: {}. Nothing was imported", file.string(), why));
  };
  if (head.starts_with("\xFF\xFE") || head.starts_with("\xFE\xFF")) {
    return refusal("it is UTF-16; save it as UTF-8");
  }
  if (head == "REDIS00" || head.starts_with("VALKEY")) {
    return refusal("it is an RDB file; start the server that wrote it on it, and import from that");
  }
  if (tail.ends_with('\r') && tail.find('\n') == tail.npos) {
    return refusal("its lines end in CR alone; end them in LF or CRLF");
  }
  return IsBlank(tail.substr(tail.rfind('\n') + 1)) ? absl::OkStatus() : refusal(kCutShort);
}

absl::Status Queue(Args args, Courier& courier) {
  if (args.size() == 2 && IsWord(args[0], "select") && args[1] == "0") return absl::OkStatus();
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || command->access != Access::kWrite || command->on_slot == nullptr ||
      !command->Accepts(args.size()) || std::cmp_greater_equal(command->keys.first, args.size())) {
    return absl::AbortedError(
        fmt::format("'{}' with those arguments is no write that Gimbal has", Excerpt(args[0])));
  }
  Courier::Job job{.repeats = client::Repeats::kNever};
  AppendCommandHeader(args.size(), job.command);
  for (const std::string_view argument : args) AppendArgument(argument, job.command);
  // One that has no room for a name is sent only once.
  if (std::ranges::count(kRepeatable, command->name) > 0 && args.size() + kNameWords <= kArgsMax &&
      job.command.size() + kNameBytes <= kRequestBytesMax) {
    job.repeats = client::Repeats::kByName;
  }
  courier.Add(SlotOfKey(args[command->keys.first]), std::move(job));
  return absl::OkStatus();
}

// Takes the whole commands off `input`, and counts them.
absl::Status QueueAll(RequestParser& parser, std::string& input, Courier& courier, Tally& tally) {
  for (std::string_view rest = input;;) {
    const RequestParser::Status parsed = parser.Parse(rest);
    if (parsed == RequestParser::Status::kError) {
      return absl::AbortedError(std::string(parser.error()));
    }
    if (parsed == RequestParser::Status::kNeedMore) {
      input.erase(0, input.size() - rest.size());
      return absl::OkStatus();
    }
    if (parser.args().empty()) continue;
    if (absl::Status queued = Queue(parser.args(), courier); !queued.ok()) return queued;
    ++tally.records;
  }
}

}  // namespace

absl::StatusOr<Tally> ImportCommands(const Options& options, const std::filesystem::path& file) {
  std::ifstream in(file, std::ios::binary);
  if (!in) return FileFailure(file);
  if (absl::Status whole = CheckEnds(in, file); !whole.ok()) return whole;
  std::error_code unknown_for_a_pipe;
  const auto size = static_cast<double>(std::filesystem::file_size(file, unknown_for_a_pipe));

  Courier courier(options.cluster, [](Slot, const RespValue&) { return absl::OkStatus(); });
  RequestParser parser;
  Tally tally;
  std::string input;
  while (in) {
    const size_t kept = input.size();
    input.resize(kept + kReadAheadBytes);
    in.read(input.data() + kept, kReadAheadBytes);
    input.resize(kept + in.gcount());
    if (in.bad()) return FileFailure(file);
    tally.bytes += in.gcount();
    if (kept == 0 && tally.records == 0 && input.starts_with(kUtf8Mark)) {
      input.erase(0, kUtf8Mark.size());
    }

    absl::Status status = QueueAll(parser, input, courier, tally);
    if (status.ok() && !in && !IsBlank(input)) status = absl::AbortedError(std::string(kCutShort));
    if (!status.ok()) {
      return absl::AbortedError(fmt::format("{}, command {}: {}", file.string(), tally.records + 1,
                                            std::string(status.message())));
    }
    if (absl::Status delivered = courier.Deliver(); !delivered.ok()) return delivered;
    options.on_progress(static_cast<double>(tally.bytes) / std::max(size, 1.0), tally);
  }
  // As a failed export leaves it.
  if (tally.bytes == 0) return absl::AbortedError(file.string() + " is empty");
  return tally;
}

}  // namespace gimbal::transfer
