#include "transfer/redis/follow/follow.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "io/system_clock.h"
#include "transfer/redis/follow/fence.h"
#include "transfer/redis/follow/primary_follower.h"
#include "transfer/snapshots.h"

namespace gimbal::transfer {
namespace {

using Stage = PrimaryFollower::Stage;
using Wish = FollowOrder::Wish;

constexpr Duration kLookEvery = 5ms;
// After a setback too, so this is also the rest before the next attempt.
constexpr Duration kAskForLayoutEvery = 1s;
constexpr Duration kShowProgressEvery = 5s;
// It gives up after so many setbacks in a row, if they have gone on for this long. A failover takes
// Redis about 20 s.
constexpr int kSetbacksMin = 3;
constexpr Duration kSetbacksLastMax = 60s;

absl::Status About(const Endpoint& server, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", server.ToString(), std::string(status.message()))};
}

// Deadlines that are carried as times to live differ at each reading, and cannot be compared.
absl::Status CheckTellsDeadlines(Link& link) {
  const auto reply = link.Call({"PEXPIRETIME", "any"});
  if (!reply.ok()) return reply.status();
  const std::string_view text = (*reply)->text;
  if (!text.starts_with("ERR") && !text.starts_with("NOPERM")) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("it must be Redis 7 or later, or Valkey, and allow PEXPIRETIME: {}", text));
}

// Has a follower for each primary of the source. Until the cut-over it replaces one that fails or
// whose slots change. The source stays fenced only if all have finished.
class FollowingImport {
 public:
  FollowingImport(Options options, const FollowOrder& order)
      : options_(std::move(options)), order_(order) {}
  // One may be waiting for its turn behind another.
  ~FollowingImport() {
    for (auto& [at, follower] : followers_) follower.Stop();
  }

  absl::Status Prepare();
  absl::Status FollowUntilCutOver();
  absl::StatusOr<Tally> CutOver();
  void LiftFences();

 private:
  absl::Status FollowLayout();
  void LearnSeeds();
  absl::StatusOr<PrimaryFollower::Progress> Look();
  void Show(const PrimaryFollower::Progress& sum);
  absl::StatusOr<PrimaryFollower::Progress> Reach(Stage stage);
  absl::Status RaiseFences();
  absl::Status CheckLayoutStands(const SourceFacts& before, Tally& tally) const;

  Options options_;
  const FollowOrder& order_;
  // Of the source, replicas too.
  std::set<Endpoint> known_nodes_;
  SourceLayout layout_;
  PrimaryFollower::Shared shared_;
  std::map<Endpoint, PrimaryFollower> followers_;
  std::vector<WriteFence> fences_;

  std::optional<Stage> shown_stage_;
  Instant shown_at_;
};

// What would stop the cut-over should show now, and not after hours of copying.
absl::Status FollowingImport::Prepare() {
  const absl::StatusOr<SourceLayout> layout = AskForLayout(order_.source, order_.login);
  const auto facts = layout.ok() ? InspectSource(*layout, order_.login) : layout.status();
  if (!facts.ok()) return facts.status();
  const TargetClock target(options_.cluster);
  for (const auto& [at, node] : *layout) {
    absl::StatusOr<Link> link = Link::Open(at, order_.login);
    absl::Status status = link.ok() ? target.CheckIsNotAt(at, *link) : link.status();
    if (status.ok()) status = About(at, AskForStreamEnd(*link).status());
    if (status.ok()) status = About(at, CheckTellsDeadlines(*link));
    if (status.ok()) status = About(at, WriteFence::Plan(at, order_.login).status());
    const auto ranges = status.ok() ? link->AskForHolders() : status;
    if (!ranges.ok()) return ranges.status();
    for (const auto& [slots, nodes] : *ranges) known_nodes_.insert(nodes.begin(), nodes.end());
  }
  if (facts->keys_of_other_databases > 0) {
    order_.on_notice(fmt::format("{} keys of other databases will be left out.",
                                 facts->keys_of_other_databases));
  }
  LearnSeeds();
  return order_.overwrite ? absl::OkStatus() : CheckIsEmpty(options_);
}

// It runs for hours, in which the servers that it was given may go.
void FollowingImport::LearnSeeds() {
  std::vector<Endpoint>& seeds = options_.cluster.seeds;
  for (const Endpoint& seed : std::vector(seeds)) {
    absl::StatusOr<Link> link = Link::Open(seed, options_.cluster.login);
    const auto ranges = link.ok() ? link->AskForHolders() : link.status();
    if (!ranges.ok() || ranges->empty()) continue;
    for (const auto& [slots, nodes] : *ranges) {
      if (std::ranges::count(seeds, nodes.front()) == 0) seeds.push_back(nodes.front());
    }
    return;
  }
}

absl::Status FollowingImport::FollowUntilCutOver() {
  Instant layout_due = Instant::min();
  Instant ready_at = SystemClock().Now();
  for (int setbacks = 0; order_.wish() != Wish::kStop;) {
    const Instant now = SystemClock().Now();
    // It may have changed a moment ago, and the cut-over makes no second attempt.
    const bool is_wanted = order_.wish() == Wish::kCutOver;
    absl::Status status;
    if (now >= layout_due || (is_wanted && shown_stage_ == Stage::kFollowing)) {
      status = FollowLayout();
      layout_due = now + kAskForLayoutEvery;
    }
    const bool was_ready = shown_stage_ == Stage::kFollowing;
    const absl::StatusOr<PrimaryFollower::Progress> sum = status.ok() ? Look() : status;
    if (sum.ok() && sum->stage == Stage::kFollowing) {
      if (is_wanted && was_ready) return absl::OkStatus();
      ready_at = now;
      setbacks = 0;
    } else if (!sum.ok()) {
      // Another attempt would cost the source a fork, and fare no better.
      if (absl::IsFailedPrecondition(sum.status()) || absl::IsResourceExhausted(sum.status()) ||
          (++setbacks >= kSetbacksMin && now - ready_at > kSetbacksLastMax)) {
        return sum.status();
      }
      order_.on_notice(
          fmt::format("Not ready: {}. Trying again.", std::string(sum.status().message())));
      shown_stage_.reset();
      layout_due = Instant::min();
    }
    std::this_thread::sleep_for(sum.ok() ? kLookEvery : kAskForLayoutEvery);
  }
  return absl::CancelledError("stopped before the cut-over");
}

absl::Status FollowingImport::FollowLayout() {
  absl::StatusOr<SourceLayout> layout = AskForLayout(order_.source, order_.login);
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
  for (const auto& [at, node] : layout_) {
    known_nodes_.insert(at);
    followers_.try_emplace(at, options_, at, node, order_.login, shared_);
  }
  return absl::OkStatus();
}

// Shows the followers' progress, and removes those that have failed.
absl::StatusOr<PrimaryFollower::Progress> FollowingImport::Look() {
  PrimaryFollower::Progress sum{.stage = Stage::kFinished, .caught_up_to = Instant::max()};
  std::erase_if(followers_, [&sum](const auto& entry) {
    const PrimaryFollower::Progress one = entry.second.progress();
    sum.failure.Update(About(entry.first, one.failure));
    sum.stage = std::min(sum.stage, one.stage);
    sum.caught_up_to = std::min(sum.caught_up_to, one.caught_up_to);
    sum.copied += one.copied;
    sum.left_out.Add(one.left_out);
    sum.counts.compared.Add(one.counts.compared);
    sum.counts.passed_over += one.counts.passed_over;
    return !one.failure.ok();
  });
  if (!sum.failure.ok()) return sum.failure;
  Show(sum);
  return sum;
}

void FollowingImport::Show(const PrimaryFollower::Progress& sum) {
  const Instant now = SystemClock().Now();
  const Stage stage = std::min(sum.stage, Stage::kFollowing);
  const bool is_news = std::exchange(shown_stage_, stage) != stage;
  if (!is_news && now - shown_at_ < kShowProgressEvery) return;
  shown_at_ = now;
  if (stage == Stage::kCopying) {
    return order_.on_notice(fmt::format("Copying: {} keys copied.", sum.copied));
  }
  order_.on_notice(fmt::format("{}: lag {:.2f} s, {} keys copied, {} left out.",
                               shared_.goal == Stage::kFollowing ? "Following" : "Comparing",
                               (now - sum.caught_up_to) / 1.0s, sum.copied, sum.left_out.left_out));
  if (!is_news) return;
  for (const std::string& key : sum.left_out.left_out_examples)
    order_.on_notice("Left out: " + key);
  order_.on_notice("Ready to cut over: " + order_.how_to_cut_over);
}

absl::StatusOr<PrimaryFollower::Progress> FollowingImport::Reach(Stage stage) {
  for (shared_.goal = stage; order_.wish() != Wish::kStop;) {
    absl::StatusOr<PrimaryFollower::Progress> sum = Look();
    if (!sum.ok() || sum->stage == stage) return sum;
    std::this_thread::sleep_for(kLookEvery);
  }
  return absl::CancelledError("stopped during the cut-over");
}

absl::StatusOr<Tally> FollowingImport::CutOver() {
  const absl::StatusOr<SourceFacts> facts = InspectSource(layout_, order_.login);
  if (!facts.ok()) return facts.status();
  const bool compares_paused = facts->used_bytes < order_.compared_paused_below;
  order_.on_notice(compares_paused ? "Taking a snapshot to compare. Writes go on meanwhile."
                                   : "Comparing every key. Writes go on meanwhile.");
  auto sum = Reach(compares_paused ? Stage::kHasSnapshot : Stage::kCompared);
  const Instant paused_at = SystemClock().Now();
  const absl::Status fenced = sum.ok() ? RaiseFences() : sum.status();
  sum = fenced.ok() ? Reach(Stage::kFinished) : fenced;
  if (!sum.ok()) return sum.status();

  const auto& [compared, passed_over] = sum->counts;
  Tally tally = sum->left_out;
  tally.records = compared.records + passed_over;
  tally.bytes = compared.bytes;
  if (absl::Status stands = CheckLayoutStands(*facts, tally); !stands.ok()) return stands;
  order_.on_notice(fmt::format(
      "The cluster has the source's last write, {:.2f} s after writes stopped. {} keys were equal "
      "{}, and {} could not be compared, since they were expiring or changing.",
      (SystemClock().Now() - paused_at) / 1.0s, compared.records,
      compares_paused ? "after that" : "before that", passed_over));
  return tally;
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
  return absl::OkStatus();
}

void FollowingImport::LiftFences() {
  if (!fences_.empty()) order_.on_notice("Allowing writes at the source again.");
  for (const WriteFence& fence : fences_) {
    if (!fence.Lift().ok()) order_.on_notice("That has failed. Run: " + fence.HowToLift());
  }
}

// A key that went to another primary, or a primary that was replaced, shows in no stream.
absl::Status FollowingImport::CheckLayoutStands(const SourceFacts& before, Tally& tally) const {
  const absl::StatusOr<SourceFacts> facts = InspectSource(layout_, order_.login);
  if (!facts.ok()) return facts.status();
  tally.in_other_databases = facts->keys_of_other_databases;
  for (const auto& [at, node] : layout_) {
    const absl::StatusOr<SourceLayout> seen = AskForLayout(at, order_.login);
    if (!seen.ok() || facts->epochs != before.epochs ||
        !std::ranges::is_permutation(*seen | std::views::values, layout_ | std::views::values)) {
      return About(at, absl::AbortedError("it does not confirm who owns the source's slots"));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Tally> FollowRedis(const Options& options, const FollowOrder& order) {
  FollowingImport following(options, order);
  if (absl::Status prepared = following.Prepare(); !prepared.ok()) return prepared;
  const absl::Status followed = following.FollowUntilCutOver();
  absl::StatusOr<Tally> tally = followed.ok() ? following.CutOver() : followed;
  if (tally.ok()) return tally;
  following.LiftFences();
  return absl::Status(tally.status().code(), fmt::format("{}. Go on using the source",
                                                         std::string(tally.status().message())));
}

}  // namespace gimbal::transfer
