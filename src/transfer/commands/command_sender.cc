#include "transfer/commands/command_sender.h"

#include <fmt/format.h>

#include <atomic>
#include <memory>
#include <mutex>

#include "transfer/commands/batch.h"
#include "transfer/commands/command_file.h"
#include "transfer/commands/forecast.h"

namespace gimbal::transfer {
namespace {

// Later writes may need the memory that a removal frees.
constexpr uint64_t kHeldForCommandsMax = 1024;

// Makes a Forecast for each slot of a window.
class Forecasting final : public Errand {
 public:
  explicit Forecasting(std::span<Piece> window) : Errand(Access::kReads), window_(window) {}

 private:
  absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) override {
    std::unique_ptr<Forecast>& forecast = forecasts_[slot];
    if (forecast == nullptr) forecast = Begin(slot);
    if (forecast->Ask(cost, job)) return true;
    std::exchange(forecast, nullptr)->Judge();
    return false;
  }
  absl::Status OnReply(Slot slot, const RespValue& reply) override {
    forecasts_[slot]->TakeAnswer(reply);
    return absl::OkStatus();
  }

  std::unique_ptr<Forecast> Begin(Slot slot) {
    constexpr size_t kUsualItemBytes = 64;
    auto forecast = std::make_unique<Forecast>(BytesOf(window_, slot) / kUsualItemBytes);
    SlotItems walk;
    for (std::string_view items; !(items = walk.Peek(window_, slot)).empty();) {
      for (walk.Skip(items.size()); !items.empty();) {
        const CommandItem command = CommandItem::Take(items);
        forecast->Add(command, window_[walk.piece()].steps[command.index]);
      }
    }
    return forecast;
  }

  const std::span<Piece> window_;
  std::vector<std::unique_ptr<Forecast>> forecasts_{kSlotCount};
};

// Sends the commands of one window, wave by wave.
class WaveSender final : private Errand {
 public:
  WaveSender(Courier& courier, std::span<const Piece> window, double share, Progress& progress)
      : Errand(Access::kWrites), courier_(courier), window_(window), progress_(progress) {
    const uint64_t end = window.back().first_number + window.back().steps.size();
    share_of_a_command_ = share / std::max(static_cast<double>(end - window[0].first_number), 1.0);
  }

  absl::Status Send();

 private:
  struct SlotState {
    SlotItems unsent;
    // Its commands up to this number belong to the waves so far, and up to that one are held.
    uint64_t released = 0;
    uint64_t held = 0;
    bool is_in_the_wave = false;
    // Its commands up to this number go one at a time.
    uint64_t alone_through = 0;

    // Of the job in flight.
    struct Sent {
      uint64_t first = 0;
      uint64_t last = 0;
      size_t commands = 0;
      size_t bytes = 0;
      bool is_batch = false;
      SlotItems after;
    } sent;
  };

  absl::Status Plan(const Step& step, uint64_t number);
  void Release(Slot slot, uint64_t number);
  // Sends the wave, and begins the next with what was held.
  absl::Status EndWave();
  absl::Status EndAllWaves();

  absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) override;
  absl::Status OnReply(Slot slot, const RespValue& reply) override;
  absl::Status OnFailure(Slot slot, const client::Result& result,
                         const absl::Status& cause) override;

  struct Numbered {
    uint64_t number = UINT64_MAX;
    CommandItem command;
  };
  // The number is the highest if there is none.
  Numbered TakeCommand(SlotItems& walk, Slot slot) const;
  void NoteFailure(uint64_t number, std::string cause);
  absl::Status WithWhatHasRun();

  Courier& courier_;
  const std::span<const Piece> window_;
  Progress& progress_;
  double share_of_a_command_ = 0;
  std::vector<SlotState> slots_{kSlotCount};

  std::vector<Slot> wave_;
  bool wave_has_a_write_ = false;
  std::vector<Slot> held_;
  uint64_t first_held_ = 0;

  // The lowest number of a command that has failed. No later one is sent.
  std::atomic<uint64_t> failed_ = UINT64_MAX;
  std::mutex cause_mutex_;
  std::string cause_;
};

absl::Status WaveSender::Send() {
  absl::Status status;
  for (const Piece& piece : window_) {
    for (size_t i = 0; i < piece.steps.size() && status.ok() && failed_ == UINT64_MAX; ++i) {
      status = Plan(piece.steps[i], piece.first_number + i);
    }
  }
  if (status.ok()) status = EndAllWaves();
  return failed_ == UINT64_MAX ? status : WithWhatHasRun();
}

absl::Status WaveSender::Plan(const Step& step, uint64_t number) {
  if (step.kind == Step::Kind::kChangesNothing) return absl::OkStatus();
  SlotState& state = slots_[step.slot];
  const bool writes = step.kind == Step::Kind::kWrites;
  if (!held_.empty() &&
      (number > first_held_ + kHeldForCommandsMax || (state.held != 0 && writes))) {
    if (absl::Status ended = EndWave(); !ended.ok()) return ended;
  }
  wave_has_a_write_ |= writes;
  if (state.held != 0 || (wave_has_a_write_ && step.kind == Step::Kind::kRemoves)) {
    if (held_.empty()) first_held_ = number;
    if (std::exchange(state.held, number) == 0) held_.push_back(step.slot);
  } else {
    Release(step.slot, number);
  }
  return step.is_sure ? absl::OkStatus() : EndAllWaves();
}

void WaveSender::Release(Slot slot, uint64_t number) {
  slots_[slot].released = number;
  if (!std::exchange(slots_[slot].is_in_the_wave, true)) wave_.push_back(slot);
}

absl::Status WaveSender::EndWave() {
  // Slots that are neighbours have their items side by side in memory.
  std::ranges::sort(wave_);
  absl::Status delivered = courier_.Deliver(wave_, *this);
  for (const Slot slot : wave_) slots_[slot].is_in_the_wave = false;
  wave_.clear();
  wave_has_a_write_ = false;
  for (const Slot slot : held_) Release(slot, std::exchange(slots_[slot].held, 0));
  held_.clear();
  return delivered;
}

absl::Status WaveSender::EndAllWaves() {
  const absl::Status ended = EndWave();
  return ended.ok() ? EndWave() : ended;
}

WaveSender::Numbered WaveSender::TakeCommand(SlotItems& walk, Slot slot) const {
  const std::string_view items = walk.Peek(window_, slot);
  if (items.empty()) return {};
  std::string_view rest = items;
  const CommandItem command = CommandItem::Take(rest);
  walk.Skip(items.size() - rest.size());
  return {window_[walk.piece()].first_number + command.index, command};
}

absl::StatusOr<bool> WaveSender::MakeJob(Slot slot, size_t cost, Job& job) {
  using enum CommandItem::Carriage;
  SlotState& state = slots_[slot];
  const uint64_t last_allowed = std::min(state.released, failed_ - 1);
  SlotItems walk = state.unsent;
  Numbered next = TakeCommand(walk, slot);
  if (next.number > last_allowed) return false;

  SlotState::Sent& sent = state.sent;
  sent = {.first = next.number,
          .is_batch = next.command.carriage == kBatched && next.number > state.alone_through};
  job.repeats =
      next.command.carriage == kUnnamed ? client::Repeats::kNever : client::Repeats::kByName;
  Batch batch(next.command, job);
  do {
    sent.last = next.number;
    sent.bytes += next.command.words.size();
    sent.after = walk;
    ++sent.commands;
    batch.Add(next.command);
    if (!sent.is_batch || job.cost >= cost) break;
    next = TakeCommand(walk, slot);
  } while (next.number <= last_allowed && next.command.carriage == kBatched);
  sent.is_batch ? batch.Finish() : batch.FinishAsItsOnlyCommand();
  return true;
}

absl::Status WaveSender::OnReply(Slot slot, const RespValue& reply) {
  SlotState& state = slots_[slot];
  if (!state.sent.is_batch || reply.elements.size() != 2) {
    state.unsent = state.sent.after;
    progress_.Add(share_of_a_command_ * static_cast<double>(state.sent.commands),
                  state.sent.commands, state.sent.bytes);
    return absl::OkStatus();
  }
  // The reply counts commands that were joined as one.
  SlotItems walk = state.unsent;
  Numbered next = TakeCommand(walk, slot);
  for (int64_t have_run = reply.elements[0].integer; have_run > 0;) {
    if (next.number == state.sent.last)
      return absl::InternalError("an unexpected reply to TRANSACT");
    state.unsent = walk;
    const Numbered before = std::exchange(next, TakeCommand(walk, slot));
    if (!Batch::Joins(before.command, next.command)) --have_run;
  }
  NoteFailure(next.number, fmt::format("slot {}: {}", slot, reply.elements[1].text));
  return absl::OkStatus();
}

absl::Status WaveSender::OnFailure(Slot slot, const client::Result& result,
                                   const absl::Status& cause) {
  SlotState& state = slots_[slot];
  const SlotState::Sent& sent = state.sent;
  // None of it has run. The cause may lie in one command, or in their number; and to a server of
  // 0.3.0 every batch is a syntax error.
  if (sent.is_batch && result.outcome == client::Outcome::kRefused &&
      (sent.commands > 1 || result.error == kSyntaxError)) {
    state.alone_through = sent.last;
    return absl::OkStatus();
  }
  std::string why(cause.message());
  if (sent.commands > 1 && result.outcome == client::Outcome::kUncertain) {
    why += fmt::format(" (so too for the commands of that slot up to {})", sent.last);
  }
  NoteFailure(sent.first, std::move(why));
  return result.outcome == client::Outcome::kTimedOut ? cause : absl::OkStatus();
}

void WaveSender::NoteFailure(uint64_t number, std::string cause) {
  const std::scoped_lock lock(cause_mutex_);
  if (number >= failed_) return;
  failed_ = number;
  cause_ = std::move(cause);
}

absl::Status WaveSender::WithWhatHasRun() {
  constexpr size_t kShownMax = 20;
  std::vector<uint64_t> unsent_from(kSlotCount);
  for (const Slot slot : kAllSlots.Each()) {
    unsent_from[slot] = TakeCommand(slots_[slot].unsent, slot).number;
  }
  const uint64_t first_undone = std::ranges::min(unsent_from);
  std::vector<uint64_t> shown;
  uint64_t later = 0;
  for (const Piece& piece : window_) {
    for (uint64_t number = piece.first_number; const Step& step : piece.steps) {
      const bool has_run =
          step.kind != Step::Kind::kChangesNothing && number < unsent_from[step.slot];
      if (has_run && number > first_undone && ++later <= kShownMax) shown.push_back(number);
      ++number;
    }
  }
  const std::string others = fmt::format(", and so have {} later ones, of other slots: {}{}", later,
                                         fmt::join(shown, ", "), later > kShownMax ? ", ..." : "");
  return absl::AbortedError(fmt::format("command {}, {}. All before command {} have run{}",
                                        failed_.load(), cause_, first_undone,
                                        later == 0 ? "" : others));
}

}  // namespace

absl::StatusOr<Tally> SendCommands(const CourierOptions& cluster, Windows& windows,
                                   Progress& progress) {
  Courier courier(cluster);
  Tally tally;
  absl::Status status = windows.StoreEach([&](std::span<Piece> window, double share) {
    Forecasting forecasting(window);
    const bool needs_one = std::ranges::any_of(window, &Piece::depends_on_keys);
    if (absl::Status asked =
            courier.Deliver(needs_one ? SlotsIn(window) : std::vector<Slot>(), forecasting);
        !asked.ok()) {
      return absl::Status(asked.code(), fmt::format("{}. Only the first {} commands have run",
                                                    std::string(asked.message()), tally.records));
    }
    for (const Piece& piece : window) {
      tally.records += piece.steps.size();
      tally.bytes += piece.file_bytes;
    }
    return WaveSender(courier, window, share, progress).Send();
  });
  if (status.ok()) status = courier.CheckNoneWasUndone();
  if (!status.ok()) return status;
  return tally;
}

}  // namespace gimbal::transfer
