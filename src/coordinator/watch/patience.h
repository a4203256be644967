#pragma once

#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/event_log.h"

namespace gimbal::coordination {

// The most that still leaves time to recover from a crash within 2 s.
inline constexpr Duration kGraceInDoubt = 1s;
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
  void Review();

  // `in_doubt` if this very silence looks like the network's.
  Duration Grace(bool in_doubt = false) const;
  // Leaves more of the 2 s for what follows, such as promises that must run out.
  Duration ShortGrace(bool in_doubt) const;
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
};

}  // namespace gimbal::coordination
