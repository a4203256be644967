#include "coordinator/decide/commit_notes.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

// Two reports later. A disk that is further behind than this has raised its alarm.
constexpr Duration kDueAfter = 2 * kLoadInterval - kLoadInterval / 5;
constexpr Duration kNoteInterval = 2s;

// Any other report is late, and may be of writes that a recovery has given up.
bool IsOfALiveLog(const Tablet& tablet, Version commit) {
  if (Planted("loss.notes_only_the_latest_epoch")) return EpochOf(commit) == tablet.epoch;
  return EpochOf(commit) == tablet.epoch ||
         std::ranges::count(tablet.history, EpochOf(commit), &Membership::epoch) > 0;
}

}  // namespace

CommitNotes::CommitNotes(const Context& context, const Notes& notes)
    : context_(context), record_(notes), slots_(kSlotCount) {
  if (Planted("loss.forgets_commit_notes")) return;
  for (const Slot slot : kAllSlots.Each()) {
    const auto [due, noted_at] = record_.loaded()[slot];
    slots_[slot] = {due, due, noted_at};
  }
}

void CommitNotes::Take(NodeId from, const LoadReport& report) {
  const Instant now = context_.clock.Now();
  for (const auto& [slots, commit, last_write] : report.commits) {
    // A proposal may have split the tablet whose log this is.
    for (const Tablet& tablet : context_.map().Overlapping(slots)) {
      if (!IsOfALiveLog(tablet, commit)) continue;
      if (from != tablet.Owner() && Planted("loss.notes_only_owners")) continue;
      // Rounded, so that a tablet takes few ranges, though it is reported in parts. An earlier
      // epoch does not know whether the next has begun to write.
      const WallMs at = EpochOf(commit) == tablet.epoch ? report.commits_at / 1000 * 1000 : 0;
      for (const Slot slot : slots.Intersect(tablet.slots).Each()) {
        Add({commit, last_write == Version{} ? commit : last_write, at, now}, slots_[slot]);
      }
    }
  }
  // Another member may have reported pending entries that this one never got.
  for (const CommitPoint& end : report.log_ends) {
    for (const Slot slot : end.slots.Each()) {
      for (Sample& sample : slots_[slot].recent) {
        if (EpochOf(sample.commit) != EpochOf(end.commit)) continue;
        sample.commit = std::min(sample.commit, end.commit);
        sample.last_write = std::min(sample.last_write, end.commit);
      }
    }
  }
}

void CommitNotes::Add(const Sample& latest, SlotNote& note) {
  for (const Sample& sample : note.recent) {
    if (latest.heard_at - sample.heard_at < kDueAfter || sample.commit < note.commit) continue;
    // A new member may know only that the last write was before it joined.
    const bool is_unwritten_since = sample.last_write <= note.commit;
    note.due = is_unwritten_since ? std::min(note.due, sample.last_write) : sample.last_write;
    note.commit = sample.commit;
    if (sample.at != 0) note.noted_at = sample.at;
    has_news_ = true;
  }
  if (latest.heard_at - note.recent.back().heard_at < kDueAfter / note.recent.size()) return;
  std::shift_left(note.recent.begin(), note.recent.end(), 1);
  note.recent.back() = latest;
}

void CommitNotes::Review() {
  if (has_news_ && context_.clock.Now() >= next_write_at_) Write();
}

void CommitNotes::Write() {
  has_news_ = false;
  next_write_at_ = context_.clock.Now() + kNoteInterval;
  std::vector<NotedCommit> commits;
  commits.reserve(slots_.size());
  for (const SlotNote& note : slots_) commits.push_back({note.due, note.noted_at});
  for (auto& [name, value] : record_.Write(std::move(commits))) {
    context_.draft.PutNote(name, std::move(value));
  }
}

void CommitNotes::LowerTo(std::span<const Cut> cuts) {
  if (Planted("loss.expects_what_it_gave_up")) return;
  for (const Cut& cut : cuts) {
    for (const Slot slot : cut.slots.Each()) {
      SlotNote& note = slots_[slot];
      note.due = std::min(note.due, cut.version);
      note.commit = note.due;
      note.recent = {};
    }
  }
  record_.StartAfresh();
  Write();
}

void CommitNotes::Measure(Cut& cut) const {
  cut.noted_at = slots_[cut.slots.first].noted_at;
  // A backup hears of an epoch's start only with its first write.
  const Version reached = std::max({cut.version, cut.unwritten_through, StartOf(cut.installed)});
  for (const Slot slot : cut.slots.Each()) {
    cut.is_behind |= reached < slots_[slot].due;
    cut.noted_at = std::min(cut.noted_at, slots_[slot].noted_at);
  }
  // A disk is not written while its tablets are idle, so the note may be later.
  const bool reaches_the_note = cut.has_copy && !cut.is_behind;
  cut.whole_as_of = std::max(cut.saved_at, reaches_the_note ? cut.noted_at : 0);
}

}  // namespace gimbal::coordination
