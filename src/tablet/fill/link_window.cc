#include "tablet/fill/link_window.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/marks.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// The floor lets a fill end on any link. The ceiling carries 2 GB/s over a round trip of 2 ms.
constexpr size_t kWindowMin = 4 * kKiB;
constexpr size_t kWindowInitial = 16 * kKiB;
constexpr size_t kWindowMax = 4 * kMiB;
// The window is asked for in pieces, so that data flows while one is renewed.
constexpr size_t kPullsPerWindow = 4;

// A probe costs each shard about as much as a request.
constexpr Duration kProbeSpacing = 1ms;
// A window that is wide open has met no queue, and has nothing left to grow by.
constexpr Duration kProbeSpacingWhenOpen = 4ms;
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

// The tail at rest is a quantile of the last few seconds' probes.
constexpr size_t kProbesAtRestMin = 20;
constexpr size_t kProbesAtRestMax = 128;
constexpr double kTailQuantile = 0.95;
// A burst of writes may have filled the link in those seconds, which is not rest. So the tail
// counts only up to twice the slowest probe of their calmest spell, and a little more.
constexpr ptrdiff_t kProbesPerSpell = 8;
constexpr Duration kBeyondTheCalmestSpell = 40us;
// Far less than the promise allows, since a write crosses a server's link two or three times.
constexpr double kTailGrowthMax = 1.1;
constexpr Duration kTailSlackMin = 20us;
// In bytes a second. The tail may have grown for some other reason, and the move must end.
constexpr double kRateMinForTheTail = 8e6;
constexpr int kPullWaitsAveraged = 8;
constexpr Duration kRequestsRememberedFor = 1s;

Duration OnTheLinks(const LinkWindow::RoundTrip& trip, Instant now) {
  const Instant unheld_end = now - trip.held;
  return unheld_end - std::clamp(trip.sent_at, unheld_end - kSuspicion, unheld_end);
}

}  // namespace

LinkWindow::LinkWindow() : bytes_(kWindowInitial) {}

size_t LinkWindow::NextPullBytes(size_t bytes_in_flight) const {
  const size_t piece = bytes_ / kPullsPerWindow;
  return bytes_in_flight + piece <= bytes_ ? piece : 0;
}

// Probes do not see a queue that only bulk data stands in.
void LinkWindow::OnPullWaited(Duration wait, Instant now) {
  mean_pull_wait_ += (wait - mean_pull_wait_) / kPullWaitsAveraged;
  const bool is_late = wait > std::max(kPullWaitMax, lag_ + lag_ / 4);
  if (is_late && now - wait >= changed_at_) Cut(kWindowCut, now);
}

std::optional<NodeId> LinkWindow::TakeProbe(NodeId donor, Instant now) {
  if (now < NextProbeAt()) return std::nullopt;
  probed_at_ = now;
  if (probes_left_ == 0) {
    probed_ = donor;
    probes_left_ = kProbesPerRound;
  }
  --probes_left_;
  return probed_;
}

Instant LinkWindow::NextProbeAt() const {
  return probed_at_ + (bytes_ == kWindowMax ? kProbeSpacingWhenOpen : kProbeSpacing);
}

void LinkWindow::OnEchoAtRest(const RoundTrip& trip, Instant now) {
  if (trip.met_requests) met_requests_at_ = now;
  if (at_rest_.size() == kProbesAtRestMax) at_rest_.erase(at_rest_.begin());
  at_rest_.push_back(OnTheLinks(trip, now));
}

bool LinkWindow::KnowsTheTailAtRest() const { return at_rest_.size() >= kProbesAtRestMin; }

bool LinkWindow::IsAmongRequests(Instant now) const {
  return now < met_requests_at_ + kRequestsRememberedFor;
}

void LinkWindow::OnEcho(NodeId donor, const RoundTrip& trip, Instant now) {
  if (trip.met_requests) met_requests_at_ = now;
  lag_ = trip.lag;
  if (trip.sent_at < changed_at_) return;
  Path& path = paths_[donor];
  Round& round = path.current;
  round.quickest = std::min(round.quickest, now - trip.sent_at);
  round.slowest = std::max(round.slowest, now - trip.sent_at);
  round.longest_on_the_links = std::max(round.longest_on_the_links, OnTheLinks(trip, now));
  if (++round.echoes == kProbesPerRound) EndRound(path, now);
}

void LinkWindow::EndRound(Path& path, Instant now) {
  if (path.ended.size() == kRoundsRemembered) path.ended.pop_front();
  const Round latest = path.ended.emplace_back(std::exchange(path.current, {}));
  const Duration quickest = latest.quickest;
  Duration usual = Duration::max();
  for (const Round& round : path.ended) {
    usual = std::min({usual, round.slowest, round.quickest + kNoiseMax});
  }
  // Requests that wait for their shards anyway do not feel a queue of a fraction of that.
  target_ = usual + kQueueMin + lag_ / 4;
  if (quickest > target_ + lag_) {
    Cut(std::clamp(Seconds(target_ + lag_) / Seconds(quickest), kWindowCut / 2, kWindowCut), now);
    // A long delay that has outlasted every cut is not of any fill's making.
    if (starting_ && quickest > target_ + kNoiseMax) path.ended.clear();
  } else if (LengthensTheTail(latest, now)) {
    starting_ = false;
    const auto cut = static_cast<size_t>(static_cast<double>(bytes_) * kWindowCut);
    Resize(std::max(cut, FloorOfTheTailsCuts()), now);
  } else if (quickest <= target_) {
    // By no more than has come, so that it cannot open on a link that it has not tried.
    const size_t growth = starting_ ? bytes_ : bytes_ / kGrowthDivisor;
    Resize(bytes_ + std::min(growth, received_ / 2), now);
  }
  received_ = 0;
}

Duration LinkWindow::TailAtRest() const {
  Duration calmest = Duration::max();
  for (auto end = at_rest_.end(); end - at_rest_.begin() >= kProbesPerSpell;
       end -= kProbesPerSpell) {
    calmest = std::min(calmest, *std::max_element(end - kProbesPerSpell, end));
  }
  std::vector<Duration> trips = at_rest_;
  const auto tail = trips.begin() + static_cast<ptrdiff_t>(kTailQuantile * trips.size());
  std::ranges::nth_element(trips, tail);
  return std::min(*tail, 2 * calmest + kBeyondTheCalmestSpell);
}

size_t LinkWindow::FloorOfTheTailsCuts() const {
  return static_cast<size_t>(kRateMinForTheTail * Seconds(mean_pull_wait_));
}

bool LinkWindow::LengthensTheTail(const Round& round, Instant now) const {
  if (repairing_ || !IsAmongRequests(now) || !KnowsTheTailAtRest()) return false;
  // A wait for the CPU is not in what a shard says that it has held a probe.
  return bytes_ > FloorOfTheTailsCuts() &&
         round.longest_on_the_links >
             TailAtRest() * kTailGrowthMax + std::max(lag_ / 2, kTailSlackMin);
}

void LinkWindow::Cut(double factor, Instant now) {
  Mark("flow.cut_the_window");
  starting_ = bytes_ == kWindowMin;
  Resize(static_cast<size_t>(static_cast<double>(bytes_) * factor), now);
}

void LinkWindow::Resize(size_t bytes, Instant now) {
  bytes_ = std::clamp(bytes, kWindowMin, kWindowMax);
  changed_at_ = now;
  for (auto& [donor, path] : paths_) path.current = {};
}

// The waves of one move come sooner than this, and use the same links.
void LinkWindow::ForgetIfStale(Instant now) {
  if (paths_.empty() || now < probed_at_ + 1s) return;
  paths_.clear();
  bytes_ = kWindowInitial;
  starting_ = true;
  received_ = 0;
  probes_left_ = 0;
  lag_ = mean_pull_wait_ = {};
}

}  // namespace gimbal
