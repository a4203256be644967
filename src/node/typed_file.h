#pragma once

// The one reader of files that people type: settings, users, tokens and passwords. Its errors name
// the file and the line, and never quote them.

#include <absl/status/statusor.h>

#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

struct TypedLine {
  // As in "line 3 of /etc/gimbal/users".
  std::string place;
  // Without its end, or the blanks before that.
  std::string text;

  absl::Status Mistake(std::string_view cause) const;
};

// Every line, whichever system's line ends it has, and without a byte order mark.
absl::StatusOr<std::vector<TypedLine>> ReadTypedFile(const std::string& path);

// Refuses what an editor shows as a plain space, or not at all.
absl::Status CheckVisible(const TypedLine& line);

}  // namespace gimbal
