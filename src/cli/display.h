#pragma once

// Numbers, tables and progress, for people.

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "node/coordinator/admin_json.h"

namespace gimbal {

// "1.5 GiB"
std::string ShowBytes(double bytes);
// "12,345"
std::string ShowCount(double count);
// "0.42 s", "3m05s"
std::string ShowSeconds(double seconds);
// "2027-01-06 12:00:00.000 UTC"
std::string ShowTime(WallMs at);
// "0-511"
std::string ShowSlots(const Json& slots);
// "0-511,600-600" for the separator ","
std::string ShowRanges(const Json& ranges, std::string_view separator);
// "s1 s2", or "-"
std::string ShowNames(const Json& names);

// The first row is the heading.
std::string ShowTable(const std::vector<std::vector<std::string>>& rows);

// A line on standard error: redrawn in place on a terminal, and otherwise printed once a second.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine();

  void Show(double fraction, const std::string& text);

 private:
  const bool on_terminal_;
  Instant next_draw_;
};

}  // namespace gimbal
