#include "sim/world/trace.h"

#include <xxhash.h>

#include <cstdio>

namespace gimbal::sim {

Trace::Trace(const Scheduler& scheduler, Verbosity verbosity)
    : scheduler_(scheduler), verbosity_(verbosity) {
  mark_listener = this;
}

Trace::~Trace() { mark_listener = outer_listener_; }

void Trace::Record(std::string_view bytes) {
  const uint64_t now = scheduler_.now().time_since_epoch().count();
  fingerprint_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), fingerprint_ + now);
}

void Trace::OnMark(std::string_view name) {
  auto found = marks_.find(name);
  if (found == marks_.end()) found = marks_.emplace(name, 0).first;
  if (++found->second == 1 || Shows(Verbosity::kMessages)) Note("{} marks {}", actor_, name);
}

void Trace::Print(std::string_view line) const {
  fmt::print("{:10.6f} {}\n", Seconds(scheduler_.now().time_since_epoch()), line);
  // A failed CHECK may be next.
  std::fflush(stdout);
}

}  // namespace gimbal::sim
