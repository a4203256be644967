#pragma once

// A shard keeps one stream of items on disk, cut into blocks and the blocks into files. There is no
// separate snapshot: the stream has the committed entries and, among them, a sweep of each copy in
// turn. A copy is its last finished sweep and all that follows. See docs/disk.md.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "wire/log_messages.h"

namespace gimbal {

// Counts the bytes of the stream.
using StreamPosition = uint64_t;

// Whose stream it is.
struct StreamOwner {
  std::string server;
  uint16_t shard = 0;
  GIMBAL_FIELDS(server, shard)

  bool operator==(const StreamOwner&) const = default;
};

// Begins each block. Items follow.
struct BlockHead {
  StreamOwner owner;
  uint64_t stream = 0;
  StreamPosition position = 0;
  // A run is a stretch with nothing left out, written by one incarnation.
  uint64_t run = 0;
  // The run of the block before; 0 if something was knowingly left out since.
  uint64_t follows = 0;
  uint64_t cluster = 0;
  MapVersion map_version = 0;
  WallMs written_at = 0;
  GIMBAL_FIELDS(owner, stream, position, run, follows, cluster, map_version, written_at)
};

struct CopyName {
  Slot slot = 0;
  uint64_t id = 0;
  GIMBAL_FIELDS(slot, id)

  bool Valid() const { return slot < kSlotCount && id != 0; }
  bool operator==(const CopyName&) const = default;
};

namespace item {

// A copy's image begins, and replaces any earlier one once it has ended.
struct Image {
  CopyName copy;
  Epoch installed{};
  Version since{};
  Version through{};
  uint32_t record_count = 0;
  // Otherwise the copy is new and empty, and the image ends at once.
  bool swept = false;
  GIMBAL_FIELDS(copy, installed, since, through, record_count, swept)
};

// The next piece of the sweep that began last.
struct Swept {
  bool last = false;
  std::string_view records;
  GIMBAL_FIELDS(last, records)
};

struct Applied {
  CopyName copy;
  Version version{};
  std::string_view records;
  GIMBAL_FIELDS(copy, version, records)

  bool Valid() const { return IsValidRun(records); }
};

struct Advanced {
  CopyName copy;
  Epoch installed{};
  Version through{};
  GIMBAL_FIELDS(copy, installed, through)
};

struct Dropped {
  CopyName copy;
  GIMBAL_FIELDS(copy)
};

struct PendingEntry {
  uint64_t copy = 0;
  Entry entry;
  GIMBAL_FIELDS(copy, entry)
};

// The shard was sealed for good, and the stream up to here is exactly its last state.
//
// If one frame cannot hold it, the pending entries go first, in items of this kind whose `copies`
// is kPart, and the last has kHasParts added to its count. A program that does not know this finds
// the count wrong, and so takes the stop for a crash rather than for one without those entries.
//
// If `copies` is kTail, nothing was closed: the item has all the entries that were pending in one
// copy at that moment. A program that does not know this finds the count wrong too, and goes on.
//
// The same holds for a note, whose content is in `lacking_tails`. That of kExpectedSlots comes just
// before the closing items, and has SweepGuard::ExpectedSlots(), each as a first slot and a size.
// That of kOldThrough begins a block, and has an OldThrough: each slot where that changes, and one
// more than the version. That of kRestsOn follows the start of a partial copy's image, and has the
// copy's name, and then Copy::is_young and one more than Copy::rests_on. That of kGrown names
// copies that are no longer young. That of kTorn has a slot, and 2 if it is torn or a suspect (see
// SlotTable) or 1 if it no longer is. It also follows the start of each image of a slot that is.
struct Closed {
  static constexpr uint64_t kPart = ~uint64_t{0};
  static constexpr uint64_t kTail = kPart - 1;
  static constexpr uint64_t kExpectedSlots = kPart - 2;
  static constexpr uint64_t kOldThrough = kPart - 3;
  static constexpr uint64_t kRestsOn = kPart - 4;
  static constexpr uint64_t kGrown = kPart - 5;
  static constexpr uint64_t kTorn = kPart - 6;
  static constexpr uint64_t kHasParts = uint64_t{1} << 62;

  // The incarnation that it belonged to, then those that this one was the heir of.
  std::vector<ServerId> incarnations;
  uint64_t copies = 0;
  std::vector<PendingEntry> pending;
  std::vector<CopyName> lacking_tails;
  GIMBAL_FIELDS(incarnations, copies, pending, lacking_tails)
};

}  // namespace item

// By slot: the version up to which ONCE records are too old for a repeat, whatever the wall clock
// says. See LogAges.
using OldThrough = std::vector<Version>;
item::Closed ToNote(const OldThrough& old_through);
OldThrough OldThroughIn(const item::Closed& note);

// The position in this list is the tag on disk.
using Item = std::variant<item::Image, item::Swept, item::Applied, item::Advanced, item::Dropped,
                          item::Closed>;

// As in s1.00c0ffee00c0ffee.0000000004000000.log; those of a stream sort by position.
struct LogFileName {
  std::string server;
  uint64_t stream = 0;
  StreamPosition position = 0;

  static std::optional<LogFileName> Parse(std::string_view name);
  std::string ToString() const;
};

}  // namespace gimbal
