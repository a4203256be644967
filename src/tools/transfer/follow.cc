#include "tools/transfer/follow.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <thread>
#include <utility>
#include <vector>

#include "io/system_clock.h"
#include "tools/transfer/redis/follower.h"
#include "tools/transfer/redis/survey.h"

namespace gimbal::transfer {
namespace {

// A key that is written all the time is copied once in each round, so rounds are no shorter.
constexpr Duration kRoundMin = 20ms;
constexpr Duration kRetryInterval = 200ms;
constexpr Duration kConfirmInterval = 1s;
// The writers count as stopped after this long without a write.
constexpr Duration kQuietTime = 1s;

// Has one Follower for each primary of the source, and replaces it when that primary's slots
// change.
class Import {
 public:
  Import(const Options& target, const FollowOptions& options)
      : options_(options), target_(target), nodes_{options.source} {}

  absl::Status Prepare();
  absl::StatusOr<FollowTally> Run();

 private:
  void Adopt(Layout layout);
  absl::Status RunRound();
  absl::Status Confirm();
  FollowProgress Progress() const;
  bool IsFinished() const;

  const FollowOptions& options_;
  Target target_;
  FollowTally tally_;
  // Every node of the source that has been heard of.
  std::vector<Endpoint> nodes_;
  Layout layout_;
  std::map<Endpoint, Follower> followers_;
  Instant next_confirmation_;
  absl::Status setback_;
  std::optional<Instant> asked_to_finish_at_;
};

absl::Status Import::Prepare() {
  absl::StatusOr<Layout> layout = AskAnyForLayout(nodes_, options_.login);
  const absl::StatusOr<bool> is_empty = layout.ok() ? target_.IsEmpty() : layout.status();
  if (!is_empty.ok()) return is_empty.status();
  if (!*is_empty && !options_.overwrite) {
    return absl::FailedPreconditionError(
        "the cluster has keys, and following would delete those that Redis lacks: add --overwrite "
        "if that is what you want");
  }
  options_.on_notice("Reading every key, to find any that Gimbal cannot hold.");
  const absl::StatusOr<std::vector<std::string>> obstacles = Survey(*layout, options_.login);
  if (!obstacles.ok()) return obstacles.status();
  for (const std::string& obstacle : *obstacles)
    options_.on_notice("Cannot carry " + obstacle + ".");
  if (!obstacles->empty() && !options_.leave_out) {
    return absl::FailedPreconditionError(
        "nothing was imported: add --leave-out to go without those");
  }
  Adopt(*std::move(layout));
  return absl::OkStatus();
}

void Import::Adopt(Layout layout) {
  const bool is_first = layout_.empty();
  layout_ = std::move(layout);
  std::erase_if(followers_, [this](const auto& entry) {
    const auto found = layout_.find(entry.first);
    return found == layout_.end() || found->second != entry.second.slots();
  });
  for (const auto& [primary, slots] : layout_) {
    const bool is_new =
        followers_.try_emplace(primary, primary, slots, options_, target_, tally_).second;
    if (!is_new || is_first) continue;
    options_.on_notice(fmt::format("Copying {}: its slots have changed.", primary.ToString()));
    ++tally_.restarts;
  }
}

absl::Status Import::Confirm() {
  for (auto& [primary, follower] : followers_) {
    if (absl::Status confirmed = follower.Confirm(layout_); !confirmed.ok()) return confirmed;
  }
  next_confirmation_ = SystemClock().Now() + kConfirmInterval;
  return absl::OkStatus();
}

absl::Status Import::RunRound() {
  if (!setback_.ok()) {
    absl::StatusOr<Layout> layout = AskAnyForLayout(nodes_, options_.login);
    if (layout.ok()) Adopt(*std::move(layout));
  }
  // One primary's failure must not keep the others waiting, or Redis would drop their streams.
  absl::Status status;
  for (auto& [primary, follower] : followers_) status.Update(follower.Step());
  if (status.ok() && (IsFinished() || SystemClock().Now() >= next_confirmation_)) return Confirm();
  return status;
}

FollowProgress Import::Progress() const {
  const Instant now = SystemClock().Now();
  FollowProgress progress{.stage = FollowStage::kVerified, .setback = setback_};
  for (const auto& [primary, follower] : followers_) {
    progress.stage = std::min(progress.stage, follower.stage());
    progress.lag = std::max(progress.lag, now - follower.in_step_at());
    progress.awaits_writers |= asked_to_finish_at_ &&
                               follower.written_at() > *asked_to_finish_at_ &&
                               now - follower.written_at() < kQuietTime;
  }
  return progress;
}

bool Import::IsFinished() const {
  if (!asked_to_finish_at_) return false;
  Instant quiet_since = *asked_to_finish_at_;
  Instant in_step_at = Instant::max();
  for (const auto& [primary, follower] : followers_) {
    if (follower.stage() != FollowStage::kVerified) return false;
    quiet_since = std::max(quiet_since, follower.written_at());
    in_step_at = std::min(in_step_at, follower.in_step_at());
  }
  return in_step_at >= quiet_since + kQuietTime;
}

absl::StatusOr<FollowTally> Import::Run() {
  while (true) {
    const Instant began = SystemClock().Now();
    if (!asked_to_finish_at_ && options_.should_finish()) asked_to_finish_at_ = began;
    setback_ = RunRound();
    if (absl::IsPermissionDenied(setback_) || absl::IsFailedPrecondition(setback_)) return setback_;
    if (setback_.ok() && IsFinished()) return tally_;
    const FollowProgress progress = Progress();
    options_.on_progress(progress, tally_);
    if (!setback_.ok()) {
      std::this_thread::sleep_for(kRetryInterval);
    } else if (progress.stage == FollowStage::kVerified) {
      std::this_thread::sleep_for(began + kRoundMin - SystemClock().Now());
    }
  }
}

}  // namespace

absl::StatusOr<FollowTally> FollowRedis(const Options& target, const FollowOptions& options) {
  Import import(target, options);
  if (absl::Status prepared = import.Prepare(); !prepared.ok()) return prepared;
  return import.Run();
}

}  // namespace gimbal::transfer
