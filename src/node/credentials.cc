#include "node/credentials.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <fstream>

namespace gimbal {

std::string Token::Get() const {
  const std::scoped_lock lock(shared_->mutex);
  return shared_->value;
}

void Token::Set(std::string value) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->value = std::move(value);
}

absl::Status Credentials::Reload() {
  const auto fresh_token =
      files.token.empty() ? token.Get() : ReadSecret(files.token, kSecretBytesMin);
  if (!fresh_token.ok()) return fresh_token.status();
  const auto fresh_users = files.users.empty() ? Users() : ReadUsers(files.users);
  if (!fresh_users.ok()) return fresh_users.status();
  const TlsContext fresh_tls(files.tls);
  if (!fresh_tls.error().empty()) return absl::InvalidArgumentError(fresh_tls.error());

  token.Set(*fresh_token);
  if (!files.users.empty()) users = *fresh_users;
  tls.Adopt(fresh_tls);
  return absl::OkStatus();
}

std::string Credentials::MissingFlags() const {
  std::vector<std::string_view> missing;
  if (has_peers && peer_secret.empty()) missing.emplace_back("--secret-file");
  if (token.Get().empty()) missing.emplace_back("--token-file");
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
