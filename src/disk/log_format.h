#pragma once

// A shard keeps one stream of items on disk, cut into blocks and the blocks into files. There is no
// separate snapshot: the stream has the committed entries and, among them, a sweep of each copy in
// turn. A copy is its last finished sweep and all that follows. See docs/architecture.md.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/fields.h"
#include "wire/log_messages.h"
#include "wire/sync_messages.h"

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
  GIMBAL_FIXED_FIELDS(slot, id)

  bool Valid() const { return slot < kSlotCount && id != 0; }
  auto operator<=>(const CopyName&) const = default;
};

// An item says with kSkippable that a program which does not know it may load the rest.
namespace item {

// A copy's image begins, and replaces any earlier one once it has ended. Most fields are Copy's.
struct Image {
  CopyName copy;
  Epoch installed{};
  Version since{};
  Version through{};
  uint32_t record_count = 0;
  // Otherwise the copy is new and empty, and the image ends at once.
  bool swept = false;
  // While the copy is partial it counts only if a Kept or a Closed follows; see disk/bases.h.
  bool provisional = false;
  Version last_write{};
  Voids voids;
  WallMs as_of = 0;
  Version thinned_through{};
  GIMBAL_FIELDS(copy, installed, since, through, record_count, swept, provisional, last_write,
                voids, as_of, thinned_through)
};

// The next piece of the sweep that began last.
struct Swept {
  bool last = false;
  std::string_view records;
  GIMBAL_FIXED_FIELDS(last, records)
};

struct Applied {
  CopyName copy;
  Version version{};
  std::string_view records;
  GIMBAL_FIXED_FIELDS(copy, version, records)

  bool Valid() const { return IsValidRun(records); }
};

struct Advanced {
  CopyName copy;
  Epoch installed{};
  Version through{};
  Voids voids;
  WallMs as_of = 0;
  GIMBAL_FIELDS(copy, installed, through, voids, as_of)
};

struct Dropped {
  CopyName copy;
  GIMBAL_FIELDS(copy)
};

// All the entries that are pending in one copy at this moment.
struct Tail {
  CopyName copy;
  std::vector<Entry> entries;
  GIMBAL_FIELDS(copy, entries)

  bool Valid() const {
    return std::ranges::all_of(entries, [&](const Entry& one) { return one.slot == copy.slot; });
  }
};

// The shard was sealed for good, and the stream up to here is exactly its last state.
struct Closed {
  // Added to `copies` while a file is missing. The item then counts only in a load that finds no
  // other copy. To 0.2.0 the count is wrong, so it takes the stop for a crash.
  static constexpr uint64_t kBesideAMissingFile = uint64_t{1} << 62;

  // The incarnation that it belonged to, then those that this one was the heir of.
  std::vector<ServerId> incarnations;
  uint64_t copies = 0;
  // Each of these has a Tail just before this item. No other copy has pending entries.
  std::vector<CopyName> with_tails;
  // See Copy::lacks_tail.
  std::vector<CopyName> lacking_tails;
  GIMBAL_FIELDS(incarnations, copies, with_tails, lacking_tails)
};

// Ends a block. Each copy that is installed in the epoch of one of these points has got that far.
struct Committed {
  static constexpr bool kSkippable = true;

  std::vector<LogPoint> points;
  // For each point: no write that was acknowledged before then is beyond it. 0 if that is unknown.
  std::vector<WallMs> whole_as_of;
  GIMBAL_FIELDS(points, whole_as_of)

  bool Valid() const { return whole_as_of.size() == points.size(); }
};

// These copies are no longer provisional.
struct Kept {
  std::vector<CopyName> copies;
  GIMBAL_FIELDS(copies)
};

// The sweep that is about to end has had the tombstone of every deletion after this.
struct Horizon {
  static constexpr bool kSkippable = true;

  Version after{};
  GIMBAL_FIELDS(after)
};

// The copy has been merged into one that the stream is not following, so it stays as it is.
struct Abandoned {
  CopyName copy;
  GIMBAL_FIELDS(copy)
};

// See Copy::Thin().
struct Thinned {
  static constexpr bool kSkippable = true;

  CopyName copy;
  Version through{};
  std::string_view keys;
  GIMBAL_FIELDS(copy, through, keys)

  bool Valid() const { return IsValidRun(keys); }
};

}  // namespace item

// On disk an item is a byte and then the struct. The byte is its place in this list, plus
// kSkippableFlag if it is skippable. Such an item has tagged fields, and so begins with its length.
using Item = std::variant<item::Image, item::Swept, item::Applied, item::Advanced, item::Dropped,
                          item::Tail, item::Closed, item::Committed, item::Kept, item::Horizon,
                          item::Abandoned, item::Thinned>;
inline constexpr uint8_t kSkippableFlag = 0x80;

void EncodeItem(const Item& item, std::string& out);

// A block as it was read. Its items may point into the frame.
struct DecodedBlock {
  enum class Verdict {
    kSound,
    kNoHead,
    // The items are those before the malformed one.
    kMalformed,
    // A later program has written an item that this one does not know, and must not skip.
    kUnknownItem,
  };
  struct PlacedItem {
    StreamPosition at = 0;
    Item item;
  };

  Verdict verdict = Verdict::kNoHead;
  BlockHead head;
  std::vector<PlacedItem> items;
};

// Safe on any bytes. It reuses the block's memory.
void DecodeBlock(std::string_view payload, DecodedBlock& block);

// As in s1.00c0ffee00c0ffee.0000000004000000.log; those of a stream sort by position.
struct LogFileName {
  std::string server;
  uint64_t stream = 0;
  StreamPosition position = 0;

  static std::optional<LogFileName> Parse(std::string_view name);
  std::string ToString() const;
};

}  // namespace gimbal
