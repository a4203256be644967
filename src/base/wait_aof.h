#pragma once

// What WAITAOF is made of, at a server and in the client library alike.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/time.h"

namespace gimbal {

// Gimbal counts disks alike, so any one may stand for the local one.
struct DisksWanted {
  // The most that a write is sure to reach.
  static constexpr size_t kAll = 3;

  size_t local = 0;
  size_t replicas = 0;

  // Those numbers, for the reply, when so many disks have the writes.
  DisksWanted Given(size_t disks) const {
    const size_t own = disks > (local > 0 ? 0 : std::min(replicas, kAll - 1)) ? 1 : 0;
    return {own, disks - own};
  }
  bool IsMetBy(size_t disks) const {
    const DisksWanted given = Given(disks);
    return given.local >= local && given.replicas >= replicas;
  }
};

struct WaitAofArguments {
  // With the command's name.
  static WaitAofArguments Of(std::span<const std::string_view> words);

  DisksWanted wanted;
  // A century stands for none.
  Duration timeout{};
  // As Redis has it. If it is set, the rest is not.
  std::string_view error;
};

// In the version of a SLOTSYNC: the caller has a write in doubt, so the entries that are pending
// must commit first. Until they have, the reply's version is this bit and the last of them. A
// server of 0.2.0 takes it for any other version that it does not know.
inline constexpr uint64_t kAfterPendingEntries = uint64_t{1} << 62;

// A client that has closed its connection must not be waited for for ever. But it may have closed
// only its sending half, so it gets this long in all.
inline constexpr Duration kDiskWaitAfterHangUp = 1s;

inline constexpr std::string_view kWaitAofNeedsADisk =
    "ERR WAITAOF cannot be used when numlocal is set but the server has no --data-dir.";
inline constexpr std::string_view kRecoveryCameBetween =
    "a recovery came after some of the writes, and may have lost them";

}  // namespace gimbal
