#include "disk/stream_writer.h"

#include <fmt/format.h>

#include <utility>

#include "base/marks.h"
#include "wire/disk_status.h"

namespace gimbal {
namespace {

constexpr Duration kRetryAfterFailure = 1s;

}  // namespace

Copy* FindCopy(const SlotTable& slots, const CopyName& name) {
  Copy* copy = slots[name.slot].copy.get();
  while (copy != nullptr && copy->id != name.id) copy = copy->older.get();
  return copy;
}

StreamWriter::StreamWriter(const Context& context, const Replicas& replicas, BlockQueue& queue,
                           const DiskLimits& limits, BlockHead end)
    : context_(context),
      queue_(queue),
      limits_(limits),
      commit_points_(context, replicas),
      next_(std::move(end)),
      run_(NewId()),
      done_(next_.position) {
  next_.follows = next_.run;
  if (next_.stream == 0) next_.stream = NewId();
}

// As random as the incarnation.
uint64_t StreamWriter::NewId() {
  constexpr uint64_t kOddStride = 0x9e3779b97f4a7c15;
  const NodeId self = context_.self;
  return (static_cast<uint64_t>(self.server) + 2 * self.shard + kOddStride * ++ids_made_) | 1;
}

void StreamWriter::BeginBlock() {
  next_.run = run_;
  if (!keeps_stamp_) {
    next_.cluster = context_.map.cluster();
    next_.map_version = context_.map.version();
    if (!keeps_time_) next_.written_at = context_.clock.WallNow();
  }
  Encode(next_, payload_);
}

void StreamWriter::Flush() {
  if (auto committed = run_ == 0 ? std::nullopt : commit_points_.TakeChanges()) {
    if (payload_.empty()) BeginBlock();
    EncodeItem(std::move(*committed), payload_);
  }
  if (payload_.empty()) return;
  const StreamPosition end = position();
  payload_ = queue_.Push({next_, keeps_files_ ? 0 : needed_from_, std::move(payload_),
                          room_to_catch_up_, may_start_afresh_ && !keeps_files_, checks_files_});
  payload_.reserve(limits_.block_bytes + limits_.block_bytes / 4);
  handed_.push_back({end, context_.clock.Now()});
  next_.position = end;
  next_.follows = run_;
  // A disk that hangs under few writes is bounded too, since a block's buffer is never small.
  if (Backlog() > limits_.backlog_bytes ||
      handed_.size() > 2 * limits_.backlog_bytes / limits_.block_bytes) {
    Mark("disk.fell_behind");
    run_ = 0;
  }
}

void StreamWriter::SyncNow() {
  Flush();
  queue_.Hurry();
}

void StreamWriter::SyncAFirstBlock() {
  BeginBlock();
  SyncNow();
}

void StreamWriter::AddTogether(const Item& first, const Item& second) {
  if (payload_.empty()) BeginBlock();
  EncodeItem(first, payload_);
  Add(second);
}

void StreamWriter::AddAll(std::span<const Item> items) {
  const uint64_t run = run_;
  for (const Item& item : items) {
    run_ = run;
    Add(item);
  }
}

bool StreamWriter::Poll(Instant now) {
  BlockQueue::Progress progress = queue_.progress();
  done_ = std::max(done_, progress.done);
  while (!handed_.empty() && handed_.front().end <= done_) handed_.pop_front();
  failure_ = std::move(progress.failure);
  room_if_afresh_ = progress.room_if_afresh;

  const bool lost = std::exchange(failed_run_, progress.failed_run) != progress.failed_run;
  if (lost) {
    // Positions never go back, since images are ordered by them.
    next_.position = position();
    payload_.clear();
    run_ = 0;
    next_run_at_ = now + kRetryAfterFailure;
  } else if (run_ == 0 && handed_.empty() && now >= next_run_at_) {
    run_ = NewId();
    next_.follows = 0;
  }
  return lost;
}

void StreamWriter::RetryIfFailing() {
  if (!failure_.empty() && run_ != 0 && handed_.empty() && payload_.empty()) BeginBlock();
}

std::string StreamWriter::Trouble(Instant now) const {
  if (!failure_.empty()) return fmt::format("{}: {}", kDiskIsFailing, failure_);
  const Duration lag = handed_.empty() ? Duration{} : now - handed_.front().at;
  if (run_ != 0 && lag < kDiskLagAlarm) return "";
  return fmt::format("{}: it is {:.0f} s behind", kDiskIsSlow, lag / 1.0s);
}

void StreamWriter::BeginNewStream() {
  next_.stream = NewId();
  next_.follows = 0;
}

}  // namespace gimbal
