#include "disk/format1.h"

#include <algorithm>
#include <string>
#include <utility>
#include <variant>

#include "wire/codec.h"

namespace gimbal {
namespace {

// The structs of format 1. They never change.
namespace v1 {

struct BlockHead {
  std::string server;
  uint16_t shard = 0;
  uint64_t stream = 0;
  uint64_t position = 0;
  uint64_t run = 0;
  uint64_t follows = 0;
  uint64_t cluster = 0;
  uint64_t map_version = 0;
  int64_t written_at = 0;
  GIMBAL_FIXED_FIELDS(server, shard, stream, position, run, follows, cluster, map_version,
                      written_at)
};

struct Image {
  CopyName copy;
  Epoch installed{};
  Version since{};
  Version through{};
  uint32_t record_count = 0;
  bool swept = false;
  GIMBAL_FIXED_FIELDS(copy, installed, since, through, record_count, swept)
};

struct Advanced {
  CopyName copy;
  Epoch installed{};
  Version through{};
  GIMBAL_FIXED_FIELDS(copy, installed, through)
};

struct Dropped {
  CopyName copy;
  GIMBAL_FIXED_FIELDS(copy)
};

struct PendingEntry {
  uint64_t copy = 0;
  Entry entry;
  GIMBAL_FIXED_FIELDS(copy, entry)
};

// A clean stop, unless `copies` is one of the constants. The comments say what `pending` or `names`
// then holds.
struct Closed {
  // Some of the pending entries of the clean stop that follows, whose count has kHasParts added.
  static constexpr uint64_t kPart = ~uint64_t{0};
  // All the pending entries of one copy.
  static constexpr uint64_t kTail = kPart - 1;
  // Ranges for the clean stop that follows, each as a first slot and a size.
  static constexpr uint64_t kExpectedSlots = kPart - 2;
  // Each slot at which an OldThrough changes, and one more than the version.
  static constexpr uint64_t kOldThrough = kPart - 3;
  // A partial copy; then whether it is young, and one more than the write that it rests on.
  static constexpr uint64_t kRestsOn = kPart - 4;
  // Copies that are no longer young.
  static constexpr uint64_t kGrown = kPart - 5;
  // A slot, and 2 if a recovery may have torn it or 1 if that is no longer said.
  static constexpr uint64_t kTorn = kPart - 6;
  static constexpr uint64_t kHasParts = uint64_t{1} << 62;

  std::vector<ServerId> incarnations;
  uint64_t copies = 0;
  std::vector<PendingEntry> pending;
  // In a clean stop: the copies that lack their tails.
  std::vector<CopyName> names;
  GIMBAL_FIXED_FIELDS(incarnations, copies, pending, names)
};

using Item = std::variant<Image, item::Swept, item::Applied, Advanced, Dropped, Closed>;

}  // namespace v1

// The entries of one copy are together.
void AddToTails(const std::vector<v1::PendingEntry>& entries, std::vector<item::Tail>& tails) {
  for (const v1::PendingEntry& pending : entries) {
    const CopyName copy{pending.entry.slot, pending.copy};
    if (tails.empty() || tails.back().copy != copy) tails.push_back({copy});
    tails.back().entries.push_back(pending.entry);
  }
}

// Adds today's items for one of format 1. Each call returns false if that is malformed.
class Translation {
 public:
  Translation(StreamPosition at, DecodedBlock& block, Format1Decoder::Closing& closing,
              std::set<Slot>& torn)
      : at_(at), block_(block), closing_(closing), torn_(torn) {}

  bool operator()(const v1::Image& image);
  bool operator()(const item::Swept& swept) { return Add(swept); }
  bool operator()(const item::Applied& applied) { return Add(applied); }
  bool operator()(const v1::Advanced& advanced) {
    return Add(item::Advanced{
        .copy = advanced.copy, .installed = advanced.installed, .through = advanced.through});
  }
  bool operator()(const v1::Dropped& dropped) { return Add(item::Dropped{dropped.copy}); }
  bool operator()(const v1::Closed& closed);

 private:
  bool Add(Item item) {
    block_.items.push_back({at_, std::move(item)});
    return true;
  }
  bool AddTail(const std::vector<v1::PendingEntry>& entries);
  bool AddCleanStop(const v1::Closed& closed);

  const StreamPosition at_;
  DecodedBlock& block_;
  Format1Decoder::Closing& closing_;
  std::set<Slot>& torn_;
};

// A copy that began with a recovery has the end of the epoch before as its `since`, but what it
// builds on was that recovery's own choice. No earlier copy may be joined to it, so it is made to
// begin where none of those can reach. Its writes are then salvaged, unless a disk has them whole.
bool Translation::operator()(const v1::Image& image) {
  const bool began_a_recovery = image.since == EndOf(EpochOf(image.since));
  const Version since = began_a_recovery ? Next(image.since) : image.since;
  const Version through = std::max(image.through, since);
  return Add(item::Image{.copy = image.copy,
                         .installed = std::max(image.installed, EpochOf(since)),
                         .since = since,
                         .through = through,
                         .record_count = image.record_count,
                         .swept = image.swept,
                         .last_write = through});
}

bool Translation::operator()(const v1::Closed& closed) {
  const std::vector<CopyName>& names = closed.names;
  switch (closed.copies) {
    case v1::Closed::kPart:
      AddToTails(closed.pending, closing_.tails);
      return true;
    case v1::Closed::kTail:
      return AddTail(closed.pending);
    case v1::Closed::kExpectedSlots:
      // It is the first thing that a stop writes, so any entries are from one that was cut short.
      closing_ = {};
      return true;
    case v1::Closed::kOldThrough:
      return true;
    // A recovery now joins a partial copy only to one that reaches its `since`, young or not.
    case v1::Closed::kRestsOn:
    case v1::Closed::kGrown:
      return true;
    case v1::Closed::kTorn:
      for (const auto [slot, state] : names) {
        torn_.erase(slot);
        if (state == 2) torn_.insert(slot);
      }
      return true;
    default:
      return AddCleanStop(closed);
  }
}

bool Translation::AddTail(const std::vector<v1::PendingEntry>& entries) {
  std::vector<item::Tail> tails;
  AddToTails(entries, tails);
  for (item::Tail& tail : tails) Add(std::move(tail));
  return true;
}

bool Translation::AddCleanStop(const v1::Closed& closed) {
  Format1Decoder::Closing closing = std::exchange(closing_, {});
  const bool has_parts = closed.copies >= v1::Closed::kHasParts;
  if (!has_parts) closing.tails.clear();
  AddToTails(closed.pending, closing.tails);
  item::Closed stop{.incarnations = closed.incarnations,
                    .copies = closed.copies - (has_parts ? v1::Closed::kHasParts : 0),
                    .lacking_tails = closed.names};
  for (item::Tail& tail : closing.tails) {
    stop.with_tails.push_back(tail.copy);
    Add(std::move(tail));
  }
  return Add(std::move(stop));
}

}  // namespace

void Format1Decoder::DecodeBlock(std::string_view payload, DecodedBlock& block) {
  using enum DecodedBlock::Verdict;
  block.items.clear();
  block.verdict = kNoHead;
  std::string_view rest = payload;
  v1::BlockHead head;
  if (!Decode(rest, head)) return;
  block.head = {.owner = {std::move(head.server), head.shard},
                .stream = head.stream,
                .position = head.position,
                .run = head.run,
                .follows = head.follows,
                .cluster = head.cluster,
                .map_version = head.map_version,
                .written_at = head.written_at};
  if (std::exchange(run_, head.run) != head.run) closing_ = {};
  block.verdict = kMalformed;
  while (!rest.empty()) {
    Translation translation(head.position + (payload.size() - rest.size()), block, closing_, torn_);
    v1::Item old;
    if (!Decode(rest, old) || !std::visit(translation, old)) return;
  }
  block.verdict = kSound;
}

}  // namespace gimbal
