#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "base/time.h"

namespace gimbal {

struct Command;

// What one thread's requests have come to, for INFO and the metrics.
class RequestCounts {
 public:
  struct OfCommand {
    uint64_t calls = 0;
    // The meter's estimate. Reading a clock for each request would slow them all.
    Duration work{};
    uint64_t failed = 0;
    // Sent elsewhere, or told to try again. These are not among the calls.
    uint64_t rejected = 0;
  };
  // By name.
  using ByCommand = std::map<std::string_view, OfCommand>;
  // By an error's first word.
  using Errors = std::map<std::string, uint64_t, std::less<>>;

  void NoteWork(const Command* command, Duration work) { Of(command).work += work; }
  // `command` is null if the request was refused as it was read.
  void NoteReply(const Command* command, std::string_view reply) {
    if (reply.starts_with('-')) [[unlikely]] {
      return NoteError(command, reply);
    }
    ++Of(command).calls;
  }

  // For so many replies that are not errors.
  void NoteCalls(const Command* command, uint64_t calls) { Of(command).calls += calls; }

  ByCommand Commands() const;
  const Errors& errors() const { return errors_; }

 private:
  OfCommand& Of(const Command* command) {
    if (command != last_command_ || last_ == nullptr) {
      last_command_ = command;
      last_ = &commands_[command];
    }
    return *last_;
  }
  void NoteError(const Command* command, std::string_view reply);

  absl::flat_hash_map<const Command*, OfCommand> commands_;
  const Command* last_command_ = nullptr;
  OfCommand* last_ = nullptr;
  Errors errors_;
};

}  // namespace gimbal
