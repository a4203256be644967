#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/marks.h"
#include "sim/world/scheduler.h"

namespace gimbal::sim {

using MarkCounts = std::map<std::string, uint64_t, std::less<>>;

enum class Verbosity : uint8_t { kSilent, kEvents, kMessages, kHeartbeats };

// What a run did: a fingerprint of every byte sent and when, the marks reached, and a commentary.
// It hears the thread's marks for as long as it lives.
class Trace : public MarkListener {
 public:
  Trace(const Scheduler& scheduler, Verbosity verbosity);
  ~Trace() override;

  uint64_t fingerprint() const { return fingerprint_; }
  const MarkCounts& marks() const { return marks_; }
  bool Shows(Verbosity level) const { return verbosity_ >= level; }

  void Record(std::string_view bytes);
  void OnMark(std::string_view name) override;

  template <typename... Args>
  void Note(fmt::format_string<Args...> format, Args&&... args) const {
    if (Shows(Verbosity::kEvents)) Print(fmt::format(format, std::forward<Args>(args)...));
  }

  // Names whoever is running, for the marks that follow.
  void SetActor(std::string_view name) { actor_ = name; }

 private:
  void Print(std::string_view line) const;

  const Scheduler& scheduler_;
  const Verbosity verbosity_;
  MarkListener* const outer_listener_ = mark_listener;
  uint64_t fingerprint_ = 0;
  MarkCounts marks_;
  std::string_view actor_;
};

}  // namespace gimbal::sim
