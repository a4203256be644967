#include "cli/display.h"

#include <absl/strings/ascii.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cmath>

#include "io/system_clock.h"

namespace gimbal {
namespace {

// Quick work needs no bar.
constexpr Duration kQuietAtFirst = 200ms;
constexpr int kBarWidth = 20;
constexpr const char* kClearLine = "\r\x1b[K";

}  // namespace

std::string ShowBytes(double bytes) {
  if (bytes < 1024) return fmt::format("{:.0f} B", bytes);
  for (const char* unit : {"KiB", "MiB", "GiB"}) {
    bytes /= 1024;
    if (bytes < 1024) return fmt::format("{:.1f} {}", bytes, unit);
  }
  return fmt::format("{:.1f} TiB", bytes / 1024);
}

std::string ShowCount(double count) {
  return fmt::to_string(fmt::group_digits(std::llround(count)));
}

std::string ShowSeconds(double seconds) {
  if (seconds < 60) return fmt::format("{:.{}f} s", seconds, seconds < 10 ? 2 : 0);
  const int64_t whole = std::llround(seconds);
  return fmt::format("{}m{:02}s", whole / 60, whole % 60);
}

std::string ShowSlots(const Json& slots) {
  return fmt::format("{}-{}", slots[0].get<int>(), slots[1].get<int>());
}

std::string ShowTime(WallMs at) {
  return fmt::format("{:%Y-%m-%d %H:%M:%S}.{:03} UTC", fmt::gmtime(at / 1000), at % 1000);
}

std::string ShowRanges(const Json& ranges, std::string_view separator) {
  std::vector<std::string> shown;
  for (const Json& slots : ranges) shown.push_back(ShowSlots(slots));
  return fmt::format("{}", fmt::join(shown, separator));
}

std::string ShowNames(const Json& names) {
  if (names.empty()) return "-";
  return fmt::to_string(fmt::join(names.get<std::vector<std::string>>(), " "));
}

std::string ShowTable(const std::vector<std::vector<std::string>>& rows) {
  std::vector<size_t> widths(rows.front().size());
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string table;
  for (const auto& row : rows) {
    if (!table.empty()) table += '\n';
    for (size_t i = 0; i < row.size(); ++i) table += fmt::format("{:{}}  ", row[i], widths[i]);
    absl::StripTrailingAsciiWhitespace(&table);
  }
  return table;
}

ProgressLine::ProgressLine()
    : on_terminal_(isatty(STDERR_FILENO) != 0), next_draw_(SystemClock().Now() + kQuietAtFirst) {}

ProgressLine::~ProgressLine() {
  if (on_terminal_) std::fputs(kClearLine, stderr);
}

void ProgressLine::Show(double fraction, const std::string& text) {
  const Instant now = SystemClock().Now();
  if (now < next_draw_) return;
  next_draw_ = now + (on_terminal_ ? 100ms : 1000ms);
  fraction = std::clamp(fraction, 0.0, 1.0);
  const std::string bar(static_cast<size_t>(fraction * kBarWidth), '#');
  const std::string line =
      fmt::format("[{:.<{}}] {:3.0f}%  {}", bar, kBarWidth, 100 * fraction, text);
  std::fputs((on_terminal_ ? kClearLine + line : line + "\n").c_str(), stderr);
}

}  // namespace gimbal
