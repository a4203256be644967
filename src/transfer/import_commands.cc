#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <fstream>

#include "client/resp_writer.h"
#include "command/arguments.h"
#include "command/table.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

constexpr std::array kRepeatable = {"set", "mset", "setex",  "psetex",   "hset",    "hmset",
                                    "del", "hdel", "expire", "expireat", "pexpire", "pexpireat"};
// At least what ONCE adds to a request.
constexpr size_t kNameWords = 4;
constexpr size_t kNameBytes = 128;

absl::Status Queue(Args args, Courier& courier) {
  if (args.size() == 2 && IsWord(args[0], "select") && args[1] == "0") return absl::OkStatus();
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || command->access != Access::kWrite || command->on_slot == nullptr ||
      !command->Accepts(args.size())) {
    return absl::AbortedError(
        fmt::format("'{}' with those arguments is no write that Gimbal has", Excerpt(args[0])));
  }
  Courier::Job job{.repeatable = std::ranges::count(kRepeatable, command->name) > 0};
  AppendCommandHeader(args.size(), job.command);
  for (const std::string_view argument : args) AppendArgument(argument, job.command);
  // One that has no room for a name is sent only once.
  if (args.size() + kNameWords > kArgsMax || job.command.size() + kNameBytes > kRequestBytesMax) {
    job.repeatable = false;
  }
  job.wants_name = job.repeatable;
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
  if (!in) return absl::NotFoundError(file.string() + " cannot be read");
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
    tally.bytes += in.gcount();
    if (in.eof() && !input.ends_with('\n')) input += '\n';

    absl::Status status = QueueAll(parser, input, courier, tally);
    if (status.ok() && !in && (in.bad() || !input.empty())) {
      status = absl::AbortedError("it is cut short");
    }
    if (!status.ok()) {
      return absl::AbortedError(fmt::format("{}, command {}: {}", file.string(), tally.records + 1,
                                            std::string(status.message())));
    }
    if (absl::Status delivered = courier.Deliver(); !delivered.ok()) return delivered;
    options.on_progress(static_cast<double>(tally.bytes) / std::max(size, 1.0), tally);
  }
  return tally;
}

}  // namespace gimbal::transfer
