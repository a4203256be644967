#include "bench/workload/workload.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <string>

#include "bench/workload/keys.h"
#include "bench/workload/values.h"
#include "store/record/record.h"

namespace gimbal::bench {
namespace {

using Halves = std::pair<std::string, std::string>;

Halves SplitOnce(const std::string& text, char separator) {
  return absl::StrSplit(text, absl::MaxSplits(separator, 1));
}

// "N" or "N-M"
bool ParseSpan(const std::string& text, size_t& least, size_t& most) {
  const auto [first, last] = SplitOnce(text, '-');
  return absl::SimpleAtoi(first, &least) && absl::SimpleAtoi(last.empty() ? first : last, &most) &&
         least <= most;
}

}  // namespace

absl::StatusOr<KeyRange> KeyRange::Parse(std::string_view text, uint64_t default_keys) {
  const auto refusal = absl::InvalidArgumentError(
      fmt::format("'{}' is not a range such as 0-4095 or 0-4095,keys=1000000,share=2", text));
  const auto [span, settings] = SplitOnce(std::string(text), ',');
  size_t first = 0;
  size_t last = 0;
  if (!ParseSpan(span, first, last) || last >= kSlotCount) return refusal;

  KeyRange range{.slots = {static_cast<Slot>(first), static_cast<Slot>(last)}};
  auto keys = static_cast<double>(default_keys);
  const std::map<std::string, double*> fields = {{"keys", &keys},
                                                 {"share", &range.share},
                                                 {"from", &range.from},
                                                 {"until", &range.until},
                                                 {"ramp", &range.ramp}};
  for (const auto setting : absl::StrSplit(settings, ',', absl::SkipEmpty())) {
    const auto [name, number] = SplitOnce(std::string(setting), '=');
    if (!fields.contains(name) || !absl::SimpleAtod(number, fields.at(name))) return refusal;
  }
  if (!(keys >= 1 && keys <= kRangeKeysMax && range.share >= 0 && range.ramp >= 0)) return refusal;
  range.keys = static_cast<uint64_t>(keys);
  return range;
}

double KeyRange::ShareAt(double seconds) const {
  const double inside = std::min(seconds - from, until - seconds);
  if (inside < 0) return 0;
  return inside >= ramp ? share : share * inside / ramp;
}

bool Churn::IsTransient(uint64_t key_id) const { return Random(key_id).Chance(transient_share); }

bool Churn::IsLoaded(uint64_t key_id) const { return !Random(key_id).Chance(transient_share / 2); }

WriteKind Churn::KindOf(uint64_t key_id, uint32_t run, uint32_t generation) const {
  if (!IsTransient(key_id)) return WriteKind::kSet;
  const double point = Random(Random::Mix(key_id) ^ (uint64_t{run} << 32 | generation)).Fraction();
  if (point < delete_share) return WriteKind::kDelete;
  return point < delete_share + expiring_share ? WriteKind::kSetExpiring : WriteKind::kSet;
}

absl::StatusOr<ValueSizes> ValueSizes::Parse(std::string_view text) {
  ValueSizes sizes;
  double total = 0;
  for (const auto part : absl::StrSplit(std::string(text), ',')) {
    const auto [span, weight_text] = SplitOnce(std::string(part), ':');
    Band band{};
    double weight = 1;
    if (!ParseSpan(span, band.least, band.most) || band.least < kValueBytesMin ||
        band.most > kValueBytesMax ||
        !(weight_text.empty() || (absl::SimpleAtod(weight_text, &weight) && weight > 0))) {
      return absl::InvalidArgumentError(
          fmt::format("'{}' is not a list of sizes from {} to {}, such as 200 or 100:9,1000-4000:1",
                      text, kValueBytesMin, kValueBytesMax));
    }
    band.weight_so_far = total += weight;
    sizes.bands_.push_back(band);
  }
  return sizes;
}

size_t ValueSizes::Draw(Random& random) const {
  const double point = random.Fraction() * bands_.back().weight_so_far;
  const Band& band = *std::ranges::lower_bound(bands_, point, {}, &Band::weight_so_far);
  return band.least + random.Below(band.most - band.least + 1);
}

}  // namespace gimbal::bench
