#include "transfer/file/command_files.h"
#include "transfer/file/local_keys.h"
#include "transfer/file/rehearsal.h"

namespace gimbal::transfer {
namespace {

// The first check forgets its keys after this much, so that they stay in the processor's cache.
constexpr size_t kRehearsedBytesMax = size_t{1} << 20;

// Most large files have nothing but plain SETs, which cannot fail and cost half as much as records.
// Among other commands they stay commands, since a batch is of one kind.
constexpr uint64_t kLeadingSetsMin = 1000;

class PipeReader final : public CommandReader {
 public:
  explicit PipeReader(RecordSink& sink) : CommandReader(sink.tally()), sink_(sink) {}

  absl::Status Finish(const CourierOptions& cluster) {
    return has_only_sets_ ? absl::OkStatus() : Rehearse(cluster, sink_, all_ran_alone_);
  }

 private:
  absl::Status OnWrite(const Command& command, Args args, uint64_t line) override {
    has_only_sets_ &= args.size() == 3 && command.name == "set";
    if (has_only_sets_ && sink_.tally().records >= kLeadingSetsMin) {
      if (keys_.bytes_written() > 0) keys_.Clear();
      return sink_.Add({.key = {args[1]}, .value = args[2]});
    }
    const std::string_view error = Check(command, args);
    if (!error.empty()) return absl::AbortedError(std::string(error));
    const absl::Status added = sink_.AddWrite(command, args, line);
    if (!absl::IsUnimplemented(added)) return added;
    return absl::AbortedError(std::string(added.message()) +
                              "; if the file makes all its keys itself, give --format aof");
  }

  absl::Status OnFlush() override {
    return absl::AbortedError(
        "an import does not empty the cluster. Run `gimbal flush`, or give --format aof to drop "
        "only what the file wrote before");
  }

  absl::Status OnTransaction(absl::FunctionRef<absl::Status()> run) override {
    has_only_sets_ = false;
    return sink_.AddTogether(run);
  }

  // Only a command's handler knows all its syntax. Returns the error, unless keys that the cluster
  // has already could be expected to prevent it.
  std::string_view Check(const Command& command, Args args) {
    const bool is_plain = !command.reads_whole_slot && command.carries == Carries::kNothing;
    const std::string_view error = is_plain ? keys_.Run(command, args) : "";
    const bool needs_keys = error == "ERR no such key" || error == "ERR index out of range" ||
                            error.starts_with("CONFLICT");
    if (!is_plain || needs_keys || keys_.bytes_written() > kRehearsedBytesMax) keys_.Clear();
    all_ran_alone_ &= !needs_keys;
    return needs_keys ? "" : error;
  }

  RecordSink& sink_;
  LocalKeys keys_{LocalKeys::Expiry::kByTheClock};
  bool all_ran_alone_ = true;
  bool has_only_sets_ = true;
};

}  // namespace

absl::Status ReadCommands(std::string_view text, const OnRead& on_read, RecordSink& sink) {
  PipeReader reader(sink);
  const absl::Status read = reader.Read(text, WithoutByteOrderMark(text), on_read);
  return read.ok() ? reader.Finish(sink.cluster()) : read;
}

}  // namespace gimbal::transfer
