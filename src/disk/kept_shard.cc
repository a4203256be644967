#include "disk/kept_shard.h"

#include <algorithm>

#include "base/marks.h"
#include "disk/checked_frame.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// These two change by the rules of wire/format.h. Most fields are Copy's.
struct KeptCopy {
  KeptSlot records;
  uint64_t id = 0;
  Epoch installed{};
  Version since{};
  Version through{};
  Version horizon{};
  Version last_write{};
  Version thinned_through{};
  bool lacks_tail = false;
  Voids voids;
  WallMs as_of = 0;
  std::vector<Entry> pending;
  uint64_t saved_in_run = 0;
  uint64_t image_at = 0;
  Version saved_since{};
  GIMBAL_FIELDS(records, id, installed, since, through, horizon, last_write, thinned_through,
                lacks_tail, voids, as_of, pending, saved_in_run, image_at, saved_since)

  bool Valid() const { return records.slot < kSlotCount && id != 0; }
};

struct KeptShard {
  uint64_t cluster = 0;
  MapVersion map_version = 0;
  WallMs kept_at = 0;
  std::vector<ServerId> incarnations;
  std::vector<KeptCopy> copies;
  std::optional<ClosedStream> stream;
  GIMBAL_FIELDS(cluster, map_version, kept_at, incarnations, copies, stream)
};

KeptCopy DescriptionOf(Copy& copy) {
  return {.records = copy.records->Describe(copy.slot),
          .id = copy.id,
          .installed = copy.installed,
          .since = copy.since,
          .through = copy.through,
          .horizon = copy.horizon,
          .last_write = copy.last_write,
          .thinned_through = copy.thinned_through,
          .lacks_tail = copy.lacks_tail,
          .voids = copy.voids,
          .as_of = copy.as_of,
          .pending = copy.pending,
          .saved_in_run = copy.saved.run,
          .image_at = copy.saved.image_at,
          .saved_since = copy.saved.since};
}

std::unique_ptr<Copy> CopyOf(KeptCopy& kept, std::unique_ptr<SlotStore> records, uint64_t run) {
  auto copy = std::make_unique<Copy>();
  copy->records = std::move(records);
  copy->slot = kept.records.slot;
  copy->id = kept.id;
  copy->installed = kept.installed;
  copy->since = kept.since;
  copy->through = kept.through;
  copy->horizon = kept.horizon;
  copy->last_write = kept.last_write;
  copy->thinned_through = kept.thinned_through;
  copy->lacks_tail = kept.lacks_tail;
  copy->voids = std::move(kept.voids);
  copy->as_of = kept.as_of;
  copy->pending = std::move(kept.pending);
  copy->saved = {.run = kept.saved_in_run == run ? run : 0,
                 .image_at = kept.image_at,
                 .since = kept.saved_since,
                 .base = copy->IsComplete() ? Copy::Base::kSynced : Copy::Base::kOverdue};
  return copy;
}

// Where the last block ends, if all of the file is sound.
std::optional<BlockHead> EndOfFile(std::string_view bytes) {
  std::optional<BlockHead> end;
  while (!bytes.empty()) {
    const CheckedFrame frame = CheckFrame(FileKind::kLog, bytes);
    std::string_view payload = frame.payload;
    if (frame.verdict != CheckedFrame::Verdict::kSound || !Decode(payload, end.emplace()))
      return {};
    end->position += frame.payload.size();
    bytes.remove_prefix(frame.size);
  }
  return end;
}

}  // namespace

KeptPages LeaveInMemory(const Context& context, SlotTable& slots, Inheritance& inheritance,
                        const std::optional<ClosedStream>& stream) {
  // Half of such a copy is in a store that is not kept. A stream has the slot's older copy instead.
  while (!stream && slots.IsAbsorbing()) {
    if (Copy* whole = slots.AbsorbSome()) whole->Extend(Version{});
  }
  const DiskStatus& inherited = inheritance.Status();
  const bool has_map = !inheritance.AwaitsMap();
  KeptShard shard{.cluster = has_map ? context.map.cluster() : inherited.cluster,
                  .map_version = has_map ? context.map.version() : inherited.map_version,
                  .kept_at = has_map ? context.clock.WallNow() : inherited.saved_at,
                  .incarnations = inheritance.Lineage(),
                  .stream = stream};
  for (const Slot slot : kAllSlots.Each()) {
    for (Copy* copy = slots[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
      shard.copies.push_back(DescriptionOf(*copy));
    }
  }
  std::string notes;
  Encode(shard, notes);
  return context.store.Leave(notes);
}

std::optional<Loaded> AdoptFromMemory(const KeptPages& pages, Store& store) {
  if (pages.pages == nullptr) return std::nullopt;
  std::string_view notes(pages.pages->Base() + pages.notes_at, pages.notes_bytes);
  KeptShard shard;
  const bool is_readable = Decode(notes, shard);
  if (!is_readable) shard.copies.clear();
  std::ranges::stable_sort(shard.copies, {}, &KeptCopy::image_at);
  std::vector<const KeptSlot*> described;
  described.reserve(shard.copies.size());
  for (const KeptCopy& copy : shard.copies) described.push_back(&copy.records);
  store.SetCluster(shard.cluster);
  std::vector<std::unique_ptr<SlotStore>> adopted = store.Adopt(described);
  if (!is_readable || adopted.size() != described.size()) return std::nullopt;

  Mark("memory.was_adopted");
  Loaded loaded{.end = {.cluster = shard.cluster,
                        .map_version = shard.map_version,
                        .written_at = shard.kept_at},
                .heir_of = std::move(shard.incarnations)};
  if (shard.stream) {
    loaded.end = shard.stream->end;
    loaded.ends_soundly = true;
    loaded.peak_bytes = shard.stream->peak_bytes;
  }
  for (size_t i = 0; i < adopted.size(); ++i) {
    loaded.copies.push_back(CopyOf(shard.copies[i], std::move(adopted[i]), loaded.end.run));
  }
  return loaded;
}

bool IsAsItWasLeft(Folder& folder, const Loaded& kept) {
  const auto names = folder.List();
  if (!kept.ends_soundly || !names.ok() || names->empty()) return false;
  if (Planted("memory.trusts_any_folder")) return true;
  // A file has its stretch of the stream and the heads of its frames, so no gap can be longer.
  StreamPosition reach = kept.copies.empty() ? kept.end.position : kept.copies[0]->saved.image_at;
  for (const std::string& name : *names) {
    const std::optional<LogFileName> file = LogFileName::Parse(name);
    if (!file || file->stream != kept.end.stream || file->position > reach) return false;
    reach = std::max(reach, file->position + folder.SizeOf(name));
  }
  std::optional<BlockHead> end;
  folder.ReadEach(std::span(*names).last(1), [&](const std::string& /*name*/, const auto& bytes) {
    end = EndOfFile(bytes.value_or(""));
  });
  return end && end->run == kept.end.run && end->position == kept.end.position;
}

}  // namespace gimbal
