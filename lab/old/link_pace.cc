#include "io/peer/link_pace.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

// A sample costs a system call.
constexpr Duration kSampleSpacing = 500us;
// After a longer gap the kernel's round trip is out of date, and the delivered rate meaningless.
constexpr Duration kIdleMin = 500ms;

constexpr int kRoundTripsPerSpell = 50;
constexpr int kSamplesPerSpellMin = 8;
constexpr Duration kSpellMin = 10ms;
constexpr Duration kSpellMax = 200ms;
constexpr int kSpreadsAveraged = 8;
// A delay that no cut has cured for one or two of these belongs to the path.
constexpr Duration kPathPeriod = 2s;
// The least queue that can be told from the kernels' own work.
constexpr Duration kQueueMin = 100us;
// A spell is too long to wait when a link suddenly carries far less. With this much more in flight
// than the path holds, the sender all but stops until that has arrived.
constexpr Duration kBrakeAt = 5ms;

// 2 MB/s on Ethernet. Any slower, and the first spells would be long in getting their samples.
constexpr double kPacketsPerSecondAtFirst = 1400;
// The part of a full link that is left to requests after a cut, and drains the queue, is the rest.
constexpr double kCut = 0.8;
// A repair must end, whoever else fills the link.
constexpr double kRateMin = 32e3;
// Growth a second, which rises with the square of the calm time over kHold. A link that has not
// changed is full again after 2.3 s, and one that carries ten times as much after 6.
constexpr double kGrowthMin = 0.03;
constexpr Duration kHold = 3s;
constexpr double kGrowthPerSpellMax = 1.25;
// Lateness that is back so soon was no accident.
constexpr int kSpellsToRelapse = 4;

// Requests take a round trip anyway, and larger bursts cost fewer system calls and interrupts.
constexpr Duration kBurstMin = 100us;
constexpr Duration kUnsentTime = 4ms;

Duration TimeFor(size_t bytes, double rate) {
  return std::chrono::round<Duration>(1s * (static_cast<double>(bytes) / rate));
}

}  // namespace

bool LinkPace::WantsSample(Instant now) const { return now >= sampled_at_ + kSampleSpacing; }

bool LinkPace::OnSample(const TcpProgress& progress, bool has_backlog, Instant now) {
  const bool was_idle = now > sampled_at_ + kIdleMin;
  const uint64_t delivered = progress.bytes_delivered - latest_.bytes_delivered;
  // The kernel ran dry while the sender was kept off its CPU. That time says nothing of the link.
  if (!was_idle && has_backlog && progress.bytes_in_flight == 0) {
    spell_.began_at += std::max(now - sampled_at_ - TimeFor(delivered, rate_), Duration{});
  } else {
    spell_.least_in_flight = std::min(spell_.least_in_flight, progress.bytes_in_flight);
  }
  sampled_at_ = now;
  latest_ = progress;
  const auto packet = static_cast<double>(std::max<size_t>(progress.packet_bytes, 1));
  if (!has_been_cut_) rate_ = std::max(rate_, kPacketsPerSecondAtFirst * packet);
  const bool begins_a_spell = was_idle || (delivered > 0 && AddToSpell(now));
  if (begins_a_spell) spell_ = {.began_at = now, .delivered_before = progress.bytes_delivered};

  const Duration path = path_ == Duration{} ? progress.round_trip : path_;
  const bool brakes =
      TimeFor(progress.bytes_in_flight, rate_) > path + kBrakeAt + 2 * AllowedDelay();
  const bool braked = braked_at_.has_value();
  braked_at_ = brakes ? std::optional(braked_at_.value_or(now)) : std::nullopt;
  return begins_a_spell || brakes || braked || !has_been_cut_;
}

// The kernel pauses after a burst by the pace at which that left, even if the brake is released
// meanwhile. So a pause is no longer than the braking has lasted.
double LinkPace::bytes_per_second() const {
  if (!braked_at_) return rate_;
  const double seconds = Seconds(sampled_at_ - *braked_at_ + kBurstMin);
  return std::min(rate_ / 4, static_cast<double>(BurstBytes()) / seconds);
}

// Returns whether that has ended it.
bool LinkPace::AddToSpell(Instant now) {
  spell_.quickest = std::min(spell_.quickest, latest_.round_trip);
  spell_.slowest = std::max(spell_.slowest, latest_.round_trip);
  const Duration length = std::clamp(kRoundTripsPerSpell * path_, kSpellMin, kSpellMax);
  const int haste = starting_ ? 2 : 1;
  if (++spell_.samples < kSamplesPerSpellMin / haste) return false;
  if (now < spell_.began_at + length / haste) return false;
  EndSpell(now);
  return true;
}

// A receiver may acknowledge one burst only when the next has come. That delay grows as the pace
// falls, and must not pass for a queue.
Duration LinkPace::AllowedDelay() const {
  return kQueueMin + spread_ + TimeFor(BurstBytes() + latest_.packet_bytes, rate_);
}

void LinkPace::EndSpell(Instant now) {
  LearnThePath(now);
  const Duration length = now - spell_.began_at;
  const double delivered =
      static_cast<double>(latest_.bytes_delivered - spell_.delivered_before) / Seconds(length);
  // A receiver may hold its acknowledgements until its program reads, which lengthens every round
  // trip. But each then leaves little in flight, as none does behind a queue. If the next spell is
  // as slow, that is noise too, and was not the end of a queue.
  const Duration quiet = path_ + AllowedDelay() - spread_;
  const Duration excess = spell_.quickest - quiet;
  if (2 * excess > held_) spread_ = std::max(spread_, 2 * held_);
  const bool emptied = static_cast<double>(spell_.least_in_flight) <= delivered * Seconds(quiet);
  held_ = emptied ? excess : Duration{};
  if (excess > spread_ && !emptied) return Cut(delivered);
  // In the first calm spell, the queue was still draining.
  if (excess <= spread_ && std::exchange(cut_at_, {}) == Duration{}) {
    spread_ += (spell_.slowest - spell_.quickest - spread_) / kSpreadsAveraged;
  }
  Grow(delivered, length);
}

void LinkPace::LearnThePath(Instant now) {
  const Duration quickest = spell_.quickest;
  if (now >= period_ends_at_) {
    path_ = path_lately_ == Duration{} ? quickest : path_lately_;
    path_lately_ = quickest;
    period_ends_at_ = now + kPathPeriod;
  }
  path_lately_ = std::min(path_lately_, quickest);
  path_ = std::min(path_, quickest);
}

void LinkPace::Cut(double delivered) {
  const bool is_new = cut_at_ == Duration{};
  // A delay that no longer grows is draining, or is not of this connection's making.
  if (is_new || spell_.quickest > cut_at_ + AllowedDelay() || delivered < kCut * rate_) {
    if (starting_ || (is_new && calm_spells_ <= kSpellsToRelapse)) proven_ = delivered;
    rate_ = std::max(kCut * std::min(rate_, delivered), kRateMin);
    cut_at_ = spell_.quickest;
  }
  // One accident must not end the start, since the pace then takes seconds to rise.
  if (is_new && std::exchange(has_been_cut_, true)) starting_ = false;
  calm_for_ = {};
  calm_spells_ = 0;
}

void LinkPace::Grow(double delivered, Duration length) {
  calm_for_ += length;
  calm_spells_ = rate_ < kCut * proven_ ? 0 : std::min(calm_spells_, kSpellsToRelapse) + 1;
  proven_ = std::max(proven_, std::min(rate_, delivered));
  const double age = Seconds(calm_for_) / Seconds(kHold);
  const double growth = 1 + Seconds(length) * (kGrowthMin + age * age);
  const double most = rate_ * kGrowthPerSpellMax;
  const double next =
      starting_ ? 2 * rate_ : std::min(std::max(rate_ * growth, kCut * proven_), most);
  // A pace that is not being used has not been tried.
  rate_ = std::clamp(2 * delivered, rate_, next);
}

size_t LinkPace::BurstBytes() const {
  const auto bytes = static_cast<size_t>(rate_ * Seconds(std::max(path_ / 2, kBurstMin)));
  return std::min(std::max(bytes, latest_.packet_bytes), Socket::kBurstBytesMax);
}

size_t LinkPace::UnsentBytes() const {
  return std::max(3 * latest_.packet_bytes,
                  static_cast<size_t>(bytes_per_second() * Seconds(kUnsentTime)));
}

}  // namespace gimbal
