#pragma once

// How the coordinators' state is laid out in the MetaStore. See journal/one-head-key.md.

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "wire/cluster_map.h"
#include "wire/codec.h"
#include "wire/format.h"

namespace gimbal::coordination {

// Every transaction compares the head and replaces it by a value that it never had before. That
// fences a deposed coordinator, and a transaction that arrives late.
struct Head {
  uint64_t term = 0;
  // Counts the term's transactions; 0 is the claim.
  uint64_t beat = 0;
  // One run of one coordinator.
  uint64_t holder = 0;
  std::string name;
  std::string address;
  MapVersion map_version = 0;
  // How many servers the holder is in touch with.
  uint64_t reach = 0;
  // The holder will write no more, so nobody need wait to be sure of that.
  bool resigned = false;
  GIMBAL_FIELDS(term, beat, holder, name, address, map_version, reach, resigned)
};

// A snapshot that is too large for one transaction is first written in parts, under keys of their
// own. This then takes its place among the updates, with no prefix. No update is as short.
struct PartedSnapshot {
  uint32_t parts = 0;
  GIMBAL_FIXED_FIELDS(parts)
};

// State that only coordinators need, by name.
using Notes = std::map<std::string, std::string>;

// All that is recorded, as of one moment.
struct Recorded {
  Head head;
  ClusterMap map;
  // What the map was built from: a snapshot, then deltas.
  std::vector<MapUpdate> updates;
  Notes notes;
};

struct Keys {
  std::string prefix;

  std::string HeadKey() const { return prefix + "head"; }
  std::string MapPrefix() const { return prefix + "map/"; }
  std::string MapKey(MapVersion version) const {
    return fmt::format("{}{:020}", MapPrefix(), version);
  }
  std::string PartKey(MapVersion version, uint32_t index) const {
    return fmt::format("{}part/{:020}/{:010}", prefix, version, index);
  }
  std::string NoteKey(std::string_view name) const {
    return fmt::format("{}note/{}", prefix, name);
  }
};

// Begins each stored value. The head has begun with its writer's format in every format.
struct StoredPrefix {
  static constexpr uint32_t kMagic = 0x6c626d67;

  uint32_t format = OwnFormat();
  // Tells the value from an untagged one; see migration.h.
  uint32_t magic = kMagic;
  GIMBAL_FIXED_FIELDS(format, magic)

  bool Valid() const { return format >= kFirstTaggedFormat && magic == kMagic; }
};

inline bool IsTagged(std::string_view stored) {
  StoredPrefix prefix;
  return Decode(stored, prefix);
}

template <typename T>
std::string ToStored(const T& value) {
  std::string bytes;
  Encode(StoredPrefix{}, bytes);
  Encode(value, bytes);
  return bytes;
}

template <typename T>
std::optional<T> FromStored(std::string_view bytes) {
  StoredPrefix prefix;
  T value{};
  if (!Decode(bytes, prefix) || !Decode(bytes, value)) return std::nullopt;
  return value;
}

template <typename T>
std::optional<T> FromNote(const Notes& notes, const std::string& name) {
  const auto note = notes.find(name);
  return note == notes.end() ? std::nullopt : FromStored<T>(note->second);
}

inline std::set<ServerId> IdsIn(const Notes& notes, const std::string& name) {
  const auto ids = FromNote<std::vector<ServerId>>(notes, name);
  return ids ? std::set(ids->begin(), ids->end()) : std::set<ServerId>();
}

}  // namespace gimbal::coordination
