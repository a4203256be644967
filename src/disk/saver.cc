#include "disk/saver.h"

#include <algorithm>
#include <limits>

#include "base/marks.h"
#include "disk/horizons.h"
#include "tablet/log/replica.h"

namespace gimbal {
namespace {

constexpr size_t kSliceBytes = 32 * 1024;
// What docs/installing.md asks operators to allow for.
constexpr size_t kAllowedTimesMemory = 4;
constexpr size_t kImageBytes = 64;
constexpr size_t kOverdueTimesHeld = 3;
constexpr int64_t kCreditMax = 4 * 1024 * 1024;
constexpr StreamPosition kNever = std::numeric_limits<StreamPosition>::max();

}  // namespace

Saver::Saver(Context& context, SlotTable& slots, StreamWriter& stream, Bases& bases,
             const DiskLimits& limits, const std::vector<Copy*>& images, size_t peak_bytes)
    : context_(context),
      slots_(slots),
      stream_(stream),
      bases_(bases),
      limits_(limits),
      history_(context.pool, context.store),
      complete_from_(kSlotCount, kNever) {
  history_.Note(peak_bytes, stream_.position());
  for (Copy* copy : images) {
    if (copy->saved.run != 0) copy->saved.run = stream_.run();
    images_.push_back({NameOf(*copy), copy->saved.image_at, copy->saved.run});
    if (copy->IsComplete() && slots_[copy->slot].copy.get() == copy) complete_from_[copy->slot] = 0;
    if (!copy->IsComplete()) bases_.Await(*copy);
  }
  ForgetReplacedImages();
}

bool Saver::Follows(const Copy& copy) const {
  const uint64_t run = stream_.run();
  return run != 0 && (copy.saved.run == run ||
                      (sweep_ && sweep_->image.run == run && sweep_->image.copy.id == copy.id));
}

size_t Saver::AddWithTail(const Item& item, const Copy& copy) {
  item::Tail tail{NameOf(copy)};
  size_t bytes = 0;
  const auto add = [&](const Entry& entry) {
    if (entry.slot != copy.slot) return;
    tail.entries.push_back(entry);
    bytes += entry.records.size() + kImageBytes;
  };
  const Replica* replica = slots_[copy.slot].replica;
  if (replica != nullptr && replica->ref().epoch == copy.installed) {
    std::ranges::for_each(replica->log().entries(), add);
  } else {
    std::ranges::for_each(copy.pending, add);
  }
  if (tail.entries.empty() || Planted("disk.logs_no_tails")) {
    stream_.Add(item);
    return 0;
  }
  stream_.AddTogether(item, std::move(tail));
  return bytes;
}

void Saver::SaveStalledEntries(const Replicas& replicas) {
  std::map<TabletRef, LogEnds> known = std::exchange(log_ends_, {});
  std::map<Slot, item::Tail> tails;
  for (const Replica& replica : replicas.All()) {
    // An owner applies an entry before it acknowledges it.
    if (replica.IsOwner() || replica.log().empty()) continue;
    const LogEnds ends = known[replica.ref()];
    log_ends_[replica.ref()] = {ends.latest, replica.last()};
    for (const Entry& entry : replica.log().entries()) {
      if (entry.version > ends.latest) break;
      if (entry.version > ends.earlier) tails[entry.slot].copy = NameOf(*slots_[entry.slot].copy);
    }
    for (const Entry& entry : replica.log().entries()) {
      const auto tail = tails.find(entry.slot);
      if (tail != tails.end()) tail->second.entries.push_back(entry);
    }
  }
  if (Planted("disk.forgets_stalled_entries")) return;
  for (auto& [slot, tail] : tails) {
    if (Follows(*slots_[slot].copy)) stream_.Add(std::move(tail));
  }
}

void Saver::AddImage(const Copy& copy, bool swept) {
  images_.push_back({NameOf(copy), stream_.position(), stream_.run()});
  const Version through = slots_[copy.slot].CommitOf(copy);
  const item::Image image{.copy = NameOf(copy),
                          .installed = copy.installed,
                          .since = copy.since,
                          .through = through,
                          .record_count = static_cast<uint32_t>(copy.records->IndexSize()),
                          .swept = swept,
                          .provisional = copy.saved.base == Copy::Base::kAwaited &&
                                         !Planted("disk.saves_a_span_before_its_base"),
                          .last_write = copy.last_write,
                          .voids = copy.voids,
                          .as_of = stream_.commit_points().TimeOf(copy),
                          .thinned_through = copy.thinned_through};
  // What was logged of its pending entries goes with the files before this image.
  const size_t tail_bytes = AddWithTail(image, copy);
  images_.back().tail_bytes = tail_bytes;
  tail_bytes_ += tail_bytes;
  allowance_ -= static_cast<int64_t>(tail_bytes);
}

void Saver::OnStarted(Copy& copy) {
  complete_from_[copy.slot] = kNever;
  if (Planted("disk.dates_a_copy_when_it_starts")) copy.as_of = context_.clock.WallNow();
  copy.saved = {.image_at = stream_.position(), .since = copy.since};
  if (copy.IsComplete()) {
    SetHorizon(copy.through, copy);
  } else {
    copy.saved.base = Copy::Base::kAwaited;
    bases_.Await(copy);
  }
  if (stream_.run() == 0) {
    images_.push_back({NameOf(copy), copy.saved.image_at, 0});
    return;
  }
  AddImage(copy, false);
  FinishImage(copy, images_.back());
}

void Saver::OnApplied(const Copy& copy, const Entry& entry) {
  catch_up_room_.OnWrite(entry.records.size());
  if (!Follows(copy)) return;
  const StreamPosition before = stream_.position();
  stream_.Add(item::Applied{NameOf(copy), entry.version, entry.records});
  copy.saved.last_write_ends_at = stream_.position();
  // An incomplete copy also gets records by pulling, and those are not logged.
  if (sweep_ && sweep_->image.copy == NameOf(copy) && copy.IsComplete()) {
    const Version before_it{static_cast<uint64_t>(entry.version) - 1};
    sweep_->wanted.through = std::min(sweep_->wanted.through, before_it);
  }
  credit_ = std::min<int64_t>(credit_ + (stream_.position() - before), kCreditMax);
  history_.Note(context_.store.NeededBytes(), stream_.position());
}

// A load could not hold the whole old copy beside the new one either.
void Saver::OnThinned(const Copy& copy, std::string_view keys) {
  if (Follows(copy)) stream_.Add(item::Thinned{NameOf(copy), copy.thinned_through, keys});
}

void Saver::OnAdvanced(const Copy& copy) {
  const WallMs as_of = stream_.commit_points().TimeOf(copy);
  Find(NameOf(copy))->as_of = as_of;
  if (Follows(copy)) {
    AddWithTail(item::Advanced{NameOf(copy), copy.installed, copy.through, copy.voids, as_of},
                copy);
  }
  if (slots_[copy.slot].copy.get() != &copy || Planted("disk.vouches_for_an_unsaved_epoch")) return;
  const bool is_whole = HasImageInThisRun(copy) && copy.saved.since == Version{};
  complete_from_[copy.slot] = is_whole ? stream_.position() : kNever;
}

void Saver::OnCompleted(const Copy& copy, bool by_pulling) {
  if (Planted("disk.forgets_pulled_records")) return;
  // The changes were folded in as an entry, so a member that comes back need not write all it has.
  if (!by_pulling && HasImageInThisRun(copy) && copy.saved.since == Version{} &&
      copy.older == nullptr && !abandoned_.contains(copy.slot)) {
    Mark("disk.kept_the_image_of_a_folded_copy");
    complete_from_[copy.slot] = stream_.position();
    return;
  }
  completed_.push_back({NameOf(copy), context_.clock.Now(), by_pulling});
}

void Saver::OnDropped(const Copy& copy) {
  // It may have been folded into an older copy, whose next image will be the first with its writes.
  const Copy* heir = slots_[copy.slot].copy.get();
  while (heir != nullptr && (heir->id > copy.id || heir->installed < copy.installed))
    heir = heir->older.get();
  if (heir != nullptr && !HasImageInThisRun(*heir)) {
    abandoned_.emplace(copy.slot, copy.id);
    if (stream_.run() != 0) stream_.Add(item::Abandoned{NameOf(copy)});
  } else if (stream_.run() != 0) {
    stream_.Add(item::Dropped{NameOf(copy)});
  }
  ForgetReplacedImages();
}

void Saver::Allow(size_t bytes) { allowance_ = static_cast<int64_t>(bytes); }

// Between runs every copy is behind, even one whose saved run is 0 too.
bool Saver::IsCatchingUp() const {
  if (images_.empty()) return false;
  return stream_.run() == 0 || Find(images_.front().copy)->saved.run != stream_.run();
}

bool Saver::WantsToSweep() const {
  if (stream_.run() == 0) return false;
  // Even if the shard has no copy left, since only Work() takes dropped copies off this list.
  if (!completed_.empty()) return true;
  if (images_.empty()) return false;
  if (sweep_ || IsCatchingUp() || HasTooMuchHistory()) return true;
  // Under steady writes the stream settles at twice what it holds. The second limit is for data
  // that has gone away.
  const size_t held = HeldBytes();
  return ExcessBytes() > (credit_ > 0 ? held + held / 4 : kOverdueTimesHeld * held);
}

size_t Saver::HeldBytes() const {
  return context_.store.LiveBytes() + images_.size() * kImageBytes + tail_bytes_;
}

size_t Saver::ExcessBytes() const {
  return StreamBytes() - std::min(StreamBytes(), limits_.slack_bytes);
}

bool Saver::IsOverdue() const { return ExcessBytes() > kOverdueTimesHeld * HeldBytes(); }

bool Saver::IsLongerThanAllowed(size_t memory_bytes) const {
  return ExcessBytes() > kAllowedTimesMemory * std::max(HeldBytes(), memory_bytes);
}

// Sweeps leave most of the backlog for entries. A slice ends with a whole record, and one that
// overfilled the backlog would end every run at the same place.
bool Saver::HasRoomForASlice() const {
  const size_t backlog = stream_.Backlog();
  if (backlog > limits_.backlog_bytes / 4) return false;
  return !sweep_ || backlog < limits_.block_bytes ||
         backlog + sweep_->next_slice_bytes + limits_.block_bytes <= limits_.backlog_bytes;
}

bool Saver::HasWork() const {
  return (allowance_ > 0 || IsOwed()) && HasRoomForASlice() && WantsToSweep();
}

bool Saver::HasUrgentWork() const { return IsOwed() && IsOverdue() && HasWork(); }

void Saver::BeginSweep(const Copy& copy) {
  AddImage(copy, true);
  sweep_ = {images_.back(), copy.since, static_cast<int64_t>(copy.records->MemoryBytes())};
}

void Saver::Work() {
  if (!sweep_) {
    const Copy* next = Find(completed_.empty() ? images_.front().copy : completed_.front().copy);
    if (next == nullptr) return completed_.pop_front();
    BeginSweep(*next);
  }
  Copy* copy = Find(sweep_->image.copy);
  // A copy that became complete has let go of tombstones that the image would need.
  if (copy == nullptr || sweep_->image.run != stream_.run() || copy->since != sweep_->since) {
    Mark("disk.abandoned_a_sweep");
    sweep_.reset();
    return;
  }
  scratch_.clear();
  LogCursor cursor = sweep_->cursor;
  const bool last = copy->records->Export(cursor, kSliceBytes, sweep_->wanted, scratch_);
  sweep_->next_slice_bytes = scratch_.size();
  if (scratch_.size() > 2 * kSliceBytes && !HasRoomForASlice()) return;
  sweep_->next_slice_bytes = 0;
  sweep_->cursor = cursor;
  if (last && copy->horizon != Version{}) {
    stream_.AddTogether(item::Horizon{copy->horizon}, item::Swept{last, scratch_});
  } else {
    stream_.Add(item::Swept{last, scratch_});
  }
  const auto cost = static_cast<int64_t>(scratch_.size() + kImageBytes);
  history_.Note(context_.store.NeededBytes(), stream_.position());
  sweep_->bytes_left -= cost;
  allowance_ -= cost;
  credit_ = std::max(credit_ - cost, -kCreditMax);
  if (last) EndSweep(*copy, *std::exchange(sweep_, std::nullopt));
}

void Saver::EndSweep(Copy& copy, const Sweep& sweep) {
  if (!completed_.empty() && completed_.front().copy == NameOf(copy)) completed_.pop_front();
  if (copy.saved.run != sweep.image.run) caught_up_at_ = stream_.position();
  FinishImage(copy, sweep.image);
  if (!copy.IsComplete()) return;
  slots_.FreeOlderThan(copy);
  if (slots_[copy.slot].copy.get() != &copy) return;
  for (auto old = abandoned_.extract(copy.slot); old; old = abandoned_.extract(copy.slot)) {
    if (stream_.run() != 0) stream_.Add(item::Dropped{{copy.slot, old.mapped()}});
  }
}

void Saver::FinishImage(Copy& copy, Image image) {
  Copy::Saved& saved = copy.saved;
  if (saved.run != image.run || saved.since != copy.since)
    saved.last_write_ends_at = stream_.position();
  saved.run = image.run;
  saved.image_at = image.at;
  saved.since = copy.since;
  if (copy.IsComplete()) saved.base = Copy::Base::kSynced;
  if (copy.IsComplete() && slots_[copy.slot].copy.get() == &copy) {
    complete_from_[copy.slot] = std::min(complete_from_[copy.slot], stream_.position());
  }
  ForgetReplacedImages();
}

bool Saver::IsReplaced(const Image& image) const {
  const Copy* copy = Find(image.copy);
  return copy == nullptr || copy->saved.image_at > image.at ||
         (copy->saved.image_at == image.at && copy->saved.run != image.run);
}

void Saver::ForgetReplacedImages() {
  while (!images_.empty() && IsReplaced(images_.front())) {
    tail_bytes_ -= images_.front().tail_bytes;
    images_.pop_front();
  }
  keeps_everything_ = keeps_everything_ && IsCatchingUp();
  if (!keeps_everything_) needed_from_ = images_.empty() ? stream_.position() : images_.front().at;
  history_.ForgetThrough(needed_from_);
  stream_.SetNeededFrom(keeps_everything_ ? 0 : needed_from_);
  stream_.SetRoomToCatchUp(keeps_everything_ ? RoomForARound() : 0);
}

// The server's other shards write to the same disk.
size_t Saver::RoomForARound() const {
  const size_t committed = context_.pool.Committed();
  const size_t of_server = committed - std::min(committed, context_.pool.Overhead());
  const size_t bytes = std::max(HeldBytes(), of_server);
  return static_cast<size_t>(static_cast<double>(bytes) * catch_up_room_.TimesTheData(HeldBytes()));
}

void Saver::OnBlocksSynced() {
  if (IsBehindOnDisk()) {
    catch_up_room_.OnRoundBegun(context_.clock.Now());
  } else {
    catch_up_room_ = {};
  }
}

void Saver::OnBlocksLost() {
  catch_up_room_.OnFailure(context_.clock.Now());
  keeps_everything_ = !Planted("disk.removes_files_after_a_failure");
  std::ranges::fill(complete_from_, kNever);
  ForgetReplacedImages();
}

Duration Saver::LongestWaitForASweep() const {
  const auto first = std::ranges::find(completed_, true, &Completed::by_pulling);
  return first == completed_.end() ? Duration{} : context_.clock.Now() - first->at;
}

bool Saver::HasBefore(StreamPosition position, SlotRange slots) const {
  return std::ranges::all_of(slots.Each(),
                             [&](Slot slot) { return complete_from_[slot] <= position; });
}

}  // namespace gimbal
