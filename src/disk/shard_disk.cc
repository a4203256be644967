#include "disk/shard_disk.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

constexpr Duration kFlushInterval = 100ms;
// An entry that stays pending is logged after one or two of these.
constexpr Duration kStallInterval = 2 * kFlushInterval;

// A sweep gets this much in each of its beats: 200 MB/s, or 25 while a move or repair needs the
// core. It takes more if more is logged.
constexpr Duration kSweepBeat = 2ms;
constexpr size_t kSweepBytesPerBeat = 400 * 1000;
constexpr size_t kSweepBytesPerBeatWhileFilling = 50 * 1000;

// About as much as a turn can read from a peer, and so log.
constexpr int kUrgentSlicesMax = 32;

// A disk without an alarm must lack no more than about the last second.
constexpr Duration kUnsweptAlarm = 1500ms;

constexpr Duration kClosingPatience = 20s;
constexpr int kClosingFailuresMax = 3;

// These keep a report small.
constexpr size_t kComplaintsMax = 8;
constexpr size_t kAncestorsMax = 8;
constexpr size_t kAncestorsWithoutMapMax = 2 * kAncestorsMax;

Loaded Load(const Context& context, const std::string& server, Folder& folder) {
  const StreamOwner owner{server, context.self.shard};
  Loaded loaded = LoadFolder(folder, owner, context.store, context.clock.WallNow());
  loaded.end.owner = owner;
  if (!loaded.ends_soundly) loaded.end.run = 0;
  if (loaded.complaints.size() > kComplaintsMax) loaded.complaints.resize(kComplaintsMax);
  return loaded;
}

absl::Status StatusOf(const Loaded& loaded) {
  if (!loaded.refusal.empty()) return absl::FailedPreconditionError(loaded.refusal);
  return loaded.fits ? absl::OkStatus() : absl::ResourceExhaustedError("the data does not fit");
}

std::vector<Copy*> PutInTable(const Context& context, Loaded& loaded, SlotTable& slots) {
  // The last incarnation may have given promises just before it stopped. It cannot be sealed, so
  // one in its name makes the next epoch wait them all out.
  const auto promises = std::make_shared<GivenPromises>();
  if (!loaded.heir_of.empty()) {
    promises->push_back({{loaded.heir_of.front(), context.self.shard},
                         context.clock.Now() + kPromise + kPromiseMargin});
  }
  std::vector<Copy*> images;
  for (auto& copy : loaded.copies) {
    copy->promises = promises;
    // The others may have served on, and ended the name long ago.
    if (loaded.torn.contains(copy->slot)) {
      slots.Suspect(copy->slot, {.if_carried_on = !loaded.heir_of.empty()});
      if (Planted("disk.revives_names")) slots.NoteTorn(copy->slot);
    }
    images.push_back(copy.get());
    slots.AddLoaded(std::move(copy));
  }
  return images;
}

// The last epochs of a slot's loaded copies, and of those of them that are complete.
struct LoadedEpochs {
  Epoch any{};
  Epoch complete{};
  bool operator==(const LoadedEpochs&) const = default;
};

LoadedEpochs EpochsOf(const Copy* copy) {
  LoadedEpochs last;
  for (; copy != nullptr; copy = copy->older.get()) {
    if (!copy->loaded) continue;
    last.any = std::max(last.any, copy->installed);
    if (copy->IsComplete()) last.complete = std::max(last.complete, copy->installed);
  }
  if (last.complete != Epoch{} && Planted("disk.lists_two_copies_as_one")) last.complete = last.any;
  return last;
}

// A partial copy and an older complete one are listed apart, with the same range, since the writes
// between the two may be only on other disks.
std::vector<Holding> ListHoldings(const SlotTable& slots) {
  std::vector<Holding> holdings;
  Slot first = 0;
  for (const Slot slot : kAllSlots.Each()) {
    const LoadedEpochs last = EpochsOf(slots[slot].copy.get());
    if (slot != kAllSlots.last && EpochsOf(slots[slot + 1].copy.get()) == last) continue;
    if (last.any > last.complete) holdings.push_back({{first, slot}, last.any, false});
    if (last.complete != Epoch{}) holdings.push_back({{first, slot}, last.complete, true});
    first = slot + 1;
  }
  return holdings;
}

// A coordinator of format 3 gives a map that it rebuilds a new number, and names the disks as
// donors of tablets that have never settled, though their epochs begin above 1000.
bool IsWantedByAnOlderRebuild(const ClusterMap& map, NodeId self) {
  return map.former_cluster() == 0 && std::ranges::any_of(map.tablets(), [&](const Tablet& tablet) {
           const bool is_rebuilt = tablet.settled == Epoch{} && tablet.epoch > Epoch{1000};
           return (is_rebuilt || Planted("disk.donates_foreign_files")) &&
                  Includes(tablet.donors, self);
         });
}

}  // namespace

ShardDisk::ShardDisk(Context& context, Tablets& tablets, const std::string& server,
                     const Setup& setup)
    : ShardDisk(context, tablets, setup, Load(context, server, setup.folder)) {}

ShardDisk::ShardDisk(Context& context, Tablets& tablets, const Setup& setup, Loaded loaded)
    : context_(context),
      tablets_(tablets),
      path_(setup.folder.PathOf("")),
      status_{.complaints = loaded.complaints,
              .cluster = loaded.end.cluster,
              .map_version = loaded.end.map_version,
              .saved_at = loaded.end.written_at,
              .records_loaded = context.store.RecordCount(),
              .heir_of = loaded.heir_of},
      stream_(context, setup.queue, setup.limits, loaded.end),
      saver_(context, tablets.slots(), stream_, setup.limits,
             PutInTable(context, loaded, tablets.slots()), loaded.peak_bytes),
      load_status_(StatusOf(loaded)),
      awaits_map_(!loaded.copies.empty() || !load_status_.ok()),
      expected_slots_(std::move(loaded.expected_slots)),
      old_through_(std::move(loaded.old_through)),
      bytes_between_notes_(setup.limits.slack_bytes / 4),
      noted_at_(stream_.position()),
      next_beat_(context.clock.Now()),
      flushed_at_(next_beat_),
      next_look_for_stalls_(next_beat_) {
  tablets.slots().SetWatcher(&saver_);
}

void ShardDisk::OnMapChanged() {
  const ClusterMap& map = context_.map;
  if (!awaits_map_ || !load_status_.ok() || map.tablets().empty()) return;
  if (map.cluster() != status_.cluster && !IsWantedByAnOlderRebuild(map, context_.self)) {
    DisownLoadedCopies();
  } else if (IsAheadOf(Status(), map)) {
    return;
  }
  status_.cluster = map.cluster();
  status_.map_version = 0;
  awaits_map_ = false;
}

void ShardDisk::DisownLoadedCopies() {
  Mark("disk.was_another_clusters");
  status_.complaints.push_back(path_ + " has files of another cluster, which are set aside");
  status_.heir_of.clear();
  std::ranges::fill(old_through_, Version{});
  stream_.BeginNewStream();
  tablets_.slots().FreeAllLoaded();
  tablets_.slots().ForgetTorn();
}

void ShardDisk::NoteOld(SlotRange slots, Version through) {
  for (Version& old : std::span(old_through_).subspan(slots.first, slots.Size())) {
    old_through_changed_ |= old < through;
    old = std::max(old, through);
  }
}

// A load looks for it in the last run of the last two files, so it is repeated though unchanged.
void ShardDisk::WriteOldThroughIfDue() {
  constexpr size_t kShareOfTheStream = 16;
  const size_t bytes_max =
      noted_in_run_ != stream_.run() ? 0 : bytes_between_notes_ + kShareOfTheStream * note_bytes_;
  if (!old_through_changed_ && stream_.position() - noted_at_ <= bytes_max) return;
  stream_.Flush();
  if (stream_.run() == 0) return;
  noted_in_run_ = stream_.run();
  const StreamPosition before = stream_.position();
  stream_.Add(ToNote(old_through_));
  stream_.Flush();
  noted_at_ = stream_.position();
  note_bytes_ = noted_at_ - before;
  old_through_changed_ = false;
}

void ShardDisk::Advance(Instant now) {
  stream_.KeepLoadedTime(tablets_.slots().loaded_count() > 0);
  // A shard that could not save still donates, which can change a copy after the stream was closed.
  // Only a stream that ends with that mark makes an heir. At 0 nothing was written.
  if (closed_at_ && *closed_at_ != 0 && stream_.position() > *closed_at_) closed_at_.reset();
  if (now < next_beat_) return;
  const StreamPosition done = stream_.done();
  if (stream_.Poll(now)) {
    saver_.OnBlocksLost();
    closed_at_.reset();
    ++failures_while_closing_;
  } else if (stream_.done() > done) {
    progressed_at_ = now;
  }
  saver_.PublishHistory();
  if (closing_ && IsWriting() && saver_.IsExact() && (awaits_map_ || !SweepsBeforeClosing()))
    WriteClosed();
  if (IsWriting()) stream_.RetryIfFailing();
  if (IsWriting()) saver_.NoteGrownCopies(now);
  if (IsWriting() && now >= next_look_for_stalls_) {
    saver_.SaveStalledEntries(tablets_.replicas());
    next_look_for_stalls_ = now + kStallInterval;
  }
  if (IsWriting() && stream_.run() != 0) WriteOldThroughIfDue();
  if (now - flushed_at_ >= kFlushInterval || closing_) {
    stream_.Flush();
    flushed_at_ = now;
  }
  // Only sweeping makes room while old copies are being replaced, and a fill that waits for memory
  // may wait long.
  const bool yields =
      tablets_.fills().AnyIncomplete() && context_.pool.Room() > 0 && context_.pool.Awaited() == 0;
  saver_.Allow(yields ? kSweepBytesPerBeatWhileFilling : kSweepBytesPerBeat);
  const bool busy = closing_ || (IsWriting() && saver_.WantsToSweep());
  next_beat_ = busy ? now + kSweepBeat : flushed_at_ + kFlushInterval;
}

void ShardDisk::Work() {
  saver_.Work();
  for (int slices = 1; slices < kUrgentSlicesMax && saver_.HasUrgentWork(); ++slices) saver_.Work();
}

void ShardDisk::Close(const std::vector<SlotRange>& expected) {
  note_to_heir_ = {.copies = item::Closed::kExpectedSlots};
  for (const SlotRange slots : expected) {
    note_to_heir_.lacking_tails.push_back({slots.first, slots.Size()});
  }
  closing_ = true;
  closing_from_ = stream_.position();
  failures_while_closing_ = 0;
  progressed_at_ = next_beat_ = context_.clock.Now();
  if (!awaits_map_) return;
  // Nothing has changed since the load. But a map that has not come yet may already have this
  // incarnation in its ancestor's place, so the next must be the heir of both.
  closed_at_ = 0;
  if (status_.heir_of.empty() || status_.heir_of.size() >= kAncestorsWithoutMapMax ||
      Planted("disk.forgets_a_short_life")) {
    return;
  }
  stream_.KeepLoadedStamp();
  WriteClosed();
}

// A burst of writes can leave the sweeps far behind. One round of them makes up for that.
bool ShardDisk::SweepsBeforeClosing() const {
  return saver_.HasTooMuchHistory() || saver_.IsOverdueBefore(closing_from_);
}

bool ShardDisk::HasGivenUp() const {
  return failures_while_closing_ >= kClosingFailuresMax ||
         context_.clock.Now() - progressed_at_ > kClosingPatience;
}

void ShardDisk::WriteClosed() {
  const size_t ancestors_max = awaits_map_ ? kAncestorsWithoutMapMax : kAncestorsMax;
  item::Closed closed{.incarnations = status_.heir_of};
  closed.incarnations.insert(closed.incarnations.begin(), context_.self.server);
  closed.incarnations.resize(std::min(closed.incarnations.size(), ancestors_max));
  for (const Slot slot : kAllSlots.Each()) {
    const Copy* copy = tablets_.slots()[slot].copy.get();
    for (; copy != nullptr; copy = copy->older.get()) {
      ++closed.copies;
      if (copy->lacks_tail) closed.lacking_tails.push_back({slot, copy->id});
      for (const Entry& entry : copy->pending) closed.pending.push_back({copy->id, entry});
    }
  }
  stream_.AddClosed(std::move(closed), {ToNote(old_through_), note_to_heir_});
  closed_at_ = stream_.position();
}

std::string ShardDisk::Trouble() const {
  std::string trouble = stream_.Trouble(context_.clock.Now());
  if (trouble.empty() && IsWriting() && saver_.IsBehindOnDisk()) {
    return std::string(kDiskIsCatchingUp);
  }
  return trouble;
}

DiskStatus ShardDisk::Status() {
  const size_t loaded = tablets_.slots().loaded_count();
  if (std::exchange(copies_listed_, loaded) != loaded) {
    status_.holdings = ListHoldings(tablets_.slots());
  }
  status_.trouble = Trouble();
  status_.state = IsClosed() ? DiskState::kClosed : DiskState::kOpen;
  status_.bytes = saver_.StreamBytes();
  DiskStatus status = status_;
  // It is no trouble, which would refuse a shutdown: the disk works, and a stop waits for it.
  if (saver_.LongestWaitForASweep() >= kUnsweptAlarm) {
    status.complaints.emplace_back("the disk has yet to save some copies that were pulled");
  }
  const auto server = context_.map.servers().find(context_.self.server);
  const size_t shards = server == context_.map.servers().end() ? 1 : server->second.shards;
  if (saver_.IsLongerThanAllowed(context_.pool.Budget() / shards)) {
    status.complaints.emplace_back(
        "the files are over four times the memory: the writes leave too little of the disk's "
        "speed for shortening them");
  }
  return status;
}

OnDisk ShardDisk::StateOf(SlotRange slots) const {
  if (stream_.IsFailing()) return OnDisk::kNo;
  return IsWorking() && saver_.HasSaved(slots) ? OnDisk::kYes : OnDisk::kSoon;
}

}  // namespace gimbal
