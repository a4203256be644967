#include "tablet/fill/link_window.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/marks.h"
#include "wire/timing.h"
#include "base/knob.h"
#define KnobTime(s) Duration(int64_t((s) * 1e9))

namespace gimbal {
namespace {

// The floor lets a fill end on any link. The ceiling carries 2 GB/s over a round trip of 2 ms.
constexpr size_t kWindowMin = 4 * kKiB;
constexpr size_t kWindowInitial = 64 * kKiB;
constexpr size_t kWindowMax = 4 * kMiB;
// The window is asked for in pieces, so that data flows while one is renewed.
constexpr size_t kPullsPerWindow = 4;

// A probe costs each shard about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
// With these two, noise alone makes about one round in twenty late, however wide it is.
constexpr int kProbesPerRound = 5;
constexpr size_t kRoundsRemembered = 32;
// The least queue that can be told from noise, and the most that may pass for it.
constexpr Duration kQueueMin = 100us;
constexpr Duration kNoiseMax = 2ms;
// A queue that is not much longer would get peers suspected.
constexpr Duration kPullWaitMax = kSuspicion / 2;

// These steps balance when one round in five is late.
constexpr size_t kGrowthDivisor = 8;
constexpr double kWindowCut = 0.6;

}  // namespace

LinkWindow::LinkWindow() : bytes_(kWindowInitial) {}

size_t LinkWindow::NextPullBytes(size_t bytes_in_flight) const {
  const size_t piece = bytes_ / size_t(Knob(9, kPullsPerWindow));
  return bytes_in_flight + piece <= bytes_ ? piece : 0;
}

// Probes do not see a queue that only bulk data stands in.
void LinkWindow::OnPullWaited(Duration wait, Instant now) {
  const bool is_late = wait > std::max(kPullWaitMax, lag_ + lag_ / 4);
  if (is_late && now - wait >= changed_at_) Cut(kWindowCut, now);
}

std::optional<NodeId> LinkWindow::TakeProbe(NodeId donor, Instant now) {
  if (now < probed_at_ + kProbeSpacing) return std::nullopt;
  probed_at_ = now;
  if (probes_left_ == 0) {
    probed_ = donor;
    probes_left_ = kProbesPerRound;
  }
  --probes_left_;
  return probed_;
}

void LinkWindow::OnEcho(NodeId donor, Instant sent_at, Duration lag, Instant now) {
  lag_ = lag;
  if (sent_at < changed_at_) return;
  Path& path = paths_[donor];
  Round& round = path.current;
  round.quickest = std::min(round.quickest, now - sent_at);
  round.slowest = std::max(round.slowest, now - sent_at);
  if (++round.echoes == kProbesPerRound) EndRound(path, now);
}

void LinkWindow::EndRound(Path& path, Instant now) {
  if (path.ended.size() == kRoundsRemembered) path.ended.pop_front();
  const Round latest = path.ended.emplace_back(std::exchange(path.current, {}));
  const Duration quickest = latest.quickest;
  Trace("windowKB", 0, bytes_ / 1024); Trace("quickest", 0, quickest / 1us); Trace("slowest", 0, latest.slowest / 1us); Trace("lag", 0, lag_ / 1us);
  Duration usual = Duration::max();
  for (const Round& round : path.ended) {
    usual = std::min({usual, round.slowest, round.quickest + kNoiseMax});
  }
  // Requests that wait for their shards anyway do not feel a queue of a fraction of that.
  target_ = usual + KnobTime(Knob(8, Seconds(kQueueMin))) + lag_ / 4;
  if (quickest > target_ + lag_) {
    Cut(std::clamp(Seconds(target_ + lag_) / Seconds(quickest), kWindowCut / 2, kWindowCut), now);
    // A long delay that has outlasted every cut is not of any fill's making.
    if (starting_ && quickest > target_ + kNoiseMax) path.ended.clear();
  } else if (LengthensTheTail(latest)) {
    Mark("flow.yielded_to_the_tail");
    starting_ = false;
    Resize(std::max(static_cast<size_t>(bytes_ * Knob(14, 0.75)), static_cast<size_t>(Knob(12, 32768))), now);
  } else if (quickest <= target_) {
    // By no more than has come, so that it cannot open on a link that it has not tried.
    const size_t growth = starting_ ? bytes_ : bytes_ / kGrowthDivisor;
    Resize(bytes_ + std::min(growth, received_ / 2), now);
  }
  received_ = 0;
}

void LinkWindow::NoteRoundTripAtRest(Duration round_trip) {
  if (round_trips_at_rest_.size() == 128) round_trips_at_rest_.pop_front();
  round_trips_at_rest_.push_back(round_trip);
  tail_at_rest_.reset();
}

bool LinkWindow::LengthensTheTail(const Round& round) {
  if (repairing_ || bytes_ <= Knob(12, 32768) || round_trips_at_rest_.size() < 32) return false;
  if (!tail_at_rest_) {
    std::vector<Duration> sorted(round_trips_at_rest_.begin(), round_trips_at_rest_.end());
    std::ranges::sort(sorted);
    tail_at_rest_ = sorted[static_cast<size_t>(sorted.size() * Knob(15, 0.9))];
    Trace("restTail", 0, *tail_at_rest_ / 1us); Trace("restMedian", 0, sorted[sorted.size() / 2] / 1us);
  }
  return round.slowest > *tail_at_rest_ * Knob(10, 1000) + lag_ * Knob(11, 0.5);
}

void LinkWindow::Cut(double factor, Instant now) {
  Mark("flow.cut_the_window");
  starting_ = bytes_ == kWindowMin;
  Resize(static_cast<size_t>(static_cast<double>(bytes_) * factor), now);
}

void LinkWindow::Resize(size_t bytes, Instant now) {
  bytes_ = std::clamp(bytes, kWindowMin, size_t(Knob(3, kWindowMax)));
  changed_at_ = now;
  for (auto& [donor, path] : paths_) path.current = {};
}

// The waves of one move come sooner than this, and use the same links.
void LinkWindow::ForgetIfStale(Instant now) {
  if (paths_.empty() || now < probed_at_ + 1s) return;
  const Duration target = target_;
  auto kept = std::move(round_trips_at_rest_);
  *this = {};
  round_trips_at_rest_ = std::move(kept);
  target_ = target;
}

}  // namespace gimbal
