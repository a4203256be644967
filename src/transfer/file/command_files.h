#pragma once

// Files of Redis's commands. Their errors name a line.

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <filesystem>
#include <string_view>

#include "command/table.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/file/input.h"

namespace gimbal::transfer {

// As for `redis-cli --pipe`: the servers run the commands, on whatever keys they have.
absl::Status ReadCommands(std::string_view text, const OnRead& on_read, RecordSink& sink);

// These describe keys from nothing. They are run here, and the sink gets the keys that result.
absl::Status ReadAppendOnlyFile(std::string_view bytes, const OnRead& on_read, Sink& sink);
// The folder of Redis 7 and later, or the manifest in it.
absl::Status ReadAppendOnlyFolder(const std::filesystem::path& path, const OnRead& on_read,
                                  Sink& sink);
bool HasManifest(const std::filesystem::path& path);

// Does for a file what a connection does: it follows SELECT and MULTI, and passes over what changes
// nothing. A subclass gets the rest.
class CommandReader {
 public:
  explicit CommandReader(Tally& tally) : tally_(tally) {}
  virtual ~CommandReader() = default;

  // `rest` is the part of `file` that has commands.
  absl::Status Read(std::string_view file, std::string_view rest, const OnRead& on_read);

 private:
  struct Place {
    uint64_t line = 1;
    uint64_t command = 1;
  };
  struct Queued {
    Place place;
    std::vector<std::string> words;
  };

  // Each is for database 0.
  virtual absl::Status OnWrite(const Command& command, Args args, uint64_t line) = 0;
  virtual absl::Status OnFlush() = 0;
  virtual absl::Status OnTransaction(absl::FunctionRef<absl::Status()> run) { return run(); }

  static absl::Status At(Place place, const absl::Status& failure);
  absl::Status Take(Args args, Place place);
  absl::Status RunQueued();
  absl::Status Run(Args args, uint64_t line);

  Tally& tally_;
  uint64_t database_ = 0;
  // The digests of the keys that were written in other databases.
  absl::flat_hash_set<uint64_t> elsewhere_;
  std::optional<Place> multi_;
  std::vector<Queued> queued_;
};

}  // namespace gimbal::transfer
