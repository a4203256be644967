#include <fmt/format.h>

#include <set>

#include "io/system_clock.h"
#include "transfer/follow.h"
#include "transfer/redis/follow/fence.h"
#include "transfer/redis/follow/primary_follower.h"
#include "transfer/redis/whole_keys.h"

namespace gimbal::transfer {
namespace {

using Stage = PrimaryFollower::Stage;

constexpr Duration kLookEvery = 10ms;
// After a setback too, so this is also the rest before the next attempt.
constexpr Duration kAskForLayoutEvery = 1s;
constexpr Duration kShowProgressEvery = 5s;
// It gives up when setbacks have gone on for this long. A failover takes Redis about 20 s.
constexpr Duration kSetbacksLastMax = 60s;
// Setbacks that are further apart have nothing to do with each other.
constexpr Duration kSetbackGapMax = 180s;

absl::Status About(const Endpoint& server, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", server.ToString(), std::string(status.message()))};
}

// Has a follower for each primary of the source, and replaces one that fails or whose slots change.
// The source is fenced only while all are sound, and stays so only if all finish.
class FollowingImport {
 public:
  FollowingImport(const Options& options, const FollowOrder& order)
      : options_(options), order_(order) {}

  absl::Status Prepare();
  absl::StatusOr<Tally> Run();

 private:
  absl::Status Step();
  absl::Status FollowLayout();
  absl::StatusOr<PrimaryFollower::Progress> SumProgress();
  void Show(const PrimaryFollower::Progress& sum);
  absl::Status RaiseFences();
  void LiftFences();
  absl::Status Conclude(const PrimaryFollower::Progress& sum);

  const Options& options_;
  const FollowOrder& order_;
  // Of the source, replicas too.
  std::set<Endpoint> known_nodes_;
  SourceLayout layout_;
  Instant layout_due_ = Instant::min();
  std::map<Endpoint, PrimaryFollower> followers_;
  std::vector<WriteFence> fences_;

  std::optional<Stage> shown_stage_;
  Instant shown_at_;
  std::optional<Instant> setbacks_since_;
  std::optional<Tally> result_;
};

// What would stop the cut-over should show now, and not after hours of copying.
absl::Status FollowingImport::Prepare() {
  const absl::StatusOr<SourceLayout> layout = AskForLayout(order_.sources.front(), order_.login);
  const auto facts = layout.ok() ? InspectSource(*layout, order_.login) : layout.status();
  if (!facts.ok()) return facts.status();
  TargetClock target(options_.cluster);
  for (const auto& [at, node] : *layout) {
    absl::StatusOr<Link> link = Link::Open(at, order_.login);
    absl::Status status = link.ok() ? target.CheckIsNotAt(at, *link) : link.status();
    if (status.ok()) status = About(at, AskForStreamEnd(*link).status());
    if (status.ok()) status = About(at, WriteFence::Plan(at, order_.login).status());
    const auto ranges = status.ok() ? link->AskForHolders() : status;
    if (!ranges.ok()) return ranges.status();
    for (const auto& [slots, nodes] : *ranges) known_nodes_.insert(nodes.begin(), nodes.end());
  }
  if (const auto time = target.At(SystemClock().Now()); !time.ok()) return time.status();
  if (facts->keys_of_other_databases > 0) {
    order_.on_notice(fmt::format("{} keys of other databases will be left out.",
                                 facts->keys_of_other_databases));
  }
  return order_.overwrite ? absl::OkStatus() : CheckIsEmpty(options_);
}

absl::StatusOr<Tally> FollowingImport::Run() {
  for (Instant last_setback; true;) {
    const absl::Status status = Step();
    if (result_) return *result_;
    if (status.ok()) {
      std::this_thread::sleep_for(kLookEvery);
      continue;
    }
    LiftFences();
    const Instant now = SystemClock().Now();
    if (!setbacks_since_ || now - last_setback > kSetbackGapMax) setbacks_since_ = now;
    last_setback = now;
    if (absl::IsFailedPrecondition(status) || absl::IsResourceExhausted(status) ||
        now - *setbacks_since_ > kSetbacksLastMax) {
      return status;
    }
    order_.on_notice(fmt::format("Not ready: {}. Trying again.", std::string(status.message())));
    shown_stage_.reset();
    std::this_thread::sleep_for(kAskForLayoutEvery);
    layout_due_ = Instant::min();
  }
}

absl::Status FollowingImport::Step() {
  if (fences_.empty() && SystemClock().Now() >= layout_due_) {
    if (absl::Status followed = FollowLayout(); !followed.ok()) return followed;
    layout_due_ = SystemClock().Now() + kAskForLayoutEvery;
  }
  const absl::StatusOr<PrimaryFollower::Progress> sum = SumProgress();
  if (!sum.ok()) return sum.status();
  if (sum->stage == Stage::kFinished) return Conclude(*sum);
  if (!fences_.empty()) return absl::OkStatus();
  Show(*sum);
  if (sum->stage != Stage::kFollowing) return absl::OkStatus();
  if (order_.should_finish()) return RaiseFences();
  setbacks_since_.reset();
  return absl::OkStatus();
}

absl::Status FollowingImport::FollowLayout() {
  absl::StatusOr<SourceLayout> layout = AskForLayout(order_.sources.front(), order_.login);
  for (const Endpoint& node : known_nodes_) {
    if (!layout.ok()) layout = AskForLayout(node, order_.login);
  }
  if (!layout.ok()) return absl::UnavailableError(layout.status().message());
  layout_ = *std::move(layout);

  // A slot's old follower has ended before its new one begins.
  std::erase_if(followers_, [this](const auto& entry) {
    const auto found = layout_.find(entry.first);
    return found == layout_.end() || found->second != entry.second.node();
  });
  Options share = options_;
  share.cluster.rate_max = (share.cluster.rate_max + layout_.size() - 1) / layout_.size();
  for (const auto& [at, node] : layout_) {
    known_nodes_.insert(at);
    followers_.try_emplace(at, share, at, node, order_.login);
  }
  return absl::OkStatus();
}

absl::StatusOr<PrimaryFollower::Progress> FollowingImport::SumProgress() {
  PrimaryFollower::Progress sum{.stage = Stage::kFinished, .caught_up_to = Instant::max()};
  std::erase_if(followers_, [&sum](const auto& entry) {
    const PrimaryFollower::Progress one = entry.second.progress();
    sum.failure.Update(About(entry.first, one.failure));
    sum.stage = std::min(sum.stage, one.stage);
    sum.caught_up_to = std::min(sum.caught_up_to, one.caught_up_to);
    sum.copied += one.copied;
    sum.repaired += one.repaired;
    sum.lacks_field_expiry |= one.lacks_field_expiry;
    sum.tally.Add(one.tally);
    return !one.failure.ok();
  });
  if (!sum.failure.ok()) return sum.failure;
  return sum;
}

void FollowingImport::Show(const PrimaryFollower::Progress& sum) {
  const Instant now = SystemClock().Now();
  const bool is_news = std::exchange(shown_stage_, sum.stage) != sum.stage;
  if (!is_news && now - shown_at_ < kShowProgressEvery) return;
  shown_at_ = now;
  if (sum.stage == Stage::kCopying) {
    return order_.on_notice(fmt::format("Copying: {} keys copied.", sum.copied));
  }
  order_.on_notice(fmt::format("{}: lag {:.2f} s, {} keys copied, {} repaired, {} left out.",
                               sum.stage == Stage::kComparing ? "Comparing" : "Following",
                               (now - sum.caught_up_to) / 1.0s, sum.copied, sum.repaired,
                               sum.tally.left_out));
  if (!is_news || sum.stage != Stage::kFollowing) return;
  for (const std::string& key : sum.tally.left_out_examples) order_.on_notice("Left out: " + key);
  order_.on_notice("Ready to cut over. Press Ctrl-C once, and wait for this to exit.");
}

absl::Status FollowingImport::RaiseFences() {
  for (const auto& [at, node] : layout_) {
    absl::StatusOr<WriteFence> fence = WriteFence::Plan(at, order_.login);
    if (!fence.ok()) return About(at, fence.status());
    order_.on_notice("Stopping writes at the source. To allow them again: " + fence->HowToLift());
    // It may be up though its reply is lost.
    fences_.push_back(*fence);
    if (absl::Status raised = fence->Raise(); !raised.ok()) return About(at, raised);
  }
  for (auto& [at, follower] : followers_) follower.Finish();
  return absl::OkStatus();
}

void FollowingImport::LiftFences() {
  if (fences_.empty()) return;
  order_.on_notice("The cut-over has failed. Allowing writes at the source again.");
  for (const WriteFence& fence : std::exchange(fences_, {})) {
    if (!fence.Lift().ok()) order_.on_notice("That has failed too. Run: " + fence.HowToLift());
  }
  followers_.clear();
}

// A key that went to another primary, or a primary that was replaced, shows in no stream.
absl::Status FollowingImport::Conclude(const PrimaryFollower::Progress& sum) {
  const absl::StatusOr<SourceFacts> facts = InspectSource(layout_, order_.login);
  if (!facts.ok()) return facts.status();
  if (facts->has_expiring_fields && sum.lacks_field_expiry) {
    return absl::FailedPreconditionError("the source must allow HPTTL, since its fields expire");
  }
  for (const auto& [at, node] : layout_) {
    const absl::StatusOr<SourceLayout> seen = AskForLayout(at, order_.login);
    if (!seen.ok() ||
        !std::ranges::is_permutation(*seen | std::views::values, layout_ | std::views::values)) {
      return About(at, absl::AbortedError("it does not confirm who owns the source's slots"));
    }
  }
  order_.on_notice(fmt::format(
      "The cluster has the source's last write. Comparisons repaired {} keys. The source goes on "
      "refusing writes.",
      sum.repaired));
  result_ = sum.tally;
  result_->in_other_databases = facts->keys_of_other_databases;
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckIsEmpty(const Options& options) {
  WholeKeys any([](auto, const auto&, auto) {
    return absl::FailedPreconditionError(
        "the cluster has keys, and following would delete those that the source lacks: add "
        "--overwrite if that is meant");
  });
  Options silent = options;
  silent.on_progress = [](double, const Tally&) {};
  return ReadCluster(silent, any);
}

absl::StatusOr<Tally> FollowRedis(const Options& options, const FollowOrder& order) {
  FollowingImport following(options, order);
  if (absl::Status prepared = following.Prepare(); !prepared.ok()) return prepared;
  return following.Run();
}

}  // namespace gimbal::transfer
