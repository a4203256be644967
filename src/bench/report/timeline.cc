#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bench/report/report.h"

namespace gimbal::bench {
namespace {

constexpr double kLeft = 70;
constexpr double kRight = 1080;
constexpr double kTop = 40;
constexpr double kBottom = 340;
constexpr int kLowestDecade = 1;  // 10 us
constexpr std::array<const char*, 7> kDecadeNames = {"10 µs",  "100 µs", "1 ms", "10 ms",
                                                     "100 ms", "1 s",    "10 s"};

struct Curve {
  const char* name;
  Series series;
  double quantile;
  const char* colour;
};

constexpr std::array<Curve, 5> kCurves = {{{"p99.9", kAll, 0.999, "#bbbbbb"},
                                           {"p99 of auctions", kAuctions, 0.99, "#aa3377"},
                                           {"p99 of moving slots", kMoving, 0.99, "#ee7733"},
                                           {"p99", kAll, 0.99, "#0077bb"},
                                           {"median", kAll, 0.5, "#009988"}}};

std::string Text(double x, double y, std::string_view anchor, std::string_view colour,
                 std::string_view text) {
  return fmt::format(R"(<text x="{:.1f}" y="{:.1f}" text-anchor="{}" fill="{}">{}</text>)"
                     "\n",
                     x, y, anchor, colour, text);
}

std::string Box(double left, double top, double width, double height, std::string_view colour) {
  return fmt::format(R"(<rect x="{:.1f}" y="{:.1f}" width="{:.1f}" height="{:.1f}" fill="{}"/>)"
                     "\n",
                     left, top, width, height, colour);
}

// Latency on a logarithmic axis against time. What failed is drawn at the top.
class Timeline {
 public:
  explicit Timeline(const Recording& recording)
      : recording_(recording),
        length_(recording.window * std::max<size_t>(recording.windows.size(), 1)) {
    for (const Tally& window : recording.windows) {
      for (const Curve& curve : kCurves) {
        const double decades = Decades(window.series[curve.series].Quantile(curve.quantile));
        decades_ = std::clamp(std::ceil(decades), decades_, kDecadeNames.size() - 1.0);
      }
    }
  }

  std::string Periods() const {
    std::string svg;
    for (const Period& period : recording_.periods) {
      if (period.phase != kDuring && period.phase != kControl) continue;
      svg += Box(X(period.start), kTop, std::max(X(period.end) - X(period.start), 1.0),
                 kBottom - kTop, period.phase == kDuring ? "#fde9c9" : "#e9eef5");
    }
    if (svg.empty()) return svg;
    return svg + Text(kRight, kTop - 14, "end", "#666", "amber: events; grey: controls");
  }

  std::string Axes() const {
    std::string svg;
    for (size_t decade = 0; static_cast<double>(decade) <= decades_; ++decade) {
      const double y = Y(static_cast<double>(decade));
      svg += Box(kLeft, y, kRight - kLeft, 1, "#ddd");
      svg += Text(kLeft - 8, y + 4, "end", "#333", kDecadeNames[decade]);
    }
    auto step = 1s;
    for (int i = 0; length_ / step > 12; ++i) step = i % 3 == 1 ? step * 5 / 2 : step * 2;
    for (auto tick = 0s; tick <= length_; tick += step) {
      svg += Text(X(tick), kBottom + 20, "middle", "#333", fmt::format("{} s", tick.count()));
    }
    return svg;
  }

  std::string Curves() const {
    std::string svg;
    double legend_x = kLeft;
    for (const Curve& curve : kCurves) {
      const std::string points = Points(curve);
      if (points.empty()) continue;
      svg += fmt::format(R"(<polyline fill="none" stroke="{}" stroke-width="1.3" points="{}"/>)",
                         curve.colour, points);
      svg += Text(legend_x, kTop - 14, "start", curve.colour, curve.name);
      legend_x += 30 + 7.0 * static_cast<double>(std::string_view(curve.name).size());
    }
    return svg;
  }

 private:
  static double Decades(Duration latency) {
    return std::max(std::log10(Microseconds(latency)) - kLowestDecade, 0.0);
  }
  double X(Duration time) const {
    return std::lerp(kLeft, kRight, std::min(Seconds(time) / Seconds(length_), 1.0));
  }
  double Y(double decades) const {
    return std::lerp(kBottom, kTop, std::min(decades / decades_, 1.0));
  }

  std::string Points(const Curve& curve) const {
    std::string points;
    for (size_t i = 0; i < recording_.windows.size(); ++i) {
      const Histogram& histogram = recording_.windows[i].series[curve.series];
      if (histogram.count() == 0) continue;
      points += fmt::format("{:.1f},{:.1f} ", X(recording_.window * i + recording_.window / 2),
                            Y(Decades(histogram.Quantile(curve.quantile))));
    }
    return points;
  }

  const Recording& recording_;
  Duration length_;
  double decades_ = 2;
};

}  // namespace

std::string TimelineAsSvg(const Recording& recording) {
  const Timeline timeline(recording);
  return R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1100 370" width="1100" )"
         R"(height="370" font-family="sans-serif" font-size="13">)" +
         Box(0, 0, 1100, 370, "white") + timeline.Periods() + timeline.Axes() + timeline.Curves() +
         "</svg>\n";
}

}  // namespace gimbal::bench
