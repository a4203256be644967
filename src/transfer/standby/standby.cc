#include "transfer/standby/standby.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <thread>

#include "io/system_clock.h"
#include "transfer/snapshots.h"
#include "transfer/standby/feed_intake.h"
#include "transfer/standby/roles.h"

namespace gimbal::transfer {
namespace {

// The source of a standby that is being promoted. No cluster has an even tag.
constexpr int64_t kNoSource = 2;

constexpr Duration kTellLagEvery = 50ms;
constexpr Duration kShowLagEvery = 5s;
// So that it knows some of the source's servers, however many are replaced over the months.
constexpr Duration kLookAtTheSourceEvery = 1min;
constexpr Duration kTellLagWithin = 100ms;
constexpr Duration kAnswerWithin = 2s;
// Slots with no writes are looked at in turn, since a recovery may have taken them back.
constexpr Duration kLookAtASlotEvery = 1ms;
constexpr Duration kRestAfterASetback = 1s;
// The source's writes would stop for at least the lag.
constexpr Duration kLagAtASwitchMax = 2s;

absl::Status Of(std::string_view cluster, const absl::Status& status) {
  if (status.ok()) return status;
  return {status.code(), fmt::format("{}: {}", cluster, std::string(status.message()))};
}

bool IsFinal(const absl::Status& failure) {
  return absl::IsFailedPrecondition(failure) || absl::IsPermissionDenied(failure);
}

absl::Status StatusOfRefusal(std::string_view error) {
  const std::string text(error);
  if (error.starts_with("ERR unknown")) {
    return absl::FailedPreconditionError("every server must be Gimbal 0.4.0 or later: " + text);
  }
  return error.starts_with("TRYAGAIN") ? absl::UnavailableError(text)
                                       : absl::FailedPreconditionError(text);
}

// Unlike a courier, it fails at once if no server is there.
absl::StatusOr<int64_t> AskForTag(const Courier& cluster) {
  absl::Status status;
  for (const Endpoint& seed : cluster.Seeds()) {
    absl::StatusOr<Link> link = Link::Open(seed, cluster.login());
    const auto reply = link.ok() ? link->Call({"GIMBAL", "STANDBY"}) : link.status();
    if (reply.ok() && (*reply)->elements.size() == 2) return (*reply)->elements[0].integer;
    status = reply.ok() ? StatusOfRefusal((*reply)->text) : reply.status();
  }
  return status;
}

absl::StatusOr<bool> IsStandby(Courier& cluster) {
  if (const auto tag = AskForTag(cluster); !tag.ok()) return tag.status();
  const absl::StatusOr<std::vector<RegionRole>> roles = ReadRoles(cluster);
  if (!roles.ok()) return roles.status();
  return std::ranges::any_of(*roles, &RegionRole::IsStandby);
}

void TellLag(Courier& cluster, Duration lag) {
  const std::string ms = std::to_string(std::chrono::ceil<std::chrono::milliseconds>(lag).count());
  cluster.AskOwners(std::array<std::string_view, 3>{"GIMBAL", "STANDBY", ms}, kTellLagWithin,
                    [](const client::Result&) {});
}

// Each server was told about the whole cluster, so the latest word holds.
std::optional<Duration> AskForLag(Courier& cluster) {
  std::optional<Duration> least;
  const auto note = [&](const client::Result& result) {
    if (result.outcome != client::Outcome::kOk || result.reply->elements.size() != 2) return;
    const Duration lag = result.reply->elements[1].integer * 1ms;
    if (lag >= 0ms) least = std::min(least.value_or(lag), lag);
  };
  cluster.AskOwners(std::array<std::string_view, 2>{"GIMBAL", "STANDBY"}, kAnswerWithin, note);
  return least;
}

// No follower can begin a write that would stay half installed.
absl::Status TakeWrites(Courier& cluster, bool force) {
  const RegionRole closed = NewStandbyOf(kNoSource);
  if (absl::Status set = SetRole(cluster, closed); !set.ok()) return set;
  StandbySlots slots(cluster, closed.term);
  if (absl::Status settled = slots.SettleAll(); !settled.ok()) return settled;
  if (slots.CountBroken() > 0 && !force) {
    return absl::FailedPreconditionError(
        fmt::format("{} slots have only a part of a write: add --force to serve them as they are",
                    slots.CountBroken()));
  }
  return SetRole(cluster, {});
}

// Follows, and then switches. Each stage is repeated after a setback until it succeeds.
class StandbyFollower {
 public:
  StandbyFollower(const Options& options, const StandbyOrder& order)
      : options_(options),
        order_(order),
        source_({order.sources, order.login}),
        own_(options.cluster) {}

  absl::Status PrepareOrWait();
  absl::StatusOr<Tally> Run();

 private:
  enum class Stage : uint8_t { kFollowing, kFencing, kDraining, kPromoting };

  absl::Status Prepare();
  void RestAfter(const absl::Status& setback);
  absl::Status CheckSource(const std::vector<RegionRole>& roles, bool resumes);
  absl::Status Follow();
  absl::Status Fence();
  void LookAtIdleSlots(SlotWrites& writes);
  void Show(const StandbySlots& slots, const FeedIntake::Batch& batch);

  const Options& options_;
  const StandbyOrder& order_;
  Courier source_;
  Courier own_;
  int64_t own_tag_ = 0;
  RegionRole role_;
  Stage stage_ = Stage::kFollowing;
  Instant fenced_at_;

  Tally tally_;
  uint64_t whole_slots_ = 0;
  Slot next_looked_at_ = 0;
  Instant looked_at_;
  Instant shown_at_ = Instant::min();
  bool has_said_ready_ = false;
};

// A source that is a standby may lack writes that the cluster has, unless it was fenced by a switch
// to this cluster.
absl::Status StandbyFollower::CheckSource(const std::vector<RegionRole>& roles, bool resumes) {
  if (std::ranges::none_of(roles, &RegionRole::IsStandby)) return absl::OkStatus();
  const auto is_switching = [&](RegionRole one) {
    return !one.IsStandby() || one.source == own_tag_;
  };
  if (resumes && std::ranges::all_of(roles, is_switching)) {
    StandbySlots slots(own_, role_.term);
    if (absl::Status read = slots.SettleAll(); !read.ok()) return read;
    if (slots.CountUncopied() < kSlotCount) {
      order_.on_notice("A switch was interrupted, so the source refuses writes. Switch again.");
      return absl::OkStatus();
    }
  }
  return absl::FailedPreconditionError(
      "the source is a standby: follow the other way, or run `gimbal promote` on it");
}

absl::Status StandbyFollower::Prepare() {
  const absl::StatusOr<int64_t> source_tag = AskForTag(source_);
  if (!source_tag.ok()) return Of("the source", source_tag.status());
  const absl::StatusOr<int64_t> own_tag = AskForTag(own_);
  if (!own_tag.ok()) return own_tag.status();
  own_tag_ = *own_tag;
  if (own_tag_ == *source_tag) {
    return absl::FailedPreconditionError(order_.sources.front().ToString() +
                                         " belongs to the cluster that is to be the standby");
  }
  const auto source_roles = ReadRoles(source_);
  if (!source_roles.ok()) return Of("the source", source_roles.status());
  const auto roles = ReadRoles(own_);
  if (!roles.ok()) return roles.status();

  const bool is_its_standby =
      std::ranges::all_of(*roles, [&](RegionRole one) { return one.source == *source_tag; });
  const bool resumes = is_its_standby && roles->size() == 1;
  role_ = resumes ? roles->front() : NewStandbyOf(*source_tag);
  if (absl::Status fit = CheckSource(*source_roles, resumes); !fit.ok() || resumes) return fit;
  if (!is_its_standby && !order_.overwrite) {
    if (absl::Status empty = CheckIsEmpty(options_); !empty.ok()) return empty;
  }
  order_.on_notice("Making the cluster a standby. It refuses writes until `gimbal promote`.");
  return SetRole(own_, role_);
}

// Only the cluster knows whether it has been following. If it says no, an address is likelier wrong
// than a region down.
absl::Status StandbyFollower::PrepareOrWait() {
  while (true) {
    absl::Status status = Prepare();
    if (status.ok() || IsFinal(status) || order_.overwrite || !IsStandby(own_).value_or(true)) {
      return status;
    }
    RestAfter(status);
  }
}

void StandbyFollower::RestAfter(const absl::Status& setback) {
  order_.on_notice(fmt::format("Not ready: {}. Trying again.", std::string(setback.message())));
  has_said_ready_ = false;
  std::this_thread::sleep_for(kRestAfterASetback);
}

absl::StatusOr<Tally> StandbyFollower::Run() {
  while (true) {
    absl::Status status = stage_ == Stage::kPromoting ? absl::OkStatus() : Follow();
    if (status.ok()) status = TakeWrites(own_, /*force=*/false);
    if (status.ok()) break;
    if (IsFinal(status)) return status;
    RestAfter(status);
  }
  order_.on_notice(
      "The cluster takes writes. The source is now its standby: to keep that current, follow the "
      "other way.");
  return tally_;
}

absl::Status StandbyFollower::Follow() {
  StandbySlots slots(own_, role_.term);
  if (absl::Status read = slots.SettleAll(); !read.ok()) return read;
  FeedIntake intake(source_, slots.Cursor(role_.source));
  looked_at_ = SystemClock().Now();
  Instant source_looked_at = looked_at_;
  for (Instant told_at = Instant::min(); true;) {
    FeedIntake::Batch batch = intake.Take();
    if (!batch.failure.ok()) return Of("the source", batch.failure);
    LookAtIdleSlots(batch.writes);
    if (absl::Status applied = slots.Apply(std::move(batch.writes)); !applied.ok()) return applied;
    tally_.records += batch.keys;
    tally_.bytes += batch.bytes;
    whole_slots_ += batch.whole_slots;
    Show(slots, batch);
    if (!batch.current_at) continue;
    if (stage_ == Stage::kDraining && *batch.current_at > fenced_at_) break;

    const Instant now = SystemClock().Now();
    const Duration lag = now - *batch.current_at;
    if (told_at <= now - kTellLagEvery) {
      TellLag(own_, lag);
      told_at = now;
    }
    if (lag <= kLagAtASwitchMax && source_looked_at <= now - kLookAtTheSourceEvery) {
      ReadRoles(source_).IgnoreError();
      source_looked_at = now;
    }
    const bool switches =
        stage_ == Stage::kFollowing && lag <= kLagAtASwitchMax && order_.wants_a_switch();
    if (switches || stage_ == Stage::kFencing) {
      if (absl::Status fenced = Fence(); !fenced.ok()) return Of("the source", fenced);
    }
  }
  if (absl::Status checked = slots.SettleAll(); !checked.ok()) return checked;
  stage_ = Stage::kPromoting;
  order_.on_notice(
      "The cluster has the source's last write. If this is interrupted now, run `gimbal promote` "
      "on the cluster.");
  return absl::OkStatus();
}

absl::Status StandbyFollower::Fence() {
  if (std::exchange(stage_, Stage::kFencing) == Stage::kFollowing) {
    order_.on_notice(
        "Stopping writes at the source. To allow them again, end this and run: gimbal promote "
        "--servers " +
        order_.sources.front().ToString());
  }
  if (absl::Status set = SetRole(source_, NewStandbyOf(own_tag_)); !set.ok()) return set;
  fenced_at_ = SystemClock().Now();
  stage_ = Stage::kDraining;
  return absl::OkStatus();
}

void StandbyFollower::LookAtIdleSlots(SlotWrites& writes) {
  const Instant now = SystemClock().Now();
  looked_at_ = std::max(looked_at_, now - int64_t{kSlotCount} * kLookAtASlotEvery);
  for (; looked_at_ < now; looked_at_ += kLookAtASlotEvery) {
    writes.try_emplace(std::exchange(next_looked_at_, (next_looked_at_ + 1) % kSlotCount));
  }
}

void StandbyFollower::Show(const StandbySlots& slots, const FeedIntake::Batch& batch) {
  const Instant now = SystemClock().Now();
  const Duration lag = batch.current_at ? now - *batch.current_at : Duration::max();
  const bool gets_ready = !has_said_ready_ && lag <= kLagAtASwitchMax;
  if (!gets_ready && shown_at_ > now - kShowLagEvery) return;
  shown_at_ = now;
  const std::string state =
      batch.current_at ? fmt::format("Following: lag {:.2f} s", Seconds(lag))
                       : fmt::format("Catching up: {} slots to copy", slots.CountUncopied());
  const bool shows_trouble = lag > kLagAtASwitchMax && !batch.trouble.empty();
  order_.on_notice(fmt::format("{}, {} keys copied, {} slots taken whole.{}", state, tally_.records,
                               whole_slots_,
                               shows_trouble ? " Last trouble: " + batch.trouble : ""));
  if (!gets_ready) return;
  has_said_ready_ = true;
  order_.on_notice("Ready to switch: " + order_.how_to_switch);
}

}  // namespace

absl::StatusOr<Tally> RunStandby(const Options& options, const StandbyOrder& order) {
  StandbyFollower follower(options, order);
  if (absl::Status prepared = follower.PrepareOrWait(); !prepared.ok()) return prepared;
  return follower.Run();
}

absl::StatusOr<Promotion> Promote(const CourierOptions& options, bool force) {
  Courier cluster(options);
  if (const auto tag = AskForTag(cluster); !tag.ok()) return tag.status();
  const absl::StatusOr<std::vector<RegionRole>> roles = ReadRoles(cluster);
  if (!roles.ok()) return roles.status();
  if (std::ranges::none_of(*roles, &RegionRole::IsStandby)) return Promotion{};
  const Instant asked_at = SystemClock().Now();
  const std::optional<Duration> lag = AskForLag(cluster);
  if (roles->size() == 1 && !force) {
    StandbySlots slots(cluster, roles->front().term);
    if (absl::Status read = slots.SettleAll(); !read.ok()) return read;
    // With none copied, it has only its own data.
    if (const size_t uncopied = slots.CountUncopied(); uncopied % kSlotCount != 0) {
      return absl::FailedPreconditionError(fmt::format(
          "{} slots have not been copied yet: add --force to serve them as they are", uncopied));
    }
  }
  if (absl::Status promoted = TakeWrites(cluster, force); !promoted.ok()) return promoted;
  if (!lag) return Promotion{.was_standby = true};
  return Promotion{.was_standby = true, .lag = *lag + (SystemClock().Now() - asked_at)};
}

}  // namespace gimbal::transfer
