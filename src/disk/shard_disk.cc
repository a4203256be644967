#include "disk/shard_disk.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/marks.h"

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

constexpr Duration kClosingPatience = 20s;
constexpr int kClosingFailuresMax = 3;

// It keeps a report small.
constexpr size_t kComplaintsMax = 8;

Loaded Load(const Context& context, const std::string& server, const ShardDisk::Setup& setup,
            std::optional<Loaded> kept) {
  if (kept && IsAsItWasLeft(setup.folder, *kept)) {
    if (setup.joint_load)
      setup.joint_load->Finish(context.store, kept->copies, [] { return true; });
    return *std::move(kept);
  }
  if (kept) Mark("memory.did_not_match_the_disk");
  kept.reset();
  const StreamOwner owner{server, context.self.shard};
  Loaded loaded = LoadFolder(setup.folder, owner, context.store, setup.joint_load.get());
  loaded.end.owner = owner;
  if (!loaded.ends_soundly) loaded.end.run = 0;
  if (loaded.complaints.size() > kComplaintsMax) loaded.complaints.resize(kComplaintsMax);
  return loaded;
}

absl::Status StatusOf(const Loaded& loaded) {
  if (!loaded.refusal.empty()) return absl::FailedPreconditionError(loaded.refusal);
  return loaded.fits ? absl::OkStatus() : absl::ResourceExhaustedError("the data does not fit");
}

// One whose name is taken must leave no files, which would bar it from starting under the right
// one.
bool MayGetCopies(const ServerInfo& self, const ClusterMap& map) {
  const auto has_its_name = [&](const auto& entry) {
    const auto& [id, other] = entry;
    return other.name == self.name && map.IsLive(id) &&
           (other.host != self.host || other.port != self.port);
  };
  return !map.tablets().empty() &&
         (map.IsLive(self.id) || std::ranges::none_of(map.servers(), has_its_name));
}

}  // namespace

ShardDisk::ShardDisk(Context& context, Tablets& tablets, const std::string& server,
                     const Setup& setup, std::optional<Loaded> kept)
    : ShardDisk(context, tablets, setup, Load(context, server, setup, std::move(kept))) {}

ShardDisk::ShardDisk(Context& context, Tablets& tablets, const Setup& setup, Loaded loaded)
    : context_(context),
      tablets_(tablets),
      path_(setup.folder.PathOf("")),
      complaints_(loaded.complaints),
      missing_files_(loaded),
      inheritance_(context, tablets.slots(), loaded),
      stream_(context, tablets.replicas(), setup.queue, setup.limits, loaded.end),
      bases_(context, tablets.slots(), stream_),
      saver_(context, tablets.slots(), stream_, bases_, setup.limits, inheritance_.copies(),
             loaded.peak_bytes),
      sync_answers_(context, tablets, saver_, stream_),
      horizons_(context, tablets.slots()),
      load_status_(StatusOf(loaded)),
      format1_ends_at_(loaded.ends_in_format1 ? std::optional(loaded.end.position) : std::nullopt),
      next_beat_(context.clock.Now()),
      flushed_at_(next_beat_),
      next_look_for_stalls_(next_beat_) {
  tablets.slots().SetWatcher(&saver_);
  stream_.KeepAllFiles(missing_files_.MayMatter());
}

void ShardDisk::OnMapChanged(const ServerInfo& self) {
  const ClusterMap& map = context_.map;
  if (stream_.position() == 0 && IsWriting() && MayGetCopies(self, map)) stream_.SyncAFirstBlock();
  inheritance_.OnMapChanged([this] {
    complaints_.push_back(path_ + " has files of another cluster, which are set aside");
    stream_.BeginNewStream();
  });
}

void ShardDisk::On(NodeId from, const SyncQuery& query) {
  if (!AwaitsMap()) sync_answers_.OnQuery(from, query);
}

void ShardDisk::On(NodeId from, const SyncReply& reply) {
  fresh_start_.OnReply(from, reply);
  if (IsWriting()) bases_.OnReply(from, reply);
}

Instant ShardDisk::NextDeadline() const {
  return std::min(
      {next_beat_, sync_answers_.NextPoll(), IsWriting() ? bases_.NextDeadline() : Instant::max()});
}

void ShardDisk::Advance(Instant now) {
  stream_.KeepLoadedTime(tablets_.slots().loaded_count() > 0);
  // A shard that could not save still donates, which can change a copy after the stream was closed.
  // Only a stream that ends with that mark makes an heir. At 0 nothing was written.
  if (closed_at_ && *closed_at_ != 0 && stream_.position() > *closed_at_) closed_at_.reset();
  if (now >= std::min(next_beat_, sync_answers_.NextPoll())) PollStream(now);
  if (IsWriting()) bases_.Advance(now);
  sync_answers_.Advance(now);
  if (now >= next_beat_) Beat(now);
}

void ShardDisk::PollStream(Instant now) {
  const StreamPosition done = stream_.done();
  if (stream_.Poll(now)) {
    saver_.OnBlocksLost();
    sync_answers_.OnBlocksLost();
    closed_at_.reset();
    ++failures_while_closing_;
  } else if (stream_.done() > done) {
    progressed_at_ = now;
    if (!stream_.IsFailing()) saver_.OnBlocksSynced();
  }
}

void ShardDisk::Beat(Instant now) {
  saver_.PublishHistory();
  if (!AwaitsMap()) {
    missing_files_.Review(context_.map, context_.self.server, tablets_.slots().loaded_count() > 0);
    stream_.KeepAllFiles(missing_files_.MayMatter());
  }
  if (closing_ && IsWriting() && saver_.IsExact() && (AwaitsMap() || !SweepsBeforeClosing()))
    WriteClosed();
  const bool would_fit_afresh = !closing_ && stream_.room_if_afresh() > saver_.RoomForItsOwnRound();
  if (!would_fit_afresh) fresh_start_.Forget();
  stream_.SetMayStartAfresh(would_fit_afresh && fresh_start_.IsSafe(now));
  if (IsWriting()) stream_.RetryIfFailing();
  if (IsWriting()) horizons_.Advance(now);
  if (IsWriting() && now >= next_look_for_stalls_) {
    saver_.SaveStalledEntries(tablets_.replicas());
    next_look_for_stalls_ = now + kStallInterval;
  }
  if (now - flushed_at_ >= kFlushInterval || closing_) {
    stream_.Flush();
    flushed_at_ = now;
  }
  // Only sweeping makes room while old copies are being replaced, and a fill that waits for memory
  // may wait long.
  const bool yields =
      tablets_.fills().AnyIncomplete() && context_.pool.Room() > 0 && context_.pool.Awaited() == 0;
  const size_t paced = yields ? kSweepBytesPerBeatWhileFilling : kSweepBytesPerBeat;
  // A shard that has stopped has no requests to spare, so only the disk's backlog holds it.
  saver_.Allow(closing_ ? std::numeric_limits<int32_t>::max() : paced);
  const bool busy = closing_ || (IsWriting() && saver_.WantsToSweep());
  next_beat_ = busy ? now + kSweepBeat : flushed_at_ + kFlushInterval;
}

void ShardDisk::Work() {
  if (horizons_.HasWork()) horizons_.Work();
  if (!saver_.HasWork()) return;
  saver_.Work();
  for (int slices = 1; slices < kUrgentSlicesMax && saver_.HasUrgentWork(); ++slices) saver_.Work();
}

void ShardDisk::Close() {
  closing_ = true;
  stream_.CheckAllFiles();
  closing_from_ = stream_.position();
  failures_while_closing_ = 0;
  progressed_at_ = next_beat_ = context_.clock.Now();
  if (!AwaitsMap()) return;
  // Nothing has changed since the load. But a map that has not come yet may already have this
  // incarnation in its ancestor's place, so the next must be the heir of both.
  closed_at_ = 0;
  // Until some coordinator has taken this program on, the old one must be able to start again.
  if (format1_ends_at_ == stream_.position() && context_.map.version() == 0) return;
  if (!inheritance_.CanPassOnLineage() || Planted("disk.forgets_a_short_life")) return;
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
  std::vector<Item> items;
  item::Closed closed{.incarnations = inheritance_.Lineage()};
  for (const Slot slot : kAllSlots.Each()) {
    const Copy* copy = tablets_.slots()[slot].copy.get();
    for (; copy != nullptr; copy = copy->older.get()) {
      ++closed.copies;
      if (copy->lacks_tail) closed.lacking_tails.push_back({slot, copy->id});
      if (copy->pending.empty()) continue;
      closed.with_tails.push_back({slot, copy->id});
      items.emplace_back(item::Tail{closed.with_tails.back(), copy->pending});
    }
  }
  if (missing_files_.Matter()) closed.copies += item::Closed::kBesideAMissingFile;
  items.emplace_back(std::move(closed));
  stream_.AddAll(items);
  closed_at_ = stream_.position();
}

// In the other cases the files tell a load more than the copies do.
std::optional<ClosedStream> ShardDisk::AsClosed() const {
  if (!IsClosed() || AwaitsMap() || missing_files_.MayMatter() ||
      stream_.position() != *closed_at_ || stream_.end().position != *closed_at_) {
    return std::nullopt;
  }
  return ClosedStream{stream_.end(), saver_.PeakBytes()};
}

std::string ShardDisk::Trouble() const {
  std::string trouble = stream_.Trouble(context_.clock.Now());
  if (trouble.empty() && IsWriting() && saver_.IsBehindOnDisk()) {
    return std::string(kDiskIsCatchingUp);
  }
  return trouble;
}

DiskStatus ShardDisk::Status() {
  DiskStatus status = inheritance_.Status();
  status.complaints = complaints_;
  status.trouble = Trouble();
  status.state = IsClosed() ? DiskState::kClosed : DiskState::kOpen;
  status.is_blank = stream_.done() == 0 && status.trouble.empty();
  status.bytes = saver_.StreamBytes();
  if (status.failed_after != 0 && tablets_.slots().loaded_count() > 0) {
    status.complaints.emplace_back(
        "the disk was failing when the server last served, and lacks its last writes");
  }
  // It is no trouble, which would refuse a shutdown: the disk works, and a stop waits for it.
  if (saver_.LongestWaitForASweep() >= kDiskLagAlarm) {
    status.complaints.emplace_back("the disk has yet to save some copies that were pulled");
  }
  if (bases_.AnyOverdue()) {
    status.complaints.emplace_back(
        "no disk has confirmed that it has the older writes of some slots that are being copied "
        "here");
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

OnDisk ShardDisk::StateOf(SlotRange slots) {
  if (stream_.IsFailing()) return OnDisk::kNo;
  if (!IsWorking()) return OnDisk::kSoon;
  if (saver_.HasSaved(slots)) return OnDisk::kYes;
  // Once a member that is back has caught up, only this sync keeps its tablet from settling.
  const Tablet* tablet = context_.map.FindTablet(slots.first);
  if (tablet != nullptr && !tablet->returned.empty() && IsWriting() &&
      saver_.HasBefore(stream_.position(), slots)) {
    sync_answers_.SyncAndReport();
  }
  return OnDisk::kSoon;
}

}  // namespace gimbal
