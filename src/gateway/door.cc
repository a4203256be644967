#include "gateway/door.h"

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
static double Env(const char* name, double usual) { const char* v = getenv(name); return v ? atof(v) : usual; }
#include <utility>

namespace gimbal::gateway {
namespace {

// With more of its keys slow, hardly an auction is quick.
const uint64_t kAnswersForEachSlowOneMin = Env("N",10);
constexpr uint64_t kAnswersForEachTimeOutMin = 20;
// Longer than the burst after a failover takes to be answered.
constexpr Duration kSlowSpellMin = 1s;
constexpr Duration kPauseInASpellMax = 300ms;
constexpr Duration kRateRemembered = 1s;

// A command is let in whole while there is any room, so this is one auction.
constexpr double kWindowMin = 32;
// What is answered in this time is no queue, whatever a few slow servers do.
const Duration kWaitAllowed = int(Env("T",75))*1ms;
constexpr double kShareWhileDraining = 0.3;
// For each period.
constexpr double kCut = 0.8;
constexpr double kGrowth = 1.05;
constexpr double kQuickGrowth = 1.1;
constexpr Duration kOpensAfter = 5s;

// Slowness that outlasts the cuts is not of the lane's own making. Only time-outs then count.
constexpr Duration kCutsInVainAfter = 4s;
constexpr double kCutsInASpellMax = 0.25;

// Fewer may be jobs that stream their requests, and are only slowed.
constexpr size_t kStaleConnectionsMin = 8;
constexpr Duration kStaleCountedFor = 1s;
constexpr Duration kAgeMax = 500ms;
constexpr Duration kShedsFor = 2s;

}  // namespace

bool Door::HasRoom(const Cluster& cluster, Duration age, Instant now) {
  static const bool off = Env("OFF",0), no_window = Env("NOWIN",0);
  if (off || (no_window && age < kAgeMax)) return true;
  if (age >= kAgeMax) {
    sheds_until_ = now + kShedsFor;
    return false;
  }
  if (!window_ || static_cast<double>(cluster.unfinished) < window_->size) return true;
  period_.was_full = true;
  window_->needed_at = now;
  return false;
}

void Door::NoteStaleAuction(Instant& noted_at, Instant now) {
  if (now >= stale_since_ + kStaleCountedFor) {
    stale_since_ = now;
    stale_connections_ = 0;
  }
  if (std::exchange(noted_at, now) < stale_since_ && ++stale_connections_ >= kStaleConnectionsMin) {
    sheds_until_ = now + kShedsFor;
  }
}

void Door::Review(const Cluster& cluster, Instant now) {
  const Period last = std::exchange(period_, {now, cluster});
  const uint64_t answers = cluster.answers - last.before.answers;
  const double seconds = Seconds(now - last.began);
  rate_ = std::lerp(rate_, static_cast<double>(answers) / seconds,
                    std::min(seconds / Seconds(kRateRemembered), 1.0));
  if (window_ && now >= window_->needed_at + kOpensAfter) window_.reset();
  if (spell_ && now >= spell_->last_seen + kSlowSpellMin) spell_.reset();
  if (answers == 0) return;

  const bool is_slow =
      (cluster.slow_answers - last.before.slow_answers) * kAnswersForEachSlowOneMin > answers;
  fprintf(stderr, "door t=%.1f w=%.0f unf=%zu ans=%lu slow=%lu to=%lu full=%d rate=%.0f shed=%d\n", fmod(Seconds(now.time_since_epoch()), 1000), window_?window_->size:0, cluster.unfinished, answers, cluster.slow_answers - last.before.slow_answers, last.timed_out, last.was_full, rate_, now<sheds_until_);
  if (is_slow) {
    spell_ = {.began = spell_ ? spell_->began : now, .last_seen = now};
  } else if (spell_ && now >= spell_->last_seen + kPauseInASpellMax) {
    spell_.reset();
  }
  const bool fails = is_slow && last.timed_out * kAnswersForEachTimeOutMin > answers;
  if (window_) return Resize(is_slow, fails, last.was_full, now);
  if (fails && now >= spell_->began + kSlowSpellMin) {
    window_ = {.size = kWindowMin, .drains_until = now + kStale, .needed_at = now};
  }
}

void Door::Resize(bool is_slow, bool fails, bool was_full, Instant now) {
  Window& window = *window_;
  if (fails) spell_->began = window.needed_at = now;
  if (!is_slow) {
    window.size *= was_full ? kGrowth : kQuickGrowth;
  } else if (now >= spell_->began + kCutsInVainAfter) {
    window.size *= kQuickGrowth;
  } else if (now >= window.drains_until) {
    const double used = std::min(window.size, static_cast<double>(period_.before.unfinished));
    if (spell_->began == now) window.size_before_spell = used;
    window.size = std::max(used * kCut, window.size_before_spell * kCutsInASpellMax);
  }
  // A backlog's answers come in bursts, which say little of the rate.
  const double share = now < window.drains_until ? kShareWhileDraining : 1;
  window.size = std::max({window.size, share * rate_ * Seconds(kWaitAllowed), kWindowMin});
}

}  // namespace gimbal::gateway
