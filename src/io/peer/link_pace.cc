#include "io/peer/link_pace.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <map>
#include <string>
#include <utility>

namespace gimbal {
namespace {

// TRIAL: variants take turns in one process.
struct Knobs {
  std::map<std::string, std::string> values;
  Instant read_at = Instant::min();
  FILE* trace = nullptr;
  void Refresh(Instant now) {
    const char* path = getenv("PACE_KNOBS");
    if (path == nullptr || now < read_at + 100ms) return;
    read_at = now;
    values.clear();
    std::ifstream in(path);
    for (std::string word; in >> word;) values[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
    if (trace == nullptr && getenv("PACE_TRACE")) trace = fopen((getenv("PACE_TRACE") + std::to_string(getpid())).c_str(), "a");
    if (trace) fflush(trace);
  }
  double operator()(const char* name, double otherwise) const {
    const auto found = values.find(name);
    return found == values.end() ? otherwise : atof(found->second.c_str());
  }
} knobs;

Duration Times(Duration d, double f) { return std::chrono::round<Duration>(d * f); }

}  // namespace

bool LinkPace::WantsSample(Instant now) const { return now >= sampled_at_ + 500us; }

bool LinkPace::OnSample(const TcpProgress& progress, Instant now) {
  knobs.Refresh(now);
  if (const int generation = static_cast<int>(knobs("gen", 0)); generation != generation_) {
    const int keep = fd;
    *this = {};
    fd = keep;
    generation_ = generation;
    const std::string cc = knobs.values.count("cc") ? knobs.values["cc"] : "bbr";
    setsockopt(fd, IPPROTO_TCP, 13, cc.data(), cc.size());
    if (knobs("fixed", 0) > 0) rate_ = knobs("fixed", 0) * 1e6;
  }
  if (knobs.trace) fprintf(knobs.trace, "%d %d %ld %lu %ld %lu %lu %lu %lu %lu %.0f\n", generation_, fd, now.time_since_epoch() / 1us, progress.bytes_delivered / 1000, progress.round_trip / 1us, progress.in_flight / 1000, progress.unsent / 1000, progress.cwnd, progress.min_rtt, progress.rwnd / 1000, rate_ / 1000);
  packet_bytes_ = progress.packet_bytes;
  const bool was_idle = now > std::exchange(sampled_at_, now) + 500ms;
  const bool is_fresh = std::exchange(bytes_delivered_, progress.bytes_delivered) != progress.bytes_delivered;
  if (was_idle) {
    BeginSpell(progress, now);
    return true;
  }
  if (!is_fresh) return false;
  least_ = std::min(least_, progress.round_trip);
  const Duration length = now - began_at_;
  const Duration wanted = std::clamp<Duration>(Times(std::min(base_, least_), knobs("spell", 50)), 10ms, 200ms);
  if (++samples_ < 8 || length < (starting_ ? wanted / 2 : wanted)) return false;
  if (knobs("fixed", 0) == 0) EndSpell(static_cast<double>(bytes_delivered_ - delivered_before_) / Seconds(length), length, now);
  else base_ = std::min(base_, least_);
  BeginSpell(progress, now);
  return true;
}

void LinkPace::BeginSpell(const TcpProgress& progress, Instant now) {
  began_at_ = now;
  delivered_before_ = progress.bytes_delivered;
  least_ = Duration::max();
  samples_ = 0;
}

void LinkPace::EndSpell(double delivered, Duration length, Instant now) {
  if (now >= base_ends_at_) {
    base_ends_at_ = now + 5s;
    base_ = std::exchange(next_base_, 1s);
  }
  next_base_ = std::min(next_base_, least_);
  base_ = std::min(base_, least_);
  const Duration burst = Times(1s, static_cast<double>(BurstBytes()) / rate_);
  const Duration allowed = Times(base_, knobs("allow", 1)) + Times(1us, knobs("slack", 100)) + Times(burst, knobs("bursts", 1));
  const double cut = knobs("cut", 0.8);
  if (least_ > base_ + allowed) {
    if (least_ > cut_at_delay_ + allowed) {
      const bool repeated = starting_ || (cut_at_delay_ == Duration{} && calm_for_ < 4 * length);
      if (repeated) capacity_ = delivered;
      rate_ = std::max(cut * std::min(rate_, delivered), 64e3);
      cut_at_delay_ = least_;
    }
    starting_ = false;
    calm_for_ = {};
    return;
  }
  cut_at_delay_ = {};
  calm_for_ += length;
  capacity_ = std::max(capacity_ * std::exp(-Seconds(length) * knobs("forget", 0.02)), delivered);
  const double age = Seconds(calm_for_) / knobs("age", 3);
  double next = rate_ * std::min(1 + Seconds(length) * (knobs("grow", 0.05) + age * age), 1.25);
  next = starting_ ? 2 * rate_ : std::max(next, cut * capacity_);
  rate_ = std::max(rate_, std::min(next, 2 * delivered));
}

size_t LinkPace::BurstBytes() const {
  const Duration time = std::max<Duration>(Times(1us, knobs("burst", 100)), base_ == 1s ? 0s : base_ / 2);
  return std::max({packet_bytes_, size_t{1024}, static_cast<size_t>(rate_ * Seconds(time))});
}

size_t LinkPace::UnsentBytes() const {
  return std::min<size_t>(std::max(4 * BurstBytes(), static_cast<size_t>(rate_ * knobs("ahead", 4) / 1000)), 16 << 20);
}

}  // namespace gimbal
