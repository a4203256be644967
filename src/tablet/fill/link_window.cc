#include "tablet/fill/link_window.h"

#include <algorithm>
#include <cmath>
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

// Far less than the promise allows, since a write crosses a server's link two or three times.
constexpr double kTailGrowthMax = 1.1;
constexpr Duration kTailSlackMin = 20us;
// Where noise makes many probes late, a move may make this many times as many. Such tails are long:
// between machines, twice the share beyond some time is about 1.4 times the p99.
constexpr double kLateProbesGrowthMax = 2;
// So that a queue which delays every probe is always cut.
constexpr double kLateRoundsMax = 0.8;
// Delays within the p99 at rest are the network's own.
constexpr double kShareOfStallsMin = 0.01;
// In bytes a second. The tail may have grown for some other reason, and the move must end.
constexpr double kRateMinForTheTail = 8e6;
constexpr double kRepairRateMinForTheTail = 32e6;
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

Instant LinkWindow::NextProbeAt() const { return probed_at_ + kProbeSpacing; }

void LinkWindow::OnEchoAtRest(const RoundTrip& trip, Instant now) {
  if (trip.met_requests) met_requests_at_ = now;
  at_rest_.Add(OnTheLinks(trip, now));
}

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
  round.shortest_on_the_links = std::min(round.shortest_on_the_links, OnTheLinks(trip, now));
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
  const bool has_queued = quickest > target_ + lag_;
  if (has_queued && !MayBeAStall(latest)) {
    Cut(std::clamp(Seconds(target_ + lag_) / Seconds(quickest), kWindowCut / 2, kWindowCut), now);
    // A long delay that has outlasted every cut is not of any fill's making.
    if (starting_ && quickest > target_ + kNoiseMax) path.ended.clear();
  } else if (has_queued) {
    Cut(CutForTheTail(), now);
  } else if (LengthensTheTail(latest, now)) {
    starting_ = false;
    const auto cut = static_cast<size_t>(static_cast<double>(bytes_) * CutForTheTail());
    Resize(std::max(cut, FloorOfTheTailsCuts()), now);
  } else if (quickest <= target_) {
    // By no more than has come, so that it cannot open on a link that it has not tried.
    const size_t growth = starting_ ? bytes_ : bytes_ / kGrowthDivisor;
    Resize(bytes_ + std::min(growth, received_ / 2), now);
  }
  received_ = 0;
}

// A wait for the CPU is not in what a shard says that it has held a probe.
Duration LinkWindow::LateAfter() {
  return std::chrono::round<Duration>(at_rest_.CalmTail() * kTailGrowthMax) +
         std::max(lag_ / 2, kTailSlackMin);
}

// The cut that just undoes the growth of the other rounds, when as many are late as may be.
double LinkWindow::CutForTheTail() {
  const double late_probes =
      std::min(kLateProbesGrowthMax * at_rest_.ShareBeyond(LateAfter()), 1.0);
  const double late_rounds =
      std::min(1 - std::pow(1 - late_probes, kProbesPerRound), kLateRoundsMax);
  if (late_rounds == 0) return kWindowCut;
  return std::max(kWindowCut, std::pow(1 + 1.0 / kGrowthDivisor, 1 - 1 / late_rounds));
}

// A path that stands still delays a whole round, as a queue does. But only the queue is there again
// in the next round, so gentle cuts tell them apart.
bool LinkWindow::MayBeAStall(const Round& round) {
  return at_rest_.IsKnown() && round.shortest_on_the_links > kProbeSpacing &&
         at_rest_.ShareBeyond(round.shortest_on_the_links) >= kShareOfStallsMin;
}

size_t LinkWindow::FloorOfTheTailsCuts() const {
  const double rate = repairing_ ? kRepairRateMinForTheTail : kRateMinForTheTail;
  return static_cast<size_t>(rate * Seconds(mean_pull_wait_));
}

bool LinkWindow::LengthensTheTail(const Round& round, Instant now) {
  if (!IsAmongRequests(now) || !at_rest_.IsKnown() || bytes_ <= FloorOfTheTailsCuts()) return false;
  return repairing_ ? round.shortest_on_the_links > LateAfter() + kQueueMin
                    : round.longest_on_the_links > LateAfter();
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
