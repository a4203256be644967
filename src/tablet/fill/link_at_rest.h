#pragma once

#include <deque>
#include <vector>

#include "base/time.h"

namespace gimbal {

// What probes spend on the links while no bulk data flows through this server: what a fill's own
// probes are judged against. See journal/noise-is-not-a-queue.md.
//
// A burst of writes may have filled a link for some of that time, which is not rest. So the probes
// are taken in spells of a few, and spells with a standing queue are left out.
class LinkAtRest {
 public:
  void Add(Duration trip);
  bool IsKnown() const;

  // These two need IsKnown().
  // Few probes take longer than this in a calm spell.
  Duration CalmTail();
  // On a noisy network, many take longer than the calm tail.
  double ShareBeyond(Duration limit);

 private:
  void Summarize();

  // Oldest first.
  std::deque<Duration> trips_;
  // Those that count, in order of length. Empty while out of date.
  std::vector<Duration> sorted_;
  Duration calm_tail_{};
};

}  // namespace gimbal
