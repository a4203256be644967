#pragma once

// What a shard counts about its requests, for INFO, the metrics and the dashboard.
// See journal/counting-requests.md.

#include <array>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace gimbal {

struct Command;

// Error replies, by their first word.
class ErrorCounts {
 public:
  // The last is for any other word, such as one that a script has made up.
  static constexpr auto kKinds = std::to_array<std::string_view>(
      {"MOVED", "TRYAGAIN", "UNCERTAIN", "CLUSTERDOWN", "OOM", "CONFLICT", "ERR", "WRONGTYPE",
       "CROSSSLOT", "EXECABORT", "NOSCRIPT", "NOAUTH", "NOPERM", "WRONGPASS", "LARGE", "OTHER"});

  // Takes any encoded reply, and counts it if it is an error.
  void Note(std::string_view reply) {
    if (reply.starts_with('-')) [[unlikely]] {
      NoteError(reply.substr(1));
    }
  }

  // In the order of kKinds.
  const std::array<uint64_t, kKinds.size()>& counts() const { return counts_; }
  uint64_t Total() const;
  uint64_t Redirects() const { return counts_.front(); }

 private:
  void NoteError(std::string_view text);

  std::array<uint64_t, kKinds.size()> counts_{};
};

// Counts each command's calls, and times a sample of them.
class CommandCounts {
 public:
  struct Entry {
    const Command* command = nullptr;
    uint64_t calls = 0;
    // The sum of the samples, each multiplied by the number of calls that it stands for.
    Duration time{};
    // The number of calls that the next sample stands for, and how many are left before it.
    uint16_t weight = 1;
    uint16_t countdown = 0;

    bool IsSampleDue() const { return countdown == 0; }
    void NoteCall() {
      ++calls;
      if (countdown > 0) --countdown;
    }
    // Call this before NoteCall(), for a run that was timed because a sample was due.
    void NoteSample(Duration took);
  };

  Entry& Of(const Command& command) {
    // Rows of the command table are over 64 bytes apart, so they rarely collide.
    for (size_t at = reinterpret_cast<uintptr_t>(&command) / 64;; ++at) {
      Entry& entry = entries_[at % kEntries];
      if (entry.command == nullptr) entry.command = &command;
      if (entry.command == &command) return entry;
    }
  }

  // Those that have been called, in the order of their names.
  std::vector<Entry> Called() const;

  // It must be more than there are commands.
  static constexpr size_t kEntries = 512;

 private:
  std::array<Entry, kEntries> entries_{};
};

// Totals since the shard started.
struct RequestStats {
  std::vector<CommandCounts::Entry> commands;
  ErrorCounts errors;
  // The lookups of commands that only read, by whether the key was there.
  uint64_t hits = 0;
  uint64_t misses = 0;
  // Keys that this shard, as their owner, has deleted because their time was up.
  uint64_t expired_keys = 0;
  // On clients' connections.
  uint64_t bytes_received = 0;
  uint64_t bytes_sent = 0;
};

}  // namespace gimbal
