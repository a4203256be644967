#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>

#include "tablet/fill/donor_choice.h"
#include "tablet/fill/fill.h"
#include "tablet/fill/pull_patience.h"
#include "tablet/fill/pull_window.h"

namespace gimbal {

// Completes a shard's copies, with as many pulls in flight as the window allows, spread
// over slots and donors.
class BulkPuller {
 public:
  BulkPuller(Context& context, SlotTable& slots, Fills& fills)
      : context_(context), slots_(slots), fills_(fills), donors_(context) {}

  void OnChunk(NodeId from, const SlotChunk& chunk);
  void OnEcho(NodeId from, const Echo& echo);
  void OnSize(const SizeReply& reply);

  // Has the next Advance() look again: most turns change nothing, and should cost nothing.
  void Wake() { wake_at_ = Instant::min(); }
  // Starts the pulls that may start now.
  void Advance();
  void Tick(Instant now);
  Instant NextDeadline() const { return wake_at_; }

  // Background work: finishes the slots that have come as segments, a slice at a time.
  bool HasWork() const;
  void Work();

  // Its latest pull was for a tablet that has only one copy, or for a fill that is pressed.
  bool IsPressed() const { return is_pressed_ && !pulls_.empty(); }
  // For how long it has gone on asking without getting a single chunk.
  Duration AskedInVainFor() const { return std::max(Duration{}, asked_at_ - answered_at_); }
  size_t WindowBytes() const { return window_.bytes(); }

 private:
  struct Pull {
    TabletRef tablet;
    NodeId donor;
    // Those not yet finished; the donor is at the first.
    std::deque<SlotTask> tasks;
    // Asked for and not received; negative if a large record came.
    int64_t bytes_due = 0;
    uint32_t chunks_received = 0;
    bool is_capped = false;
    Instant heard_at;
  };
  using Pulls = std::map<uint64_t, Pull>;

  // From the last part of a sweep; see SlotPart.
  struct SweepEnd {
    Version version{};
    Version commit{};
  };
  // A builder that has yet to finish. Its sweep has ended, or else goes on by merging.
  struct Built {
    TabletRef tablet;
    SlotTask task;
    std::optional<SweepEnd> end;
  };

  // The first of `next_fills_`, or null if no fill may pull now.
  Fill* NextFill(Instant now);
  bool MayPull(Fill& fill, Instant now);
  void ChooseNextFills(Instant now);
  void StartPull(Fill& fill, NodeId donor, size_t bytes, Instant now);
  static void Spend(Fill& fill, const Pull& pull, int64_t bytes);
  size_t BytesInFlight() const;
  bool NeedsNoDonor(const SlotTask& task) const;
  SlotAsk AskFor(const SlotTask& task) const;
  void GiveUp(Fill& fill, Slot slot);
  bool MakeRoomBesideLoadedCopies(Fill& fill, Pull& pull, const SlotPart& part);
  size_t BytesUntilReplaced(Slot slot) const;
  bool WouldFillTheServer(const Fill& fill, NodeId donor, const SlotPart& part) const;
  bool MakeRoomInPlace(const Fill& fill, SlotTask& task, const SlotPart& part);
  bool AdmitBesideOldCopy(const Fill& fill, Pull& pull, const SlotPart& part);
  void PutOff(Fill& fill, Pull& pull, const SlotPart& part);
  bool Merge(Fill& fill, Pull& pull, const SlotPart& part);
  bool TakeIn(Fill& fill, SlotTask& task, const SlotPart& part);
  void ChooseWay(SlotTask& task) const;
  void OnSweepBegun(SlotTask& task, const SlotPart& part);
  bool HasRoomToBuild(Slot slot) const;
  static bool GivesUpIfOutrun(SlotTask& task);
  void Seal(Built built);
  // All that the sweep has brought is in the copy.
  void EndSweep(Fill& fill, SlotTask task, SweepEnd end);
  bool HasCaughtUp(Slot slot, Version donors_commit);
  // Puts back the tasks that it did not finish.
  Pulls::iterator End(Pulls::iterator pull, bool answered);

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  DonorChoice donors_;
  PullWindow window_;
  bool is_pressed_ = false;

  // Each gets one pull, in this order. `bytes_to_come_` is as of when they were chosen.
  std::deque<TabletRef> next_fills_;
  size_t bytes_to_come_ = 0;
  Pulls pulls_;
  uint64_t pulls_started_ = 0;
  // In the order in which they will be finished.
  std::deque<Built> built_;
  // Grows while slots turn out small, so that each chunk is full.
  size_t slots_per_pull_ = 4;
  // How much more than it asked for the last pull brought, since a record is never cut.
  size_t excess_bytes_ = 0;
  std::map<NodeId, PullPatience> patience_;
  Instant echo_came_at_;
  // The last tick with a pull in flight; and the last chunk, or the end of the last rest.
  Instant asked_at_;
  Instant answered_at_;
  Instant wake_at_ = Instant::max();
  Instant stuck_retried_at_;
  // The size of a part that was dropped for want of memory.
  size_t room_lacked_ = 0;
  // The slots whose sweeps have begun beside an old copy, and when the last such was admitted.
  std::set<Slot> replacing_;
  Instant admitted_at_;
  // Of the slots that have been put off: what a donor says that a whole copy needs.
  struct SlotSize {
    Instant first_asked_at;
    std::optional<uint64_t> bytes;
  };
  std::map<Slot, SlotSize> sizes_;
};

}  // namespace gimbal
