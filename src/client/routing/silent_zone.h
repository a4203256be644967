#pragma once

#include <algorithm>

#include "base/marks.h"
#include "client/link/remote.h"

namespace gimbal::client {

// Finds that a whole zone has fallen silent, so that a client need not find each of its servers
// dead by making a read wait. It does no I/O. See journal/reads-outlast-a-silent-member.md.
class SilentZone {
 public:
  // Leaves an auction the time for another attempt.
  static constexpr Duration kSilence = 3ms;

  // For a server that has left a read unanswered `since` then. The zone is silent if several of its
  // servers are, and none has answered meanwhile. An overload looks the same, but then many
  // servers elsewhere are late too.
  void Suspect(Remote& server, Instant since, Instant now) {
    int silent = 0;
    int elsewhere_late = 0;
    int elsewhere_timely = 0;
    for (Remote* other : server.all().current()) {
      const Speed& speed = other->speed();
      if (other->FailsWith(server)) {
        if (speed.AnsweredSince(since) || speed.PutsOff(now)) return;
        silent += speed.Silence(now) >= kSilence;
      } else if (speed.IsLate(kSilence / 2, since, now)) {
        ++elsewhere_late;
      } else {
        elsewhere_timely += speed.AnsweredSince(since);
      }
    }
    if (silent < kSeveral || elsewhere_late > elsewhere_timely) return;
    Mark("client.left_a_silent_zone");
    member_ = &server;
    found_at_ = now;
  }

  // One answer from the zone ends it.
  bool Has(Remote& server, Instant now) {
    if (member_ == nullptr || !server.FailsWith(*member_)) return false;
    if (now > found_at_ + kMemory || server.speed().AnsweredSince(found_at_)) member_ = nullptr;
    return member_ != nullptr;
  }

 private:
  static constexpr int kSeveral = 3;
  // By then the map has dropped a zone that is gone. One that is not may have live servers, which
  // get no reads meanwhile, and so could never show it.
  static constexpr Duration kMemory = 1s;

  const Remote* member_ = nullptr;
  Instant found_at_;
};

}  // namespace gimbal::client
