#include "transfer/standby/standby_slots.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <utility>

#include "client/feed/follower.h"

namespace gimbal::transfer {

using standby::Progress;

StandbySlots::StandbySlots(Courier& cluster, uint64_t term)
    : Errand(Access::kKeepsUp),
      term_(std::to_string(term)),
      load_(uint64_t{std::random_device()()} << 32 | std::random_device()()),
      courier_(cluster) {}

absl::Status StandbySlots::SettleAll() {
  SlotWrites none;
  for (const Slot slot : kAllSlots.Each()) none[slot];
  return Apply(std::move(none));
}

absl::Status StandbySlots::Apply(SlotWrites writes) {
  writes_ = std::move(writes);
  std::vector<Slot> slots;
  for (const auto& [slot, own] : writes_) {
    if (own.empty()) slots_[slot].progress = Progress::kUnsettled;
    slots.push_back(slot);
  }
  return courier_.Deliver(slots, *this);
}

absl::StatusOr<bool> StandbySlots::MakeJob(Slot slot, size_t /*cost*/, Job& job) {
  Followed& followed = slots_[slot];
  const std::list<SlotWrite>& writes = writes_.at(slot);
  job.words = {"SLOTFOLLOW", ShortKeyOf(slot), term_};
  if (!followed.refusal.empty()) {
    followed.request = Request::kForget;
    job.words.emplace_back("FORGET");
  } else if (followed.progress == Progress::kUnsettled) {
    followed.request = Request::kSettle;
    job.words.emplace_back("SETTLE");
  } else if (!writes.empty()) {
    const SlotWrite& write = writes.front();
    const size_t piece = followed.pieces_sent;
    followed.request = piece + 1 < write.pieces.size() ? Request::kStage : Request::kWrite;
    const std::string_view last_verb = write.is_whole ? "WHOLE" : "NEXT";
    job.words.push_back(followed.request == Request::kStage ? "STAGE" : last_verb);
    const uint64_t numbers[] = {*followed.position, write.version, load_ + write.version, piece};
    for (size_t i = 0; i < std::size(numbers); ++i) {
      job.words.emplace_back(followed.numbers[i] = std::to_string(numbers[i]));
    }
    // The largest step is larger than a word may be.
    const std::string_view steps = write.pieces[piece];
    job.words.push_back(steps.substr(0, kValueBytesMax));
    job.words.push_back(steps.substr(job.words.back().size()));
    job.cost = write.cost / write.pieces.size();
  } else {
    return false;
  }
  return true;
}

absl::Status StandbySlots::OnFailure(Slot slot, const client::Result& result,
                                     const absl::Status& cause) {
  if (result.error.starts_with("NOTSTANDBY") || result.error.starts_with("NOPERM")) {
    return absl::FailedPreconditionError(cause.message());
  }
  Followed& followed = slots_[slot];
  const bool refuses_the_steps =
      result.error.starts_with("ERR") || result.error.starts_with("WRONGTYPE");
  if (!refuses_the_steps || followed.request == Request::kForget) return cause;
  followed.refusal = std::string(cause.message());
  return absl::OkStatus();
}

absl::Status StandbySlots::OnReply(Slot slot, const RespValue& reply) {
  Followed& followed = slots_[slot];
  if (reply.elements.size() != 2) return absl::InternalError("an unexpected reply to SLOTFOLLOW");
  if (followed.request == Request::kForget) {
    return absl::AbortedError(followed.refusal + ", so it must be taken whole");
  }
  if (followed.request == Request::kStage) {
    ++followed.pieces_sent;
    return absl::OkStatus();
  }
  if (followed.request == Request::kWrite) {
    std::list<SlotWrite>& writes = writes_.at(slot);
    followed.position = writes.front().version;
    followed.pieces_sent = 0;
    writes.pop_front();
  }
  const auto position = static_cast<uint64_t>(reply.elements[0].integer);
  followed.progress = static_cast<Progress>(reply.elements[1].integer);
  if (std::exchange(followed.position, position).value_or(position) == position) {
    return absl::OkStatus();
  }
  return absl::AbortedError(
      fmt::format("slot {} of the standby has been recovered, or has another follower", slot));
}

std::string StandbySlots::Cursor(int64_t source) const {
  feed::Positions positions;
  for (const Slot slot : kAllSlots.Each()) {
    const uint64_t position = slots_[slot].position.value_or(0);
    feed::AddPosition(slot, position == 0 ? feed::kWhole : Version{position}, positions);
  }
  return client::CursorText(source, positions);
}

size_t StandbySlots::CountUncopied() const {
  return std::ranges::count(slots_, std::optional<uint64_t>(0), &Followed::position);
}

size_t StandbySlots::CountBroken() const {
  return std::ranges::count(slots_, Progress::kBroken, &Followed::progress);
}

}  // namespace gimbal::transfer
