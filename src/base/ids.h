#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "base/fields.h"

namespace gimbal {

// One incarnation of a server: drawn at random at each start, and never zero.
enum class ServerId : uint64_t {};

// One end of a conversation: a shard of a server or, with no server, the n-th coordinator.
struct NodeId {
  ServerId server{};
  uint16_t shard = 0;
  GIMBAL_FIXED_FIELDS(server, shard)

  static NodeId Coordinator(uint16_t index) { return {ServerId{}, index}; }
  bool IsCoordinator() const { return server == ServerId{}; }

  auto operator<=>(const NodeId&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const NodeId& id) {
    return H::combine(std::move(state), id.server, id.shard);
  }
};

// Numbers the memberships of a slot, from 1. Two tablets may share a number; one slot never
// sees it twice.
enum class Epoch : uint32_t {};

// A position in a slot's log, and the version of what was written there: the epoch that ordered
// it, then a sequence number from 1. Sequence 0 stands for the start of the epoch, where the
// entries that it inherited commit. See journal/versions-carry-the-epoch.md.
enum class Version : uint64_t {};

inline constexpr int kSequenceBits = 33;
inline constexpr uint64_t kSequenceMax = (uint64_t{1} << kSequenceBits) - 1;
inline constexpr Epoch kEpochMax{(1U << (53 - kSequenceBits)) - 1};

constexpr Epoch Next(Epoch epoch) { return Epoch{static_cast<uint32_t>(epoch) + 1}; }
constexpr Version Next(Version version) { return Version{static_cast<uint64_t>(version) + 1}; }
constexpr Version Previous(Version version) { return Version{static_cast<uint64_t>(version) - 1}; }
constexpr Version StartOf(Epoch epoch) {
  return Version{static_cast<uint64_t>(epoch) << kSequenceBits};
}
constexpr Version EndOf(Epoch epoch) {
  return Version{static_cast<uint64_t>(StartOf(epoch)) | kSequenceMax};
}
constexpr Epoch EpochOf(Version version) {
  return Epoch{static_cast<uint32_t>(static_cast<uint64_t>(version) >> kSequenceBits)};
}
constexpr uint64_t SequenceOf(Version version) {
  return static_cast<uint64_t>(version) & kSequenceMax;
}

// The versions after one, up to and with another. By default, all.
struct VersionRange {
  Version after{};
  Version through{~uint64_t{0}};

  bool Contains(Version version) const { return after < version && version <= through; }
};

}  // namespace gimbal
