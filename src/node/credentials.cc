#include "node/credentials.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "command/arguments.h"
#include "command/glob.h"
#include "node/typed_file.h"
#include "tablet/work_meter.h"

namespace gimbal {
namespace {

// The number in NAME=N, or 0 if it is not one from 1 to `most`.
uint32_t LimitIn(std::string_view word, uint32_t most) {
  const uint32_t limit = ParseInteger<uint32_t>(word.substr(word.find('=') + 1)).value_or(0);
  return limit <= most ? limit : 0;
}

bool IsAGatewayOption(std::string_view word) {
  const size_t equals = word.find('=');
  return equals != std::string_view::npos && GatewayOptions::IsName(word.substr(0, equals));
}

// As a password, it is far likelier to show that the real one is missing.
bool ReadsAsAnOption(std::string_view word) {
  return word == "+@scripting" || word == "batch" || word.starts_with("max-rate=") ||
         word.starts_with("max-cost-ms=") || word.starts_with('~') || IsAGatewayOption(word);
}

absl::StatusOr<User> UserIn(const TypedLine& line, std::span<const std::string> words) {
  if (words.size() < 3 || (words[1] != "read-only" && words[1] != "read-write")) {
    return line.Mistake("is not NAME read-only|read-write PASSWORD");
  }
  User user{words[0], words[1] == "read-only" ? Rights::kRead : Rights::kReadWrite, words[2]};
  if (ReadsAsAnOption(user.password)) {
    return line.Mistake("has a ~PATTERN or another option in place of its PASSWORD");
  }
  size_t pattern_bytes = 0;
  for (const std::string& word : words.subspan(3)) {
    if (word == "+@scripting") {
      user.may_run_scripts = true;
    } else if (word == "batch") {
      user.is_batch = true;
    } else if (word.starts_with("max-rate=")) {
      user.rate_max = LimitIn(word, 10'000'000);
      if (user.rate_max == 0) return line.Mistake("needs a max-rate from 1 to 10000000");
    } else if (word.starts_with("max-cost-ms=")) {
      user.cost_max_ms = LimitIn(word, kRequestWorkMax / 1ms);
      if (user.cost_max_ms == 0) {
        return line.Mistake(fmt::format("needs a max-cost-ms from 1 to {}", kRequestWorkMax / 1ms));
      }
    } else if (IsAGatewayOption(word)) {
      const size_t equals = word.find('=');
      const std::string_view mistake =
          user.gateway.Set(word.substr(0, equals), word.substr(equals + 1));
      if (!mistake.empty()) return line.Mistake(fmt::format("has a bad option: {}", mistake));
    } else if (word.size() > 1 && word.starts_with('~')) {
      pattern_bytes += user.key_patterns.emplace_back(word.substr(1)).size();
    } else {
      return line.Mistake(
          "is not NAME read-only|read-write PASSWORD [+@scripting] [~PATTERN...] [batch] "
          "[max-rate=N] [max-cost-ms=N] [read-deadline-ms=N] [split-multi=yes] [ordered=yes]");
    }
  }
  if (pattern_bytes > kPatternBytesMax) return line.Mistake("has over 1024 bytes of patterns");
  if (std::ranges::count(user.key_patterns, "*") > 0) user.key_patterns.clear();
  return user;
}

}  // namespace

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
  const auto lines = ReadTypedFile(path);
  if (!lines.ok()) return lines.status();
  const TypedLine& first = lines->front();
  if (absl::Status visible = CheckVisible(first); !visible.ok()) return visible;
  // A comment or a header is no secret.
  if (first.text.starts_with("# ")) return first.Mistake("is a comment, and must be the secret");
  for (const TypedLine& line : std::span(*lines).subspan(1)) {
    if (line.text.empty() || line.text.starts_with('#')) continue;
    return line.Mistake("would be ignored: the whole secret must be on the first line");
  }
  if (first.text.size() >= bytes_min) return first.text;
  return first.Mistake(fmt::format("must have at least {} characters", bytes_min));
}

absl::StatusOr<Users> ReadUsers(const std::string& path) {
  const auto lines = ReadTypedFile(path);
  if (!lines.ok()) return lines.status();
  Users users;
  for (const TypedLine& line : *lines) {
    const std::vector<std::string> words =
        absl::StrSplit(line.text, absl::ByAnyChar(" \t"), absl::SkipEmpty());
    if (words.empty() || words[0].starts_with('#')) continue;
    if (absl::Status visible = CheckVisible(line); !visible.ok()) return visible;
    const absl::StatusOr<User> user = UserIn(line, words);
    if (!user.ok()) return user.status();
    users.push_back(*user);
  }
  if (users.empty()) return absl::InvalidArgumentError("cannot read any user from " + path);
  return users;
}

}  // namespace gimbal
