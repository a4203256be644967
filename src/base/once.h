#pragma once

// What servers, clients and tools agree on about named writes, which are those with ONCE.
//
// A dated name, `seq@born`, is safe at any delay, since a slot refuses names that are as old as an
// outcome which it has forgotten. For those, the times here decide only how often that happens.
// A bare name is safe only while its outcome is kept.

#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace gimbal::once {

// How long after its first attempt a caller may repeat a write, and get the outcome.
inline constexpr Duration kRepeatWindow = 60s;
// How long the library tries a write that it has named, and one with a bare name of its caller's.
inline constexpr Duration kTimeoutMax = 50s;
inline constexpr Duration kTimeoutOfARepeatMax = 8s;
// A server runs no attempt of the library's later than this after its timeout. It leaves room for
// what the client does not know of the server's monotonic clock.
inline constexpr Duration kLatenessMax = 2s;
// A tool's attempt expires this long after it was sent, and later by the time that it takes on a
// link of 1 Mbit/s. A server answers within 2 s.
inline constexpr Duration kAttemptLifetime = 5s;
inline constexpr Duration kTimePerByte = 8us;
// How long a tool tries one write, besides that time on the link. It allows for two lost attempts.
inline constexpr Duration kTimeoutOfATool = 3 * kAttemptLifetime;
// How far a client's estimate of the cluster's wall time may be from any shard's.
inline constexpr Duration kTimeErrorMax = 2s;

// An outcome is kept until it is this old by the monotonic clock of its slot's owner...
inline constexpr Duration kAgeMin = 72s;
// ...and has expired, this long after it was born or, if that is later, stored. Stored outcomes
// and floors depend on this value.
inline constexpr Duration kLifetime = 75s;
// By then its floor has been logged, it has been erased, and its memory has been reclaimed.
inline constexpr Duration kTakesRoomFor = 120s;
// A name from further in the future is refused, since its outcome would stay for too long.
inline constexpr Duration kBornAheadMax = 60s;

// The library dates a caller's bare name this long before its own timeout ends. That is before any
// first attempt of which it may be a repeat.
inline constexpr Duration kBareNameAge = kRepeatWindow + kTimeoutOfARepeatMax + kTimeErrorMax;

// A bare name that the library delivers in time finds its outcome, though clock rates differ by 2%.
static_assert((kRepeatWindow + kTimeoutOfARepeatMax + kLatenessMax) * 51 / 50 <= kAgeMin);
static_assert(kAgeMin <= kLifetime && kLifetime < kTakesRoomFor);
// While clocks are right, no attempt that the library delivers in time is refused as too old.
static_assert(kBareNameAge + kTimeErrorMax + kLatenessMax < kLifetime);
static_assert(kTimeoutMax + kTimeErrorMax + kLatenessMax < kLifetime);
static_assert(kTimeoutMax + kTimeErrorMax + kAttemptLifetime < kLifetime);
static_assert(kTimeoutOfATool <= kTimeoutMax);
static_assert(kTimeErrorMax < kBornAheadMax);

// The library numbers its own writes from here. Its client ids are random and are shown to nobody,
// so no other request can have such a name, and the outcome needs no record of what made it.
inline constexpr uint64_t kPrivateSequencesFrom = 18'400'000'000'000'000'000U;
inline constexpr uint64_t kPrivateSequenceCount = 10'000'000'000'000'000;
constexpr bool IsPrivate(uint64_t sequence) {
  return sequence - kPrivateSequencesFrom < kPrivateSequenceCount;
}

inline constexpr char kBornMark = '@';

// A private, dated sequence number after this mark is on a *track*: its client has finished with
// every lower number that it has sent to the slot, and gave none of them a later date. So the slot
// keeps one outcome for the whole track, and runs no lower number again. An older server takes the
// mark for a syntax error, and runs nothing.
inline constexpr char kTrackMark = '>';
inline constexpr uint32_t kFirstFormatWithTracks = 8;
// The track's outcome is stored as if it had this number, which no client reaches.
inline constexpr uint64_t kSequenceOfATrack = kPrivateSequencesFrom + kPrivateSequenceCount - 1;
inline constexpr std::string_view kMalformedName = "ERR ONCE takes two unsigned 64-bit integers";

// The two refusals of a dated name. Each goes on with a time that the slot would take.
inline constexpr std::string_view kTooOld =
    "UNCERTAIN the slot has forgotten requests this old, so this attempt was not run; it takes @";
inline constexpr std::string_view kTooNew =
    "ERR the time in ONCE is over a minute ahead of the servers' clocks; the slot takes @";

}  // namespace gimbal::once
