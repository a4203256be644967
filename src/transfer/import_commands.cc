#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <deque>
#include <fstream>
#include <map>
#include <utility>
#include <vector>

#include "client/resp_writer.h"
#include "command/arguments.h"
#include "command/request_check.h"
#include "command/table.h"
#include "transfer/backup_file.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/forecast.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// At least what ONCE adds to a request.
constexpr size_t kNameWords = 4;
constexpr size_t kNameBytes = 128;
// Later writes may need the memory that a removal frees.
constexpr uint64_t kHeldForCommandsMax = 1024;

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

struct Step {
  std::string key;
  bool has_one_key = false;
  bool only_removes = false;
  std::optional<PlainWrite> plain;
  Courier::Job job;
};

// It asks for the types of the keys whose first write depends on that.
absl::StatusOr<Forecast> ForecastFor(std::span<const Step> steps, const CourierOptions& cluster) {
  std::map<Slot, std::deque<std::string>> asked;
  absl::flat_hash_set<std::string_view> seen;
  for (const Step& step : steps) {
    if (!step.plain || (step.plain->needs.empty() && step.plain->leaves.empty())) continue;
    if (seen.insert(step.key).second && !step.plain->needs.empty()) {
      asked[SlotOfKey(step.key)].push_back(step.key);
    }
  }
  Forecast forecast;
  if (asked.empty()) return forecast;
  Courier courier(cluster, [&](Slot slot, const RespValue& type) {
    forecast.NoteType(asked[slot].front(), type.text);
    asked[slot].pop_front();
    return absl::OkStatus();
  });
  for (const auto& [slot, keys] : asked) {
    for (const std::string& key : keys) {
      Courier::Job job{.writes = false};
      AppendCommand({"TYPE", key}, job.command);
      courier.Add(slot, std::move(job));
    }
  }
  if (const absl::Status status = courier.Deliver(); !status.ok()) {
    return absl::Status(status.code(),
                        fmt::format("{}. Only the first {} commands have run",
                                    std::string(status.message()), steps.front().job.number - 1));
  }
  return forecast;
}

// Runs the commands of different slots side by side, but none after one that is not sure to
// succeed until that has. It says which have run if one fails.
class StepRunner {
 public:
  explicit StepRunner(const CourierOptions& cluster)
      : courier_(cluster, [this](Slot slot, const RespValue&) {
          done_.push_back(queued_[slot].front());
          queued_[slot].pop_front();
          return absl::OkStatus();
        }) {}

  absl::Status Run(std::span<Step> steps, Forecast& forecast) {
    done_.clear();
    return WithWhatHasRun(Send(steps, forecast));
  }

  absl::Status Finish() const { return courier_.CheckNoneWasUndone(); }

 private:
  // As the DEL before an HSET of the same key is, and the EXPIRE after it.
  static bool IsPartOfAWrite(std::span<const Step> steps, size_t i) {
    const auto writes_it = [&](const Step& other) {
      return !other.only_removes && other.key == steps[i].key;
    };
    return steps[i].has_one_key && ((i > 0 && writes_it(steps[i - 1])) ||
                                    (i + 1 < steps.size() && writes_it(steps[i + 1])));
  }

  // What a command removes may be the only copy of what an earlier one fails to write. So it is
  // held back, while the writes of other slots go on, and many removals share one wait.
  absl::Status Send(std::span<Step> steps, Forecast& forecast) {
    bool has_queued_a_write = false;
    for (size_t i = 0; i < steps.size(); ++i) {
      Step& step = steps[i];
      const Slot slot = SlotOfKey(step.key);
      const bool is_overdue =
          !held_.empty() && step.job.number > held_.front().second.number + kHeldForCommandsMax;
      if (is_overdue || (held_slots_[slot] && !step.only_removes)) {
        if (absl::Status released = Release(); !released.ok()) return released;
        has_queued_a_write = false;
      }
      queued_[slot].push_back(step.job.number);
      has_queued_a_write |= !step.only_removes;
      if (held_slots_[slot] ||
          (has_queued_a_write && step.only_removes && !IsPartOfAWrite(steps, i))) {
        held_slots_.set(slot);
        held_.emplace_back(slot, std::move(step.job));
      } else {
        courier_.Add(slot, std::move(step.job));
      }
      if (!forecast.Succeeds(step.key, step.plain)) {
        if (absl::Status delivered = DeliverAll(); !delivered.ok()) return delivered;
        has_queued_a_write = false;
      }
    }
    return DeliverAll();
  }

  absl::Status DeliverAll() {
    const absl::Status released = Release();
    return released.ok() ? courier_.Deliver() : released;
  }

  // Delivers what is queued, and queues what was held.
  absl::Status Release() {
    const absl::Status delivered = courier_.Deliver();
    for (auto& [slot, job] : std::exchange(held_, {})) courier_.Add(slot, std::move(job));
    held_slots_.reset();
    // Those that come before a failed command still run.
    return courier_.failed_job() ? courier_.Deliver() : delivered;
  }

  absl::Status WithWhatHasRun(absl::Status status) {
    constexpr size_t kShownMax = 20;
    const std::optional<uint64_t> failed = courier_.failed_job();
    if (!failed) return status;
    uint64_t first_undone = *failed;
    for (const auto& [slot, numbers] : queued_) {
      if (!numbers.empty()) first_undone = std::min(first_undone, numbers.front());
    }
    std::erase_if(done_, [&](uint64_t number) { return number < first_undone; });
    std::ranges::sort(done_);
    const std::span shown(done_.data(), std::min(done_.size(), kShownMax));
    const std::string later =
        fmt::format(", and so have {} later ones, of other slots: {}{}", done_.size(),
                    fmt::join(shown, ", "), done_.size() > kShownMax ? ", ..." : "");
    return absl::AbortedError(fmt::format("command {}, {}. All before command {} have run{}",
                                          *failed, std::string(status.message()), first_undone,
                                          done_.empty() ? "" : later));
  }

  Courier courier_;
  std::vector<std::pair<Slot, Courier::Job>> held_;
  std::bitset<kSlotCount> held_slots_;
  // The numbers of the commands that have no reply yet, and of those that got one in this run.
  std::map<Slot, std::deque<uint64_t>> queued_;
  std::vector<uint64_t> done_;
};

bool HasOwnName(const Command& command, Args args) {
  const auto is_once = [](std::string_view word) { return IsWord(word, "once"); };
  const bool takes_a_name = command.name == "setv" || command.name == "delv";
  return is_once(args[0]) || (takes_a_name && std::ranges::any_of(args.subspan(2), is_once));
}

// As a server finds it, which for ONCE depends on what that carries. One that a server would refuse
// is sent all the same, so that it fails in its turn.
std::string_view FirstKeyOf(const Command& command, Args args) {
  std::string refusal;
  Reply reply(refusal, Protocol::kResp2);
  Duration work{};
  const Route route = CheckRequest(args, {}, reply, work);
  return args[route.slot ? route.key_at : command.keys.first];
}

absl::Status Queue(Args args, uint64_t number, std::vector<Step>& steps) {
  if (args.size() == 2 && IsWord(args[0], "select") && args[1] == "0") return absl::OkStatus();
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || command->access != Access::kWrite || command->on_slot == nullptr ||
      !command->Accepts(args.size()) || std::cmp_greater_equal(command->keys.first, args.size())) {
    return absl::AbortedError(
        fmt::format("'{}' with those arguments is no write that Gimbal has", Excerpt(args[0])));
  }
  Courier::Job job{.repeats = client::Repeats::kNever, .number = number};
  AppendCommandHeader(args.size(), job.command);
  for (const std::string_view argument : args) AppendArgument(argument, job.command);
  // One that has its own name, or no room for one, is sent only once.
  if (!HasOwnName(*command, args) && args.size() + kNameWords <= kArgsMax &&
      job.command.size() + kNameBytes <= kRequestBytesMax) {
    job.repeats = client::Repeats::kByName;
  }
  const bool has_one_key = args.size() == 2 || command->keys.first == command->keys.last;
  steps.push_back({std::string(FirstKeyOf(*command, args)), has_one_key, command->may_only_remove,
                   AsPlainWrite(*command, args), std::move(job)});
  return absl::OkStatus();
}

// Takes the whole commands off `input`, and counts them.
absl::Status QueueAll(RequestParser& parser, std::string& input, std::vector<Step>& steps,
                      Tally& tally) {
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
    if (absl::Status queued = Queue(parser.args(), tally.records + 1, steps); !queued.ok())
      return queued;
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

  StepRunner runner(options.cluster);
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

    const uint64_t run = tally.records;
    std::vector<Step> steps;
    absl::Status status = QueueAll(parser, input, steps, tally);
    if (status.ok() && !in && !IsBlank(input)) status = absl::AbortedError(std::string(kCutShort));
    if (!status.ok()) {
      return absl::AbortedError(
          fmt::format("{}, command {}: {}. Only the first {} commands have run", file.string(),
                      tally.records + 1, std::string(status.message()), run));
    }
    absl::StatusOr<Forecast> forecast = ForecastFor(steps, options.cluster);
    status = forecast.ok() ? runner.Run(steps, *forecast) : forecast.status();
    if (!status.ok()) return status;
    options.on_progress(static_cast<double>(tally.bytes) / std::max(size, 1.0), tally);
  }
  // As a failed export leaves it.
  if (tally.bytes == 0) return absl::AbortedError(file.string() + " is empty");
  if (absl::Status kept = runner.Finish(); !kept.ok()) return kept;
  return tally;
}

}  // namespace gimbal::transfer
