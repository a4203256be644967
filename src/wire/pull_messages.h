#pragma once

// What a filling member and its donors say to each other.

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/slot.h"
#include "store/record/record.h"
#include "store/slot_store.h"
#include "wire/log_messages.h"

namespace gimbal {

struct KeyAsk {
  Slot slot = 0;
  KeySpace space = KeySpace::kUser;
  std::string_view key;
  // The filler knows every write to the key after this; the donor's copy must reach it.
  Version since{};
  // The slot's last recovery. A donor that has not heard of it cannot tell which copies are void.
  Epoch recovered{};
  // For a page: where in its tree a request is going, if that is known.
  std::string_view goal;
  GIMBAL_FIELDS(slot, space, key, since, recovered, goal)

  bool Valid() const { return slot < kSlotCount; }
};

// A priority pull: keys that requests are waiting for.
struct KeyPull {
  uint64_t id = 0;
  std::vector<KeyAsk> asks;
  GIMBAL_FIELDS(id, asks)
};

struct KeyAnswer {
  // One record, or empty if the donor has none.
  std::string_view record;
  // With no record: nothing was written to the key after this. 0 means absent; the `since` that
  // was asked means that the donor cannot help.
  Version since{};
  // The records of the pages below it on the way to the goal, as far as the donor has them.
  std::string_view path;
  GIMBAL_FIELDS(record, since, path)
};

struct KeyReply {
  uint64_t id = 0;
  // In the order asked. A reply that would be too large stops early, and the rest is asked again.
  std::vector<KeyAnswer> answers;
  GIMBAL_FIELDS(id, answers)
};

// A place in a donor's sweep of a slot. A donor can hold several copies of one slot.
struct PullCursor {
  uint64_t copy = 0;  // 0 to begin.
  LogCursor position{};
  // The sweep leaves out the records up to this version.
  Version after{};
  GIMBAL_FIXED_FIELDS(copy, position, after)

  bool operator==(const PullCursor&) const = default;
};

struct SlotAsk {
  Slot slot = 0;
  Version since{};
  PullCursor cursor;
  // The filler has kept a complete copy that it can take as far as this; 0 if it has none.
  Version kept{};
  // That copy is this far already.
  Version kept_through{};
  // As in a KeyAsk.
  Epoch recovered{};
  // Unless 0, the filler would build a whole, complete copy off its shard. That should then come in
  // the order of the log, in chunks of up to this size. Format 7 sends it by hash, which will do.
  uint32_t segment_bytes = 0;
  GIMBAL_FIELDS(slot, since, cursor, kept, kept_through, recovered, segment_bytes)

  bool Valid() const { return slot < kSlotCount; }
};

// A bulk pull: the donor sweeps the slots in turn, until it has sent about `bytes`.
struct SlotPull {
  uint64_t id = 0;
  uint32_t bytes = 1;
  std::vector<SlotAsk> asks;
  // The filler has given up on its pulls with lower ids.
  uint64_t oldest_awaited = 0;
  GIMBAL_FIELDS(id, bytes, asks, oldest_awaited)

  bool Valid() const { return bytes > 0 && !asks.empty(); }
};

// The next piece of the slot that the sweep has reached.
struct SlotPart {
  enum class Status : uint8_t { kMore, kEnd, kRefused };

  Status status = Status::kMore;
  PullCursor next;
  // kEnd: the sweep covered every write after this.
  Version version{};
  // How many records of any kind the donor's copy has, to size the filler's index.
  uint32_t record_count = 0;
  std::string_view records;
  // Where it begins. A pull that arrives twice is swept twice, and not always in the same steps.
  Slot slot = 0;
  PullCursor from;
  // The donor's commit point. Writes up to it may have replaced records that the sweep owed.
  Version commit{};
  GIMBAL_FIXED_FIELDS(status, next, version, record_count, records, slot, from, commit)

  // Not sent: `records`, if the receiver has had them surveyed on the way.
  BulkRun* surveyed = nullptr;
};

struct SlotChunk {
  uint64_t id = 0;
  // Counts this pull's chunks from 0, so that a lost one is noticed.
  uint32_t index = 0;
  bool last = false;
  std::vector<SlotPart> parts;
  // The donor's connection keeps it from building a queue on the link. Format 7's does not.
  bool is_paced = false;
  GIMBAL_FIELDS(id, index, last, parts, is_paced)
};

// A filler asks how much memory a copy of its tablet needs. Only a shard with a complete copy of
// every slot answers.
struct SizeQuery {
  TabletRef tablet;
  GIMBAL_FIELDS(tablet)
};

struct SizeReply {
  TabletRef tablet;
  uint64_t bytes = 0;
  // For the filler's INFO.
  uint64_t keys = 0;
  uint64_t expiring_keys = 0;
  GIMBAL_FIELDS(tablet, bytes, keys, expiring_keys)
};

// Not a message: a chunk whose records are still in the donor's store, with a list for each part.
struct ListedChunk {
  SlotChunk chunk;
  std::vector<GatherList> records;

  // Copies the records to `buffer`, and returns the chunk with views of them.
  SlotChunk Gather(std::string& buffer) const;
};

// Between two servers' bulk connections: some messages from one shard to another, each encoded
// as a string.
struct Relayed {
  uint16_t from_shard = 0;
  uint16_t to_shard = 0;
  std::string_view messages;
  GIMBAL_FIELDS(from_shard, to_shard, messages)
};

// Tells a filler whether a donor that keeps it waiting can still be reached.
struct Probe {
  Instant sent_at;
  GIMBAL_FIELDS(sent_at)
};

struct Echo {
  Instant probe_sent_at;
  // For a filler of format 7, which slows down unless this excuses the echo's delay. This donor
  // keeps its own pace, so it excuses any.
  Duration lag = 100ms;
  GIMBAL_FIELDS(probe_sent_at, kRetired, kRetired, lag, kRetired, kRetired)
};

}  // namespace gimbal
