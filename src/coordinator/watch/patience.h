#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/event_log.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// All that a silence gets if two crashes could explain it. The rest of the 2 s is for a coordinator
// that has crashed too, for promises to run out, and for clients to find the new owner.
inline constexpr Duration kGraceInDoubt = 400ms;
// For more silence at once than two crashes could explain.
inline constexpr Duration kLongGrace = 1s;
// A repair would send copies over the very network that is short of room.
inline constexpr Duration kGraceInCongestion = 30s;

// How much longer than usual a silence is sat out. A network that has lately lost touch with a
// running server, and found it again by itself, is expected to do so again.
// See journal/sitting-out-silences.md.
class Patience {
 public:
  Patience(const Clock& clock, EventLog& events, Duration grace_min)
      : clock_(clock), events_(events), grace_min_(grace_min) {}

  // The network held up a running server's messages for this long, and no longer does.
  void NoteSilence(ServerId server, Duration silence);
  // Brings the answers below up to date.
  void Review(const ClusterMap& map);

  // For a server. `at_least` is what the look of this very silence has earned it.
  Duration Grace(Duration at_least = {}) const;
  Duration LinkGrace() const;
  // So many servers are up that one link or another stalls far more often than one is cut.
  bool AreMany() const { return many_; }
  // Server after server is coming back from a long silence, so the rest are likely to.
  bool IsCongested() const { return congested_; }

 private:
  void ReviewCongestion();

  const Clock& clock_;
  EventLog& events_;
  const Duration grace_min_;
  std::optional<Instant> doubts_until_;
  // In this spell.
  Duration longest_{};
  // When each of the recent long silences ended.
  std::map<ServerId, Instant> back_at_;
  bool congested_ = false;
  bool many_ = false;
};

}  // namespace gimbal::coordination
