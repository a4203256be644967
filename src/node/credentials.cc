#include "node/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>

namespace gimbal {

std::string Credentials::MissingFlags() const {
  std::vector<std::string_view> missing;
  if (peer_secret.empty()) missing.emplace_back("--secret-file");
  if (token.empty()) missing.emplace_back("--token-file");
  if (users && users->empty()) missing.emplace_back("--users-file");
  return fmt::to_string(fmt::join(missing, ", "));
}

absl::StatusOr<std::string> ReadSecret(const std::string& path, size_t bytes_min) {
  std::string secret;
  if (!std::getline(std::ifstream(path), secret)) {
    return absl::InvalidArgumentError("cannot read a line from " + path);
  }
  absl::StripTrailingAsciiWhitespace(&secret);
  if (secret.size() >= bytes_min) return secret;
  return absl::InvalidArgumentError(
      fmt::format("the first line of {} must have at least {} characters", path, bytes_min));
}

absl::StatusOr<Users> ReadUsers(const std::string& path) {
  std::ifstream file(path);
  Users users;
  std::string line;
  for (int number = 1; std::getline(file, line); ++number) {
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.empty() || words[0].starts_with('#')) continue;
    if (words.size() != 3 || (words[1] != "read-only" && words[1] != "read-write")) {
      return absl::InvalidArgumentError(
          fmt::format("line {} of {} is not NAME read-only|read-write PASSWORD", number, path));
    }
    users.push_back(
        {words[0], words[1] == "read-only" ? Rights::kRead : Rights::kReadWrite, words[2]});
  }
  if (users.empty()) return absl::InvalidArgumentError("cannot read any user from " + path);
  return users;
}

}  // namespace gimbal
