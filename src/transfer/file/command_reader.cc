#include <fmt/format.h>

#include <algorithm>

#include "transfer/file/command_files.h"
#include "transfer/writes.h"

namespace gimbal::transfer {
namespace {

absl::Status WhyNoCommand(RequestParser::Status parsed, const RequestParser& parser,
                          std::string_view rest) {
  if (const std::string_view line = rest.substr(0, rest.find('\n')); !CheckIsUtf8(line).ok()) {
    return CheckIsUtf8(line);
  }
  if (rest.ends_with('\r') && rest.find('\n') == rest.npos && !rest.starts_with('*')) {
    return absl::AbortedError("its lines end in CR alone; end them in LF or CRLF");
  }
  if (parsed == RequestParser::Status::kError)
    return absl::AbortedError(std::string(parser.error()));
  return absl::AbortedError(
      "the file ends inside a command, so it may be cut short; if it is whole, end it with a "
      "newline");
}

bool ChangesNothing(Args args) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || !command->Accepts(args.size())) return false;
  return command->name == "ping" || command->name == "echo" ||
         (command->access == Access::kRead && command->carries == Carries::kNothing);
}

}  // namespace

absl::Status CommandReader::At(Place place, const absl::Status& failure) {
  if (failure.ok()) return failure;
  return transfer::At(fmt::format("line {} (command {})", place.line, place.command), failure);
}

absl::Status CommandReader::Read(std::string_view file, std::string_view rest,
                                 const OnRead& on_read) {
  database_ = 0;
  RequestParser parser;
  Place place;
  for (const char* counted = file.data(); rest.find_first_not_of(" \t\r") != rest.npos;) {
    place.line += std::count(std::exchange(counted, rest.data()), rest.data(), '\n');
    // Redis notes the time so in its append-only files.
    if (rest.starts_with('#')) {
      TakeLine(rest);
      continue;
    }
    const RequestParser::Status parsed = parser.Parse(rest);
    if (parsed != RequestParser::Status::kRequest) {
      return At(place, WhyNoCommand(parsed, parser, rest));
    }
    if (parser.args().empty()) continue;
    if (absl::Status taken = Take(parser.args(), place); !taken.ok()) return taken;
    NoteRead(++place.command, rest, file, on_read);
  }
  if (!multi_) return absl::OkStatus();
  return At(*multi_, absl::AbortedError("this MULTI has no EXEC, so the file may be cut short"));
}

absl::Status CommandReader::Take(Args args, Place place) {
  const auto is = [&](std::string_view name) { return args.size() == 1 && IsWord(args[0], name); };
  if (is("multi")) {
    if (multi_) return At(place, absl::AbortedError("MULTI calls can not be nested"));
    multi_ = place;
    queued_.clear();
  } else if (is("exec") || is("discard")) {
    if (!multi_) return At(place, absl::AbortedError("there is no MULTI before it"));
    multi_.reset();
    if (is("exec")) return OnTransaction([this] { return RunQueued(); });
  } else if (multi_) {
    queued_.push_back({place, {args.begin(), args.end()}});
  } else {
    return At(place, Run(args, place.line));
  }
  return absl::OkStatus();
}

absl::Status CommandReader::RunQueued() {
  std::vector<std::string_view> args;
  for (const auto& [place, words] : queued_) {
    args.assign(words.begin(), words.end());
    if (absl::Status ran = Run(args, place.line); !ran.ok()) return At(place, ran);
  }
  return absl::OkStatus();
}

absl::Status CommandReader::Run(Args args, uint64_t line) {
  const absl::StatusOr<const Command*> write = IdentifyWrite(args);
  if (write.ok() && database_ == 0) return OnWrite(**write, args, line);
  if (IsWord(args[0], "select") && args.size() == 2 && ParseInteger<uint64_t>(args[1])) {
    database_ = *ParseInteger<uint64_t>(args[1]);
  } else if (IsWord(args[0], "flushall")) {
    elsewhere_.clear();
    tally_.in_other_databases = 0;
    return OnFlush();
  } else if (IsWord(args[0], "flushdb")) {
    if (database_ == 0) return OnFlush();
  } else if (write.ok()) {
    const std::string_view key = args[(*write)->keys.first];
    tally_.in_other_databases += elsewhere_.insert(DigestOf(key) + database_).second ? 1 : 0;
  } else if (line == 1 && args[0].find_first_of(",;{") != std::string_view::npos) {
    return absl::AbortedError("it is no command; for CSV or JSON Lines give --format");
  } else if (!ChangesNothing(args)) {
    return write.status();
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
