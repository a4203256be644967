#include "io/peer/link_pace.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace gimbal {
namespace {

// A sample costs a system call.
constexpr Duration kSampleSpacing = 500us;
constexpr Duration kQuietSampleSpacing = 100us;
// After a longer gap the kernel's round trip is out of date, and the delivered rate meaningless.
constexpr Duration kIdleMin = 500ms;

// A queue grows for one or two spells before the cut, so they are no longer than the noise demands.
constexpr int kSpreadsPerSpell = 20;
constexpr int kRoundTripsPerSpellMin = 10;
constexpr int kRoundTripsPerSpellMax = 50;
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

// A path is quiet if its round trip, and what noise adds to even the quickest, are under this.
constexpr Duration kQuiet = 300us;
constexpr int kSamplesPerGlanceMin = 4;
constexpr Duration kGlanceMin = 700us;

// 2 MB/s on Ethernet. Any slower, and the first spells would be long in getting their samples.
constexpr double kPacketsPerSecondAtFirst = 1400;
// The part of a full link that is left to requests after a cut, and drains the queue, is the rest.
constexpr double kCut = 0.8;
// A repair must end, whoever else fills the link.
constexpr double kRateMin = 32e3;

// After a cut, growth rises with the square of the calm time. A link that has not changed is full
// again after 0.6 of the hold, and one that carries ten times as much after 1.3. While growth is
// fast, a cut must come at once. It may then be an accident, and so its hold is short.
struct Stage {
  Duration hold;
  int late_glances_to_cut;
};
constexpr std::array<Stage, 5> kStages = {{{0s, 1}, {50ms, 1}, {400ms, 2}, {1500ms, 4}, {3s, 6}}};
constexpr size_t kLastStage = kStages.size() - 1;
// In stages. A late spell is no accident as often as a glance is.
constexpr size_t kEvidenceOfAGlance = 1;
constexpr size_t kEvidenceOfASpell = 2;
// Of the pace, in one hold.
constexpr double kGrowthMin = 0.09;
// Of the pace, in a second. By the time that a glance shows a queue, the pace is then a tenth too
// high.
constexpr double kQuietGrowthMax = 20;
constexpr double kGrowthPerSpellMax = 1.25;
constexpr double kSignOfRecovery = 1.15;
// Lateness that is back so soon was no accident.
constexpr int kSpellsToRelapse = 4;

// Requests take a round trip anyway, and larger bursts cost fewer system calls and interrupts.
constexpr Duration kBurstMin = 100us;
// Each burst costs a system call, a timer and an acknowledgement: far more than a packet's bytes
// do. A thrifty sender's bytes take 130 µs of 1 Gbit/s, and the time bounds the wait on a slower
// link. See journal/what-a-repair-costs.md.
constexpr size_t kThriftyBurstBytes = 16 * size_t{1024};
constexpr Duration kThriftyBurst = 2ms;
// On a quiet path a burst may be less than a jumbo frame, which alone takes 70 µs of 1 Gbit/s. The
// far larger packets of loopback cross no link.
constexpr size_t kEthernetPacketBytes = 1448;
constexpr size_t kJumboFrameBytes = 9216;
constexpr Duration kUnsentTime = 4ms;

Duration TimeFor(size_t bytes, double rate) {
  return std::chrono::round<Duration>(1s * (static_cast<double>(bytes) / rate));
}

}  // namespace

bool LinkPace::IsQuiet() const { return path_ < kQuiet && lift_ < kQuiet; }

bool LinkPace::WantsSample(Instant now) const {
  return now >= sampled_at_ + (IsQuiet() ? kQuietSampleSpacing : kSampleSpacing);
}

bool LinkPace::OnSample(const TcpProgress& progress, bool has_backlog, Instant now) {
  const bool was_idle = now > sampled_at_ + kIdleMin;
  const uint64_t delivered = progress.bytes_delivered - latest_.bytes_delivered;
  if (!was_idle) NoteWhatStood(progress, has_backlog, now - sampled_at_);
  sampled_at_ = now;
  latest_ = progress;
  has_output_ = progress.bytes_in_flight + progress.bytes_unsent > 0;
  const auto packet = static_cast<double>(std::max<size_t>(progress.packet_bytes, 1));
  if (stage_ == 0) rate_ = std::max(rate_, kPacketsPerSecondAtFirst * packet);
  const Spell fresh{.began_at = now, .delivered_before = progress.bytes_delivered};
  const double rate_before = rate_;
  if (was_idle || (delivered > 0 && AddToGlance(now))) glance_ = fresh;
  const bool begins_a_spell = was_idle || rate_ < rate_before || (delivered > 0 && AddToSpell(now));
  if (begins_a_spell) spell_ = fresh;

  const Duration path = path_ == Duration{} ? progress.round_trip : path_;
  const bool brakes =
      TimeFor(progress.bytes_in_flight, rate_) > path + kBrakeAt + 2 * AllowedDelay();
  const bool braked = braked_at_.has_value();
  braked_at_ = brakes ? std::optional(braked_at_.value_or(now)) : std::nullopt;
  return begins_a_spell || brakes || braked || rate_ != rate_before || path_ == Duration{};
}

void LinkPace::NoteWhatStood(const TcpProgress& progress, bool has_backlog, Duration gap) {
  const uint64_t delivered = progress.bytes_delivered - latest_.bytes_delivered;
  const Duration worth = TimeFor(delivered, rate_);
  // The kernel ran dry while the sender was kept off its CPU. That time says nothing of the link.
  if (has_backlog && progress.bytes_in_flight + progress.bytes_unsent == 0) {
    spell_.began_at += std::max(gap - worth, Duration{});
    glance_.began_at += std::max(gap - worth, Duration{});
    glance_.least_in_flight = 0;
    return;
  }
  // Between distant samples it may have emptied unseen, unless some of the same bytes are in both.
  // It surely did if far more was acknowledged than sent, since a queue lets out no such lumps.
  const bool may_have_emptied = gap > kQuiet && delivered >= latest_.bytes_in_flight;
  const bool has_emptied = may_have_emptied && 2 * worth > 3 * gap;
  const size_t bytes = progress.bytes_in_flight;
  glance_.least_in_flight = std::min(glance_.least_in_flight, may_have_emptied ? 0 : bytes);
  spell_.least_in_flight = std::min(spell_.least_in_flight, has_emptied ? 0 : bytes);
}

// The kernel pauses after a burst by the pace at which that left, even if the brake is released
// meanwhile. So a pause is no longer than the braking has lasted.
double LinkPace::bytes_per_second() const {
  if (!braked_at_) return rate_;
  const double seconds = Seconds(sampled_at_ - *braked_at_ + kBurstMin);
  return std::min(rate_ / 4, static_cast<double>(BurstBytes()) / seconds);
}

double LinkPace::DeliveredIn(const Spell& spell, Instant now) const {
  return static_cast<double>(latest_.bytes_delivered - spell.delivered_before) /
         Seconds(now - spell.began_at);
}

// Returns whether that has ended it. What stays in flight shows a queue at once, and the kernel's
// average of round trips only some milliseconds later.
bool LinkPace::AddToGlance(Instant now) {
  // The spell after a cut is heard out, since the queue has yet to drain.
  if (!IsQuiet() || path_ == Duration{} || cut_at_ != Duration{}) {
    late_glances_ = 0;
    return true;
  }
  const Duration length = now - glance_.began_at;
  if (++glance_.samples < kSamplesPerGlanceMin || length < kGlanceMin) return false;
  // Its last two bursts may only be waiting for their acknowledgement.
  const double delivered =
      DeliveredIn(glance_, now) + static_cast<double>(2 * BurstBytes()) / Seconds(length);
  const Duration allowed = path_ + std::max(lift_, kQueueMin / 2) + TimeFor(BurstBytes(), rate_);
  if (TimeFor(glance_.least_in_flight, rate_) <= allowed) {
    late_glances_ = 0;
    Grow(delivered, length);
  } else if (++late_glances_ >= kStages[stage_].late_glances_to_cut) {
    // So short a time may have had a pause in it.
    Cut(std::max(delivered, rate_ / 2), TimeFor(latest_.bytes_in_flight, rate_),
        kEvidenceOfAGlance);
  }
  return true;
}

// Returns whether that has ended it.
bool LinkPace::AddToSpell(Instant now) {
  spell_.quickest = std::min(spell_.quickest, latest_.round_trip);
  spell_.slowest = std::max(spell_.slowest, latest_.round_trip);
  const Duration to_outlast_noise = std::clamp(
      kSpreadsPerSpell * spread_, kRoundTripsPerSpellMin * path_, kRoundTripsPerSpellMax * path_);
  const Duration length = std::clamp(to_outlast_noise, kSpellMin, kSpellMax);
  const int haste = stage_ < kLastStage && cut_at_ == Duration{} ? 2 : 1;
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
  const double delivered = DeliveredIn(spell_, now);
  // A receiver may hold its acknowledgements until its program reads, which lengthens every round
  // trip. But each then leaves little in flight, as none does behind a queue. If the next spell is
  // as slow, that is noise too, and was not the end of a queue.
  const Duration unqueued = path_ + AllowedDelay() - spread_;
  const Duration excess = spell_.quickest - unqueued;
  if (2 * excess > held_) spread_ = std::max(spread_, 2 * held_);
  const bool emptied = static_cast<double>(spell_.least_in_flight) <= delivered * Seconds(unqueued);
  held_ = {};
  if (excess > spread_ && !emptied) return Cut(delivered, spell_.quickest, kEvidenceOfASpell);
  const Duration lift = spell_.quickest - path_;
  if (std::exchange(cut_at_, {}) == Duration{}) {
    lift_ += (lift - lift_) / kSpreadsAveraged;
    if (emptied) held_ = excess;
    if (excess <= spread_) {
      spread_ += (spell_.slowest - spell_.quickest - spread_) / kSpreadsAveraged;
    }
  } else if (excess <= spread_) {
    // The queue was still draining, so its spread is no noise. What the cut has not cured is.
    lift_ = std::max(lift_, lift);
  }
  calm_spells_ = rate_ < kCut * proven_ ? 0 : std::min(calm_spells_, kSpellsToRelapse) + 1;
  proven_ = std::max(proven_, std::min(rate_, delivered));
  best_ = std::max(best_, proven_);
  if (!IsQuiet()) Grow(delivered, now - spell_.began_at);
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

void LinkPace::Cut(double delivered, Duration delay, size_t evidence) {
  const bool is_new = cut_at_ == Duration{};
  // A delay that no longer grows is draining, or is not of this connection's making.
  if (is_new || delay > cut_at_ + AllowedDelay() || delivered < kCut * rate_) {
    const double carried = std::min(rate_, delivered);
    if (stage_ < kLastStage || (is_new && calm_spells_ <= kSpellsToRelapse)) proven_ = carried;
    rate_ = std::max(kCut * carried, kRateMin);
    cut_at_ = delay;
    proven_at_cut_ = proven_;
  }
  if (is_new) stage_ = std::min(stage_ + evidence, kLastStage);
  calm_for_ = {};
  calm_spells_ = 0;
}

void LinkPace::Grow(double delivered, Duration length) {
  calm_for_ += length;
  double most = stage_ < kLastStage ? 2 : kGrowthPerSpellMax;
  if (IsQuiet()) most = std::min(most, std::exp(kQuietGrowthMax * Seconds(length)));
  double next = rate_ * most;
  // A link that had slowed down, and now carries more again, is likely to have recovered.
  const bool recovers = rate_ > kSignOfRecovery * proven_at_cut_ && rate_ < best_ / 2;
  if (stage_ > 0 && !recovers) {
    const double hold = Seconds(kStages[stage_].hold);
    const double age = Seconds(calm_for_) / hold;
    const double growth = 1 + Seconds(length) / hold * (kGrowthMin + 3 * age * age);
    next = std::min(std::max(rate_ * growth, kCut * proven_), next);
  }
  // A pace that is not being used has not been tried.
  rate_ = std::clamp(2 * delivered, rate_, next);
}

size_t LinkPace::BurstBytes() const {
  const auto bytes = static_cast<size_t>(rate_ * Seconds(std::max(path_ / 2, kBurstMin)));
  const size_t packet = latest_.packet_bytes;
  const bool splits = IsQuiet() && packet <= kJumboFrameBytes;
  const size_t least = splits ? std::min(packet, kEthernetPacketBytes) : packet;
  const size_t thrifty =
      std::min(static_cast<size_t>(rate_ * Seconds(kThriftyBurst)), kThriftyBurstBytes);
  return std::min(std::max({bytes, least, is_thrifty_ ? thrifty : 0}), Socket::kBurstBytesMax);
}

size_t LinkPace::UnsentBytes() const {
  return std::max(3 * latest_.packet_bytes,
                  static_cast<size_t>(bytes_per_second() * Seconds(kUnsentTime)));
}

}  // namespace gimbal
