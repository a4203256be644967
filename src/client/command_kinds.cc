#include "client/command_kinds.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <initializer_list>
#include <unordered_map>

namespace gimbal::client {
namespace {

using Kinds = std::unordered_map<std::string_view, CommandKind>;

// Longer than any name below.
constexpr size_t kNameBytesMax = 16;

char Lower(char c) { return c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c; }

bool Is(std::string_view word, std::string_view lower) {
  return std::ranges::equal(word, lower, {}, Lower);
}

Kinds ListKinds() {
  Kinds kinds;
  const auto add = [&](CommandKind kind, std::initializer_list<std::string_view> names) {
    for (const std::string_view name : names) kinds.emplace(name, kind);
  };
  add(CommandKind::kRead, {"get", "mget", "strlen", "getrange", "getv", "slotdump"});
  add(CommandKind::kRead, {"hget", "hmget", "hgetall", "hexists", "hlen", "hstrlen", "hscan"});
  add(CommandKind::kRead, {"hkeys", "hvals", "exists", "touch", "type", "ttl", "pttl"});
  add(CommandKind::kRead, {"expiretime", "pexpiretime", "slotcount"});
  add(CommandKind::kReadAtOwner, {"stamp"});
  add(CommandKind::kKeyless, {"ping", "echo", "select", "asking", "wait", "cluster", "info"});
  add(CommandKind::kKeyless, {"role", "slowlog", "latency", "config", "command"});
  add(CommandKind::kOfAConnection, {"multi", "exec", "discard", "watch", "unwatch", "hello"});
  add(CommandKind::kOfAConnection, {"auth", "quit", "client", "readonly", "readwrite", "gimbal"});
  add(CommandKind::kScan, {"scan"});
  add(CommandKind::kCountKeys, {"dbsize"});
  add(CommandKind::kFlush, {"flushall", "flushdb"});
  return kinds;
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

// Whether `test` holds for the command or, if that is a TRANSACT, for one that is in it.
bool IsOrCarries(Words command, bool (*test)(Words)) {
  if (command.size() < 3 || !Is(command[0], "transact")) return test(command);
  const size_t watches = std::min(CountIn(command[2]), command.size());
  for (size_t at = 3 + 2 * watches; at < command.size();) {
    const size_t length = std::min(CountIn(command[at]), command.size() - at - 1);
    if (test(command.subspan(at + 1, length))) return true;
    at += 1 + length;
  }
  return false;
}

// Some of these delete only with a time that has passed, or with a hash's last field.
bool IsDeletion(Words command) {
  constexpr std::array kNames{"del",       "unlink", "getdel",  "delv",     "hdel",
                              "slotflush", "expire", "pexpire", "expireat", "pexpireat"};
  return !command.empty() &&
         std::ranges::any_of(kNames, [&](std::string_view name) { return Is(command[0], name); });
}

}  // namespace

CommandKind KindOf(std::string_view name) {
  static const Kinds kinds = ListKinds();
  if (name.size() > kNameBytesMax) return CommandKind::kWrite;
  std::array<char, kNameBytesMax> lower{};
  std::ranges::transform(name, lower.begin(), Lower);
  const auto found = kinds.find({lower.data(), name.size()});
  return found == kinds.end() ? CommandKind::kWrite : found->second;
}

CommandKind KindOf(Words command) {
  if (command.empty()) return CommandKind::kOfAConnection;
  return Is(command[0], "transact") ? KindOfTransaction(command) : KindOf(command[0]);
}

bool HasItsOwnName(Words command) {
  if (command.empty()) return false;
  const size_t options = Is(command[0], "setv") ? 3 : Is(command[0], "delv") ? 2 : 0;
  if (options == 0) return Is(command[0], "once");
  return std::ranges::any_of(command.subspan(std::min(options, command.size())),
                             [](std::string_view word) { return Is(word, "once"); });
}

bool CarriesAName(Words command) { return IsOrCarries(command, HasItsOwnName); }

bool MayNeedNoMemory(Words command) {
  return IsOrCarries(command, IsDeletion) || CarriesAName(command);
}

std::string_view FirstKeyOf(Words command) {
  const size_t position = 1 + (!command.empty() && Is(command[0], "once") ? kWordsOfOnce : 0);
  return position < command.size() ? command[position] : std::string_view();
}

}  // namespace gimbal::client
