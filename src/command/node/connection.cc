#include <fmt/format.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/node/handlers.h"
#include "crypto/secrets.h"
#include "wire/format.h"

namespace gimbal::handlers {
namespace {

// Labels stay in memory for as long as the connection does.
constexpr size_t kLabelBytesMax = 1024;

constexpr std::string_view kDefaultUser = "default";
// Guessing then costs a new connection every few tries.
constexpr uint8_t kWrongPasswordsMax = 5;

// Returns false, and writes the error, if `text` could not stand in a line of CLIENT INFO.
bool SetLabel(std::string_view what, std::string_view text, std::string& label, Reply& reply) {
  if (text.size() > kLabelBytesMax) {
    reply.Error(fmt::format("ERR {} cannot be longer than {} bytes.", what, kLabelBytesMax));
    return false;
  }
  if (!std::ranges::all_of(text, [](char c) { return c >= '!' && c <= '~'; })) {
    reply.Error(fmt::format("ERR {} cannot contain spaces, newlines or special characters.", what));
    return false;
  }
  label = text;
  return true;
}

bool SetName(std::string_view name, NodeCall& call) {
  return SetLabel("Client names", name, call.client.name, call.reply);
}

// Returns false, and writes the error, if the user may not come in.
bool Authenticate(std::string_view name, std::string_view password, NodeCall& call) {
  if (call.users.empty() && name == kDefaultUser) return true;
  bool is_listed = false;
  for (const User& user : call.users) {
    if (name != user.name) continue;
    is_listed = true;
    if (!SecretsMatch(password, user.password)) continue;
    call.client.rights = user.rights;
    call.client.user = std::make_unique<const User>(user);
    call.client.rate_limit =
        user.rate_max == 0 ? nullptr : &call.commands.shared().rate_limits->Of(user.name);
    call.client.gateway = user.gateway;
    return true;
  }
  // So that the time taken does not tell which names exist.
  if (!is_listed) std::ignore = SecretsMatch(password, "");
  call.client.quit |= ++call.client.wrong_passwords >= kWrongPasswordsMax;
  call.reply.Error("WRONGPASS invalid username-password pair or user is disabled.");
  return false;
}

bool ApplyHelloOptions(NodeCall& call) {
  const Args args = call.args;
  // Each is taken once, since nothing meters their work.
  bool has_auth = false;
  bool has_name = false;
  for (size_t i = 2; i < args.size();) {
    if (IsWord(args[i], "auth") && i + 2 < args.size() && !std::exchange(has_auth, true)) {
      if (!Authenticate(args[i + 1], args[i + 2], call)) return false;
      i += 3;
    } else if (IsWord(args[i], "setname") && i + 1 < args.size() &&
               !std::exchange(has_name, true)) {
      if (!SetName(args[i + 1], call)) return false;
      i += 2;
    } else {
      call.reply.Error(fmt::format("ERR Syntax error in HELLO option '{}'", Excerpt(args[i])));
      return false;
    }
  }
  return true;
}

void ReplyGreeting(const ClientState& client, std::string_view zone, Reply reply) {
  reply.Map(zone.empty() ? 7 : 8);
  for (const std::string_view word :
       {std::string_view("server"), {"redis"}, {"version"}, kRedisVersion}) {
    reply.Bulk(word);
  }
  reply.Bulk("proto");
  reply.Integer(static_cast<int64_t>(client.protocol));
  reply.Bulk("id");
  reply.Integer(static_cast<int64_t>(client.id));
  for (const char* word : {"mode", "cluster", "role"}) reply.Bulk(word);
  reply.Bulk(client.port == kPrimaryPort ? "master" : "replica");
  reply.Bulk("modules");
  reply.Array(0);
  if (zone.empty()) return;
  reply.Bulk("availability_zone");
  reply.Bulk(zone);
}

// Takes the optional reading of the monotonic clock after a subcommand. False after an error.
bool TakeInstant(NodeCall& call, Instant& instant) {
  if (call.args.size() == 2) return true;
  const int64_t ms = ParseInteger<int64_t>(call.args[2]).value_or(-1);
  if (call.args.size() > 3 || ms < 0 || ms > Duration::max() / 1ms) {
    call.reply.Error(call.args.size() > 3 ? kSyntaxError : kNotAnInteger);
    return false;
  }
  instant = Instant(ms * 1ms);
  return true;
}

}  // namespace

void Ok(NodeCall& call) { call.reply.Ok(); }

void Ping(NodeCall& call) {
  if (call.args.size() > 2) return ReplyWrongArity("ping", call.reply);
  call.args.size() == 2 ? Echo(call) : call.reply.Simple("PONG");
}

void Echo(NodeCall& call) { call.reply.Bulk(call.args[1]); }

void Quit(NodeCall& call) {
  call.client.quit = true;
  call.reply.Ok();
}

void Select(NodeCall& call) {
  const std::optional<int64_t> database = IntegerArgument(call.args[1], call.reply);
  if (!database) return;
  *database == 0 ? call.reply.Ok() : call.reply.Error("ERR SELECT is not allowed in cluster mode");
}

void Hello(NodeCall& call) {
  Protocol protocol = call.client.protocol;
  if (call.args.size() > 1) {
    const std::optional<int64_t> version = ParseInteger(call.args[1]);
    if (!version) return call.reply.Error("ERR Protocol version is not an integer or out of range");
    if (*version != 2 && *version != 3) {
      return call.reply.Error("NOPROTO unsupported protocol version");
    }
    if (!ApplyHelloOptions(call)) return;
    protocol = static_cast<Protocol>(*version);
  }
  if (call.client.rights == Rights::kNone) {
    return call.reply.Error("NOAUTH HELLO needs its AUTH option, or an AUTH before it");
  }
  call.client.protocol = protocol;
  std::string greeting;
  ReplyGreeting(call.client, call.node.Server().zone, Reply(greeting, call.client.protocol));
  call.reply.Raw(greeting);
}

void Auth(NodeCall& call) {
  if (call.args.size() > 3) return call.reply.Error(kSyntaxError);
  if (call.args.size() == 2 && call.users.empty()) {
    return call.reply.Error(
        "ERR AUTH <password> called without any password configured for the default user. Are you "
        "sure your configuration is correct?");
  }
  const std::string_view name = call.args.size() == 2 ? kDefaultUser : call.args[1];
  if (Authenticate(name, call.args.back(), call)) call.reply.Ok();
}

void ReadOnly(NodeCall& call) {
  call.client.read_only = true;
  call.reply.Ok();
}

void ReadWrite(NodeCall& call) {
  call.client.read_only = false;
  call.reply.Ok();
}

void ClientId(NodeCall& call) { call.reply.Integer(static_cast<int64_t>(call.client.id)); }

void ClientGetName(NodeCall& call) {
  call.client.name.empty() ? call.reply.Nil() : call.reply.Bulk(call.client.name);
}

void ClientSetName(NodeCall& call) {
  if (SetName(call.args[2], call)) call.reply.Ok();
}

void ClientSetInfo(NodeCall& call) {
  const std::string_view attribute = call.args[2];
  const bool is_name = IsWord(attribute, "lib-name");
  if (!is_name && !IsWord(attribute, "lib-ver")) {
    return call.reply.Error(fmt::format("ERR Unrecognized option '{}'", Excerpt(attribute)));
  }
  std::string& label = is_name ? call.client.library_name : call.client.library_version;
  if (SetLabel(attribute, call.args[3], label, call.reply)) call.reply.Ok();
}

// For a word of the form `prefix` and a number. A bad number counts as 0.
void TakeMilliseconds(std::string_view word, std::string_view prefix, Duration most, uint8_t& ms) {
  if (!IsWord(word.substr(0, prefix.size()), prefix)) return;
  ms = std::min<int64_t>(ParseInteger<uint8_t>(word.substr(prefix.size())).value_or(0), most / 1ms);
}

// Words that are not known are ignored, so that a client can name later ones.
void ClientCapa(NodeCall& call) {
  constexpr Duration kReplyGapMax = 50ms;
  for (size_t i = 2; i < call.args.size(); ++i) {
    call.client.skips_filling |= IsWord(call.args[i], "skip-filling");
    call.client.keeps_large_apart |= IsWord(call.args[i], "large-apart");
    call.client.takes_map_changes |= IsWord(call.args[i], "map-changes");
    call.client.keeps_watch |= IsWord(call.args[i], "keeps-watch");
    call.client.is_batch |= IsWord(call.args[i], "batch");
    TakeMilliseconds(call.args[i], "max-cost-ms=", kRequestWorkMax, call.client.cost_max_ms);
    TakeMilliseconds(call.args[i], "reply-gap-ms=", kReplyGapMax, call.client.reply_gap_ms);
  }
  call.reply.Ok();
}

// A client that wants no address would wait for half a minute before it moved.
void ClientMaintNotifications(NodeCall& call) {
  if (!call.client.may_span_slots) return call.reply.Error("ERR only a gateway sends these");
  const bool is_on = IsWord(call.args[2], "on");
  if (!is_on && !IsWord(call.args[2], "off")) return call.reply.Error(kSyntaxError);
  call.client.follows_moving = is_on && !IsWord(call.args.back(), "none");
  call.reply.Ok();
}

void GimbalFormat(NodeCall& call) { call.reply.Integer(OwnFormat()); }

void GimbalMultiplex(NodeCall& call) {
  call.client.multiplexed = true;
  call.reply.Ok();
}

void GimbalDeadline(NodeCall& call) {
  if (!TakeInstant(call, call.client.writes_deadline)) return;
  call.reply.Integer(call.node.DeadlineNow().time_since_epoch() / 1ms);
}

void GimbalClock(NodeCall& call) {
  Instant expected = Instant::min();
  if (!TakeInstant(call, expected)) return;
  const Instant now = call.node.DeadlineNow();
  if (expected > now && !Planted("standstill.client_is_ignored")) {
    Mark("standstill.seen_by_a_client");
    call.client.clock_doubted_at = call.node.MonotonicNow();
  }
  call.reply.Array(2);
  call.reply.Integer(now.time_since_epoch() / 1ms);
  call.reply.Integer(call.node.ClusterTime().value_or(ClusterClock::Time{}).earliest);
}

void Reset(NodeCall& call) {
  ClientState& client = call.client;
  client.multi.End();
  client.protocol = Protocol::kResp2;
  client.read_only = false;
  client.writes_deadline = Instant::max();
  client.name.clear();
  client.user.reset();
  client.rate_limit = nullptr;
  client.is_batch = false;
  client.cost_max_ms = 0;
  client.gateway = {};
  client.follows_moving = false;
  client.rights = call.commands.FirstRights();
  call.reply.Simple("RESET");
}

}  // namespace gimbal::handlers
