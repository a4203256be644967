#include "transfer/standby/feed_intake.h"

#include <utility>

#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// It stops asking at this. As much again is being applied, and the reader has its own snapshots.
constexpr size_t kGatheredCostMax = size_t{128} << 20;
constexpr Duration kIntakeTurn = 10ms;

}  // namespace

FeedIntake::FeedIntake(const Courier& source, std::string cursor) {
  client::ChangeOptions options{.login = source.login(), .cursor = std::move(cursor)};
  for (const Endpoint& seed : source.Seeds()) options.seeds.push_back(seed.ToString());
  thread_ = std::jthread(std::bind_front(&FeedIntake::Read, this), std::move(options));
}

FeedIntake::Batch FeedIntake::Take() {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kIntakeTurn, [this] { return !batch_.writes.empty(); });
  changed_.notify_all();
  return std::exchange(batch_, {.current_at = batch_.current_at, .trouble = batch_.trouble});
}

void FeedIntake::Read(const std::stop_token& stop, client::ChangeOptions options) {
  client::ChangeReader reader(std::move(options), [&](const client::ChangeBatch& changes) {
    changes.kind == client::ChangeBatch::Kind::kGap ? reader.Snapshot(changes.slot) : Add(changes);
  });
  while (!stop.stop_requested() && reader.error().empty()) {
    reader.Poll(kIntakeTurn);
    const Instant now = SystemClock().Now();
    const std::optional<Duration> lag = reader.Lag();
    std::unique_lock lock(mutex_);
    if (lag) batch_.current_at = now - *lag;
    batch_.trouble = reader.last_trouble();
    if (!reader.error().empty()) batch_.failure = absl::FailedPreconditionError(reader.error());
    changed_.notify_all();
    changed_.wait(lock, stop, [this] { return batch_.cost < kGatheredCostMax; });
  }
}

void FeedIntake::Add(const client::ChangeBatch& changes) {
  SlotWrite write = SlotWrite::Of(changes);
  const std::lock_guard lock(mutex_);
  batch_.cost += write.cost;
  batch_.keys += changes.changes.size();
  for (const std::string& piece : write.pieces) batch_.bytes += piece.size();
  batch_.whole_slots += write.is_whole ? 1 : 0;
  std::list<SlotWrite>& writes = batch_.writes[changes.slot];
  if (writes.empty() || !writes.back().Absorb(write)) writes.push_back(std::move(write));
}

}  // namespace gimbal::transfer
