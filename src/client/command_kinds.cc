#include "client/command_kinds.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <unordered_map>

#include "client/names.h"

namespace gimbal::client {
namespace {

struct CommandTraits {
  CommandKind kind = CommandKind::kWrite;
  // The places of words. A command that may name no key has their number at the second.
  uint8_t first_key_at = 1;
  uint8_t key_count_at = 0;
  bool may_only_remove = false;
};

char Lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }

CommandTraits TraitsOf(std::string_view name) {
  using enum CommandKind;
  static const std::unordered_map<std::string_view, CommandTraits> traits = {
#include "client/command_traits.inc"
  };
  // Longer than any of those names.
  std::array<char, 32> lower{};
  if (name.size() > lower.size()) return {};
  std::ranges::transform(name, lower.begin(), Lower);
  const auto found = traits.find({lower.data(), name.size()});
  return found == traits.end() ? CommandTraits{} : found->second;
}

// A number that is malformed counts as 0.
size_t CountIn(std::string_view word) {
  size_t count = 0;
  std::from_chars(word.begin(), word.end(), count);
  return count;
}

// The words are the name, a key, the number of watches, the watches and the commands.
CommandKind KindOfTransaction(Words words) {
  const size_t watches = words.size() < 3 ? words.size() : CountIn(words[2]);
  if (watches >= words.size()) return CommandKind::kWrite;
  CommandKind kind = watches == 0 ? CommandKind::kRead : CommandKind::kReadAtOwner;
  for (size_t at = 3 + 2 * watches; at < words.size();) {
    const size_t length = CountIn(words[at]);
    if (length == 0 || length >= words.size() - at) return CommandKind::kWrite;
    kind = std::max(kind, KindOf(words[at + 1]));
    at += 1 + length;
  }
  return std::min(kind, CommandKind::kWrite);
}

bool IsDeletion(Words command) { return !command.empty() && TraitsOf(command[0]).may_only_remove; }

Words WithoutItsName(Words command) {
  if (command.empty() || !Is(command[0], "once")) return command;
  return command.subspan(std::min(kWordsOfOnce, command.size()));
}

}  // namespace

CommandKind KindOf(std::string_view name) { return TraitsOf(name).kind; }

CommandKind KindOf(Words command) {
  if (command.empty()) return CommandKind::kOfAConnection;
  const CommandTraits traits = TraitsOf(command[0]);
  const size_t count_at = traits.key_count_at;
  if (count_at != 0 && count_at < command.size() && CountIn(command[count_at]) == 0)
    return CommandKind::kKeyless;
  return Is(command[0], "transact") ? KindOfTransaction(command) : traits.kind;
}

bool Is(std::string_view word, std::string_view lower) {
  return std::ranges::equal(word, lower, {}, Lower);
}

bool IsOrCarries(Words command, const std::function<bool(Words)>& test) {
  if (command.size() < 3 || !Is(command[0], "transact")) return test(command);
  const size_t watches = std::min(CountIn(command[2]), command.size());
  for (size_t at = 3 + 2 * watches; at < command.size();) {
    const size_t length = std::min(CountIn(command[at]), command.size() - at - 1);
    if (test(command.subspan(at + 1, length))) return true;
    at += 1 + length;
  }
  return false;
}

bool MayNeedNoMemory(Words command) {
  return IsOrCarries(command, IsDeletion) || CarriesAName(command);
}

bool IsAWritingScript(Words command) {
  command = WithoutItsName(command);
  return !command.empty() && (Is(command[0], "eval") || Is(command[0], "evalsha"));
}

std::string_view FirstKeyOf(Words command) {
  command = WithoutItsName(command);
  const size_t position = command.empty() ? 1 : TraitsOf(command[0]).first_key_at;
  return position < command.size() ? command[position] : std::string_view();
}

}  // namespace gimbal::client
