#include "cli/admin/recovery_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "cli/display.h"

namespace gimbal {
namespace {

// Slots whose times are this close share a line, which has the earliest.
constexpr WallMs kSameTimeMs = 1000;
constexpr size_t kLinesMax = 20;
// A coordinator's notes are seconds behind, so disks may be that far ahead of the last one.
constexpr WallMs kNoteLagMs = 7500;

struct Line {
  WallMs whole_as_of = 0;
  std::vector<SlotRange> slots;
};

std::string ShowJoined(std::vector<SlotRange> ranges) {
  std::ranges::sort(ranges);
  std::vector<SlotRange> joined;
  for (const SlotRange range : ranges) {
    if (joined.empty() || joined.back().last + 1 != range.first) joined.push_back(range);
    joined.back().last = range.last;
  }
  return ShowRanges(joined, ",");
}

std::string ShowTimes(const std::multimap<WallMs, SlotRange>& by_time) {
  std::vector<Line> lines;
  for (const auto& [time, slots] : by_time) {
    const bool is_apart = lines.empty() || time - lines.back().whole_as_of >= kSameTimeMs;
    if (is_apart && lines.size() < kLinesMax) lines.push_back({time});
    lines.back().slots.push_back(slots);
  }
  std::string text;
  for (const Line& line : lines) {
    text += fmt::format("\nWhole as of {}: {}", ShowTime(line.whole_as_of), ShowJoined(line.slots));
  }
  return text;
}

std::string ShowIfAny(std::string_view what, const std::vector<SlotRange>& slots) {
  return slots.empty() ? "" : fmt::format("\n{}: {}", what, ShowJoined(slots));
}

}  // namespace

std::string DescribeCuts(const Json& plan) {
  std::multimap<WallMs, SlotRange> by_time;
  std::vector<SlotRange> behind;
  std::vector<SlotRange> unwatched;
  for (const Json& cut : plan["cuts"]) {
    if (cut["fate"] != "on_disks") continue;
    const WallMs as_of = cut["whole_as_of_ms"];
    by_time.emplace(as_of, cut["slots"]);
    if (cut["behind"]) {
      behind.push_back(cut["slots"]);
    } else if (cut["noted_at_ms"].is_null() || cut["noted_at_ms"] < as_of - kNoteLagMs) {
      unwatched.push_back(cut["slots"]);
    }
  }
  return ShowIfAny("Nothing is lost of", plan["intact"]) + ShowTimes(by_time) +
         ShowIfAny("Later writes are known to be lost from", behind) +
         ShowIfAny("No coordinator was watching, so the loss is unknown for", unwatched) +
         ShowIfAny("Whole as of an unknown time", plan["unknown"]) +
         ShowIfAny("No whole copy is left, so these start empty", plan["lost"]);
}

}  // namespace gimbal
