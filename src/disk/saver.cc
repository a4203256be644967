#include "disk/saver.h"

#include <algorithm>
#include <limits>

#include "base/marks.h"
#include "tablet/log/replica.h"

namespace gimbal {
namespace {

constexpr size_t kSliceBytes = 32 * 1024;
// What docs/disk.md asks operators to allow for.
constexpr size_t kAllowedTimesMemory = 4;
constexpr size_t kImageBytes = 64;
constexpr size_t kOverdueTimesHeld = 3;
constexpr int64_t kCreditMax = 4 * 1024 * 1024;
// A disk that still lacks a write after this long has raised an alarm: see StreamWriter::Trouble().
constexpr Duration kYouth = 1600ms;
constexpr StreamPosition kNever = std::numeric_limits<StreamPosition>::max();

CopyName NameOf(const Copy& copy) { return {copy.slot, copy.id}; }

// Only a later recovery has a use for the image of a copy that a recovery has not finished.
Version SinceOnDisk(const Copy& copy) {
  return Planted("disk.image_hides_a_choice") ? copy.since : copy.SinceForALaterRecovery();
}

}  // namespace

Saver::Saver(Context& context, SlotTable& slots, StreamWriter& stream, const DiskLimits& limits,
             const std::vector<Copy*>& images, size_t peak_bytes)
    : context_(context),
      slots_(slots),
      stream_(stream),
      limits_(limits),
      history_(context.pool, context.store),
      complete_from_(kSlotCount, kNever) {
  history_.Note(peak_bytes, stream_.position());
  for (Copy* copy : images) {
    if (copy->saved.run != 0) copy->saved.run = stream_.run();
    images_.push_back({NameOf(*copy), copy->saved.image_at, copy->saved.run});
    if (copy->IsComplete() && slots_[copy->slot].copy.get() == copy) complete_from_[copy->slot] = 0;
    if (copy->is_young) young_.emplace_back(NameOf(*copy), context.clock.Now());
  }
  ForgetReplacedImages();
}

Copy* Saver::Find(const CopyName& name) const {
  Copy* copy = slots_[name.slot].copy.get();
  while (copy != nullptr && copy->id != name.id) copy = copy->older.get();
  return copy;
}

bool Saver::Follows(const Copy& copy) const {
  const uint64_t run = stream_.run();
  return run != 0 && (copy.saved.run == run ||
                      (sweep_ && sweep_->image.run == run && sweep_->image.copy.id == copy.id));
}

size_t Saver::AddWithTail(const Item& item, const Copy& copy) {
  item::Closed tail{.copies = item::Closed::kTail};
  size_t bytes = 0;
  const auto add = [&](const Entry& entry) {
    if (entry.slot != copy.slot) return;
    tail.pending.push_back({copy.id, entry});
    bytes += entry.records.size() + kImageBytes;
  };
  const Replica* replica = slots_[copy.slot].replica;
  if (replica != nullptr && replica->ref().epoch == copy.installed) {
    std::ranges::for_each(replica->log().entries(), add);
  } else {
    std::ranges::for_each(copy.pending, add);
  }
  if (tail.pending.empty() || Planted("disk.logs_no_tails")) {
    stream_.Add(item);
    return 0;
  }
  stream_.AddTogether(item, std::move(tail));
  return bytes;
}

void Saver::SaveStalledEntries(const Replicas& replicas) {
  std::map<TabletRef, LogEnds> known = std::exchange(log_ends_, {});
  std::map<Slot, item::Closed> tails;
  for (const Replica& replica : replicas.All()) {
    // An owner applies an entry before it acknowledges it.
    if (replica.IsOwner() || replica.log().empty()) continue;
    const LogEnds ends = known[replica.ref()];
    log_ends_[replica.ref()] = {ends.latest, replica.last()};
    for (const Entry& entry : replica.log().entries()) {
      if (entry.version > ends.latest) break;
      if (entry.version > ends.earlier) tails[entry.slot].copies = item::Closed::kTail;
    }
    for (const Entry& entry : replica.log().entries()) {
      const auto tail = tails.find(entry.slot);
      if (tail != tails.end()) tail->second.pending.push_back({slots_[entry.slot].copy->id, entry});
    }
  }
  if (Planted("disk.forgets_stalled_entries")) return;
  for (auto& [slot, tail] : tails) {
    if (Follows(*slots_[slot].copy)) stream_.Add(std::move(tail));
  }
}

void Saver::AddImage(const Copy& copy, bool swept) {
  images_.push_back({NameOf(copy), stream_.position(), stream_.run()});
  const SlotState& state = slots_[copy.slot];
  const item::Image image{.copy = NameOf(copy),
                          .installed = copy.installed,
                          .since = SinceOnDisk(copy),
                          .through = state.CommitOf(copy),
                          .record_count = static_cast<uint32_t>(copy.records->IndexSize()),
                          .swept = swept};
  // What was logged of its pending entries goes with the files before this image.
  const size_t tail_bytes = AddWithTail(image, copy);
  images_.back().tail_bytes = tail_bytes;
  tail_bytes_ += tail_bytes;
  allowance_ -= static_cast<int64_t>(tail_bytes);
  if (slots_.IsTornOrSuspect(copy.slot)) OnTorn(copy.slot);
  OnRestsOn(copy);
}

void Saver::OnTorn(Slot slot) {
  if (stream_.run() == 0 || Planted("disk.forgets_torn_slots")) return;
  const CopyName content{slot, slots_.IsTornOrSuspect(slot) ? 2U : 1U};
  stream_.Add(item::Closed{.copies = item::Closed::kTorn, .lacking_tails = {content}});
}

void Saver::OnRestsOn(const Copy& copy) {
  if (copy.IsComplete() || copy.rests_on == kUnknownWrite || stream_.run() == 0) return;
  const CopyName content{static_cast<Slot>(copy.is_young),
                         static_cast<uint64_t>(copy.rests_on) + 1};
  stream_.Add(
      item::Closed{.copies = item::Closed::kRestsOn, .lacking_tails = {NameOf(copy), content}});
}

void Saver::NoteGrownCopies(Instant now) {
  item::Closed note{.copies = item::Closed::kGrown};
  for (; !young_.empty() && young_.front().second <= now; young_.pop_front()) {
    const CopyName name = young_.front().first;
    Copy* copy = Find(name);
    if (copy == nullptr || Planted("disk.copies_stay_young")) continue;
    // One that a crash has cut short gets no older, so that a second recovery chooses as the first.
    if (copy->lacks_tail && !Planted("disk.crashed_copies_grow")) {
      young_.emplace_back(name, now + kYouth);
      continue;
    }
    copy->is_young = false;
    note.lacking_tails.push_back(name);
  }
  if (!note.lacking_tails.empty() && stream_.run() != 0) stream_.Add(std::move(note));
}

void Saver::OnStarted(Copy& copy) {
  complete_from_[copy.slot] = kNever;
  if (copy.is_young) young_.emplace_back(NameOf(copy), context_.clock.Now() + kYouth);
  if (stream_.run() == 0) {
    copy.saved = {.run = 0, .image_at = stream_.position()};
    images_.push_back({NameOf(copy), copy.saved.image_at, 0});
    return;
  }
  AddImage(copy, false);
  FinishImage(copy, images_.back());
}

void Saver::OnApplied(const Copy& copy, const Entry& entry) {
  if (!Follows(copy)) return;
  const StreamPosition before = stream_.position();
  stream_.Add(item::Applied{NameOf(copy), entry.version, entry.records});
  // An incomplete copy also gets records by pulling, and those are not logged.
  if (sweep_ && sweep_->image.copy == NameOf(copy) && copy.IsComplete()) {
    const Version before_it{static_cast<uint64_t>(entry.version) - 1};
    sweep_->wanted.through = std::min(sweep_->wanted.through, before_it);
  }
  credit_ = std::min<int64_t>(credit_ + (stream_.position() - before), kCreditMax);
  history_.Note(context_.store.NeededBytes(), stream_.position());
}

void Saver::OnAdvanced(const Copy& copy) {
  if (Follows(copy)) AddWithTail(item::Advanced{NameOf(copy), copy.installed, copy.through}, copy);
}

void Saver::OnCompleted(const Copy& copy, bool by_pulling) {
  if (Planted("disk.forgets_pulled_records")) return;
  completed_.push_back({NameOf(copy), context_.clock.Now(), by_pulling});
}

void Saver::OnDropped(const Copy& copy) {
  if (stream_.run() != 0) stream_.Add(item::Dropped{NameOf(copy)});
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

// Sweeps leave most of the backlog for entries.
bool Saver::HasWork() const {
  return (allowance_ > 0 || IsOwed()) && stream_.Backlog() <= limits_.backlog_bytes / 4 &&
         WantsToSweep();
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
  const bool last = copy->records->Export(sweep_->cursor, kSliceBytes, sweep_->wanted, scratch_);
  stream_.Add(item::Swept{last, scratch_});
  const auto cost = static_cast<int64_t>(scratch_.size() + kImageBytes);
  history_.Note(context_.store.NeededBytes(), stream_.position());
  sweep_->bytes_left -= cost;
  allowance_ -= cost;
  credit_ = std::max(credit_ - cost, -kCreditMax);
  if (!last) return;

  const Sweep sweep = *std::exchange(sweep_, std::nullopt);
  if (!completed_.empty() && completed_.front().copy == NameOf(*copy)) completed_.pop_front();
  if (copy->saved.run != sweep.image.run) caught_up_at_ = stream_.position();
  FinishImage(*copy, sweep.image);
  if (!copy->IsComplete()) return;
  slots_.FreeOlderThan(*copy);
  const bool is_members = slots_[copy->slot].copy.get() == copy && !copy->loaded;
  if (is_members) slots_.ClearSuspect(copy->slot);
}

void Saver::FinishImage(Copy& copy, Image image) {
  copy.saved = {.run = image.run, .image_at = image.at};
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

// The server's other shards write to the same disk. A quarter more is for the writes meanwhile.
size_t Saver::RoomForARound() const {
  const size_t committed = context_.pool.Committed();
  const size_t of_server = committed - std::min(committed, context_.pool.Overhead());
  const size_t bytes = std::max(HeldBytes(), of_server);
  return bytes + bytes / 4;
}

void Saver::OnBlocksLost() {
  keeps_everything_ = !Planted("disk.removes_files_after_a_failure");
  std::ranges::fill(complete_from_, kNever);
  ForgetReplacedImages();
}

Duration Saver::LongestWaitForASweep() const {
  const auto first = std::ranges::find(completed_, true, &Completed::by_pulling);
  return first == completed_.end() ? Duration{} : context_.clock.Now() - first->at;
}

bool Saver::HasSaved(SlotRange slots) const {
  return std::ranges::all_of(slots.Each(),
                             [&](Slot slot) { return complete_from_[slot] <= stream_.done(); });
}

}  // namespace gimbal
