#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace gimbal::client {

// How quickly one remote answers reads, and when to find out again. It does no I/O.
//
// A remote that is avoided gets no reads, so pings measure it instead, and no caller ever waits to
// learn that it is still slow. It takes several quick answers in a row to undo a long delay.
class Speed {
 public:
  // What a read sent now should expect: the recent round trips, or the present silence if longer.
  Duration Expected(Instant now) const { return std::max(round_trip_, Silence(now)); }
  Duration Silence(Instant now) const { return now - std::min(waiting_since_, now); }
  // The part of a round trip that the link's length does not explain.
  Duration Queueing(Duration round_trip) const { return round_trip - std::min(least_, round_trip); }
  Duration LatestQueueing() const { return Queueing(latest_); }
  bool AnsweredSince(Instant when) const { return answered_at_ >= when; }
  // It is silent for so long, or has queued its latest answer for so long, if that came `since`.
  bool IsLate(Duration by, Instant since, Instant now) const {
    return Silence(now) >= by || (AnsweredSince(since) && LatestQueueing() >= by);
  }
  // It has lately answered as late as an overloaded server does for the clients that it puts off.
  bool PutsOff(Instant now) const { return now < put_off_at_ + kPutOffMemory; }
  size_t reads_in_flight() const { return reads_in_flight_; }

  void NoteReadSent(Instant now) {
    ++reads_in_flight_;
    waiting_since_ = std::min(waiting_since_, now);
  }
  void NoteReadEnded() { --reads_in_flight_; }
  // When the oldest read or ping was sent that is neither answered nor overtaken; or
  // Instant::max().
  void NoteWaitingSince(Instant sent) { waiting_since_ = sent; }

  void NoteLinkIsWithin(Duration round_trip) { least_ = std::min(least_, round_trip); }
  void NoteRoundTrip(Duration round_trip, Instant now) {
    const Duration step = std::min(round_trip, kRoundTripMax) - round_trip_;
    round_trip_ += step / (step > 0ns ? kSamplesToRise : kSamplesToFall);
    latest_ = round_trip;
    NoteLinkIsWithin(round_trip);
    measured_at_ = answered_at_ = now;
    if (Queueing(round_trip) > kPutOffAfter) put_off_at_ = now;
  }

  void NoteBroken(Instant now) {
    round_trip_ = kRoundTripMax;
    measured_at_ = now;
    waiting_since_ = Instant::max();
    probing_ = false;
  }

  // Whether to ping it now, given that a healthy remote answers within `usual`. A silence may only
  // mean that one read is held, which a ping shows at once. A slow remote is pinged every
  // `interval`, since thousands of clients do the same.
  bool IsInDoubt(Instant now, Duration usual, Duration interval) const {
    if (probing_) return false;
    return Silence(now) > usual || (round_trip_ > usual / 2 && now - measured_at_ > interval);
  }
  Duration Age(Instant now) const { return now - measured_at_; }
  void Forgive(Instant now) {
    round_trip_ /= 1 + Age(now) / kForgivenByHalfIn;
    measured_at_ = now;
  }
  bool probing() const { return probing_; }
  void NoteProbeSent(Instant now) {
    probing_ = true;
    waiting_since_ = std::min(waiting_since_, now);
  }
  void NoteProbeAnswered() { probing_ = false; }

 private:
  // One late answer is usually chance, and an answer from a remote that was slow is rare.
  static constexpr int kSamplesToRise = 4;
  static constexpr int kSamplesToFall = 2;
  static constexpr Duration kForgivenByHalfIn = 100ms;
  // So that a long pause is forgiven as soon as a short one.
  static constexpr Duration kRoundTripMax = 200ms;
  static constexpr Duration kPutOffAfter = 100ms;
  static constexpr Duration kPutOffMemory = 3s;

  Duration round_trip_{};
  Duration latest_{};
  Duration least_ = Duration::max();
  Instant measured_at_;
  Instant answered_at_;
  Instant put_off_at_ = Instant::min();
  Instant waiting_since_ = Instant::max();
  size_t reads_in_flight_ = 0;
  bool probing_ = false;
};

}  // namespace gimbal::client
