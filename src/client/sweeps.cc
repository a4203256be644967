#include "client/sweeps.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "base/slot.h"

namespace gimbal::client {
namespace {

// Enough for each round trip to carry a few thousand deletions.
constexpr size_t kSlotsFlushedAtOnce = 64;

constexpr Result kMisfit{.outcome = Outcome::kRefused,
                         .error = "ERR the reply does not fit the request"};

Client::Timeout TimeoutOfAStep(Client::Timeout timeout, const Client::TimeLeft& time_left) {
  return time_left ? std::max<Duration>(time_left(), 1ms) : timeout;
}

// A step is a read, so it goes to a member that has every key, if there is one.
// It is submitted when another has just ended, so the router has room for it.
class Count : public std::enable_shared_from_this<Count> {
 public:
  Count(Router& router, Client::Timeout timeout, Client::TimeLeft time_left, Client::Callback done)
      : router_(router),
        timeout_(timeout),
        time_left_(std::move(time_left)),
        done_(std::move(done)) {}

  bool CountFrom(Slot slot) {
    const std::array<std::string_view, 2> words{"SLOTCOUNT", ShortKeyOf(slot)};
    return router_.Submit(
        {.verb = Verb::kRead,
         .key = words[1],
         .timeout = TimeoutOfAStep(timeout_, time_left_),
         .words = words},
        [self = shared_from_this(), slot](const Result& result) { self->Add(slot, result); });
  }

 private:
  void Add(Slot first, const Result& result) {
    if (result.outcome != Outcome::kOk) return done_(result);
    const std::vector<Reply>& parts = result.reply->elements;
    if (parts.size() != 2 || parts[1].integer < first) return done_(kMisfit);
    total_.integer += parts[0].integer;
    if (parts[1].integer >= kAllSlots.last) {
      return done_({.outcome = Outcome::kOk, .integer = total_.integer, .reply = &total_});
    }
    if (time_left_ && time_left_() <= Duration{}) {
      return done_({.outcome = Outcome::kTimedOut, .error = "its time has run out"});
    }
    CountFrom(static_cast<Slot>(parts[1].integer + 1));
  }

  Router& router_;
  const Client::Timeout timeout_;
  const Client::TimeLeft time_left_;
  const Client::Callback done_;
  Reply total_{.type = Reply::Type::kInteger};
};

// A cursor is one more than (slot << 32 | a place in the slot), or 0 at the start.
Slot SlotOfCursor(std::string_view text) {
  uint64_t cursor = 0;
  std::from_chars(text.begin(), text.end(), cursor);
  return static_cast<Slot>(
      std::min<uint64_t>((std::max<uint64_t>(cursor, 1) - 1) >> 32, kAllSlots.last));
}

bool IsRefusal(const Result& result, std::string_view start) {
  return result.outcome == Outcome::kRefused && result.error.starts_with(start);
}

// Scans to the next slot that has a key, empties that one and some after it, and scans on.
class Flush : public std::enable_shared_from_this<Flush> {
 public:
  Flush(Router& router, Client::Timeout timeout, Client::TimeLeft time_left, Client::Callback done)
      : router_(router),
        timeout_(timeout),
        time_left_(std::move(time_left)),
        done_(std::move(done)) {}

  // A plain scan hides keys from some logins. With TOFLUSH each server refuses those instead.
  bool ScanFrom(std::string_view cursor) {
    const std::array<std::string_view, 5> scan{"SCAN", cursor, "TOFLUSH", "COUNT", "1"};
    return ScanCluster(router_, scan, StepTimeout(),
                       [self = shared_from_this()](const Result& result) { self->OnScan(result); });
  }

 private:
  Client::Timeout StepTimeout() const { return TimeoutOfAStep(timeout_, time_left_); }

  void OnScan(const Result& result) {
    if (IsRefusal(result, "NOPERM") && !has_begun_deleting_) return done_(result);
    if (!NoteOutcome(result)) return Finish();
    if (tablets_.empty()) NoteTablets();
    const std::string_view cursor = result.reply->elements[0].text;
    const std::vector<Reply>& keys = result.reply->elements[1].elements;
    if (!keys.empty()) {
      next_slot_ = SlotOfKey(keys[0].text);
      has_begun_deleting_ = true;
      deleted_any_ = false;
      while (next_slot_ < kSlotCount && in_flight_ < kSlotsFlushedAtOnce && router_.room() > 0) {
        Empty(next_slot_++, 0);
      }
    } else if (cursor == "0") {
      Finish();
    } else {
      ScanFrom(cursor);
    }
  }

  void NoteTablets() {
    const Duration now = router_.environment().now().time_since_epoch();
    for (Slot slot = 0; slot < kSlotCount; ++slot) {
      const WritePlace place = router_.routes().PlaceOf(slot);
      if (slot > 0 && place.tablet_first < slot && place.epoch == tablets_.back().epoch) {
        tablets_.back().tablet_last = slot;
      } else {
        tablets_.push_back({slot, slot, slot, place.epoch, /*after=*/0, now});
      }
    }
  }

  // WAITAOF must cover the slots that were found empty too: what emptied them may be on no disk.
  void CoverEverySlot() {
    for (WritePlace place : tablets_) {
      for (; place.slot <= place.tablet_last; ++place.slot) written_.push_back(place);
    }
    // A write that is added after one of a later epoch would get a range of its own.
    std::ranges::stable_sort(written_, {}, &WritePlace::epoch);
    router_.writes().Add({.outcome = Outcome::kOk, .written = written_});
  }

  void Empty(Slot slot, int64_t cursor) {
    const std::string position = std::to_string(cursor);
    const std::array<std::string_view, 3> words{"SLOTFLUSH", ShortKeyOf(slot), position};
    ++in_flight_;
    router_.Submit(
        {.verb = Verb::kWrite, .key = words[1], .timeout = StepTimeout(), .words = words},
        [self = shared_from_this(), slot](const Result& result) { self->OnEmptied(slot, result); });
  }

  void OnEmptied(Slot slot, const Result& result) {
    --in_flight_;
    written_.insert(written_.end(), result.written.begin(), result.written.end());
    if (IsRefusal(result, "OOM")) {
      // A full server refuses to store the reply of a step that deletes nothing.
      next_slot_ = std::min(next_slot_, slot);
      lacked_memory_ = result.error;
    } else if (NoteOutcome(result)) {
      deleted_any_ |= result.reply->elements[1].integer > 0;
      const int64_t cursor = result.reply->elements[0].integer;
      if (cursor != 0) return Empty(slot, cursor);
    }
    if (in_flight_ > 0) return;
    const std::string refusal = std::exchange(lacked_memory_, {});
    if (!refusal.empty() && !deleted_any_)
      NoteOutcome({.outcome = Outcome::kRefused, .error = refusal});
    if (!error_.empty() || next_slot_ == kSlotCount) return Finish();
    ScanFrom(std::to_string((uint64_t{next_slot_} << 32) + 1));
  }

  // Returns false if this step or an earlier one has failed.
  bool NoteOutcome(const Result& result) {
    if (result.outcome != Outcome::kOk || result.reply->elements.size() < 2) {
      error_ = "only some keys may have been deleted: " + std::string(result.error);
    } else if (generation_ != router_.generation()) {
      error_ = "the flush is left to the parent of this process";
    } else if (time_left_ && time_left_() <= Duration{}) {
      error_ = "only some keys may have been deleted: its time has run out";
    }
    return error_.empty();
  }

  void Finish() {
    if (!error_.empty())
      return done_({.outcome = Outcome::kUncertain, .error = error_, .written = written_});
    CoverEverySlot();
    const Reply ok{.type = Reply::Type::kStatus, .text = "OK"};
    done_({.outcome = Outcome::kOk, .value = ok.text, .reply = &ok, .written = written_});
  }

  Router& router_;
  const Client::Timeout timeout_;
  const Client::TimeLeft time_left_;
  const uint64_t generation_ = router_.generation();
  const Client::Callback done_;
  Slot next_slot_ = 0;
  size_t in_flight_ = 0;
  bool has_begun_deleting_ = false;
  std::string error_;
  // Since the last scan. Slots that were refused for lack of memory are scanned again, as long as
  // there is progress.
  bool deleted_any_ = false;
  std::string lacked_memory_;
  std::vector<WritePlace> written_;
  // As of the first scan, so that a recovery during the flush shows.
  std::vector<WritePlace> tablets_;
};

}  // namespace

bool ScanCluster(Router& router, Words command, Client::Timeout timeout, Client::Callback done) {
  std::vector<std::string_view> words{"GIMBAL"};
  words.insert(words.end(), command.begin(), command.end());
  const Slot slot = command.size() > 1 ? SlotOfCursor(command[1]) : 0;
  return router.Submit(
      {.verb = Verb::kAskServer, .key = ShortKeyOf(slot), .timeout = timeout, .words = words},
      std::move(done));
}

bool CountClustersKeys(Router& router, Client::Timeout timeout, Client::TimeLeft time_left,
                       Client::Callback done) {
  return std::make_shared<Count>(router, timeout, std::move(time_left), std::move(done))
      ->CountFrom(0);
}

bool FlushCluster(Router& router, Client::Timeout timeout, Client::TimeLeft time_left,
                  Client::Callback done) {
  return std::make_shared<Flush>(router, timeout, std::move(time_left), std::move(done))
      ->ScanFrom("0");
}

}  // namespace gimbal::client
