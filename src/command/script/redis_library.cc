// The `redis` table, and the conversions between RESP and Lua's values.

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <cstdlib>
#include <string>
#include <string_view>

#include "command/arguments.h"
#include "command/data/floats.h"
#include "command/node/handlers.h"
#include "command/script/libraries.h"
#include "command/script/sandbox.h"
#include "command/table.h"
#include "crypto/secrets.h"

namespace gimbal::script {
namespace {

// Clients refuse replies that nest much deeper, and a transaction adds a level.
constexpr int kReplyDepthMax = 12;
constexpr Duration kWorkPerCommand = 200ns;
constexpr Duration kWorkPerElement = 40ns;

void PushTableWith(lua_State* lua, const char* field, std::string_view text) {
  lua_createtable(lua, 0, 1);
  PushText(lua, text);
  lua_setfield(lua, -2, field);
}

// Takes one reply, which a command of this program wrote, off the front of `resp`.
void PushReply(lua_State* lua, std::string_view& resp) {
  Sandbox::Of(lua).Charge(kWorkPerElement);
  luaL_checkstack(lua, 8, "reply is too deep");
  const char type = resp[0];
  const std::string_view line = resp.substr(1, resp.find('\r') - 1);
  resp.remove_prefix(line.size() + 3);
  if (type == '+' || type == '-') return PushTableWith(lua, type == '+' ? "ok" : "err", line);
  if (type == '_') return lua_pushnil(lua);
  if (type == ',') {
    lua_createtable(lua, 0, 1);
    lua_pushnumber(lua, std::strtod(std::string(line).c_str(), nullptr));
    return lua_setfield(lua, -2, "double");
  }
  int64_t number = 0;
  std::from_chars(line.begin(), line.end(), number);
  if (type == ':') return lua_pushnumber(lua, static_cast<double>(number));
  if (number < 0) return lua_pushboolean(lua, 0);
  if (type == '$') {
    PushText(lua, resp.substr(0, number));
    return resp.remove_prefix(number + 2);
  }
  if (type == '*') {
    lua_createtable(lua, static_cast<int>(number), 0);
    for (int i = 1; i <= number; ++i) {
      PushReply(lua, resp);
      lua_rawseti(lua, -2, i);
    }
    return;
  }
  lua_createtable(lua, 0, 1);
  lua_newtable(lua);
  for (; number > 0; --number) {
    PushReply(lua, resp);
    type == '%' ? PushReply(lua, resp) : lua_pushboolean(lua, 1);
    lua_rawset(lua, -3);
  }
  lua_setfield(lua, -2, type == '%' ? "map" : "set");
}

// Lua's own conversion keeps only 14 digits. This is the shortest text that reads back the same.
void ReplaceNumberWithText(lua_State* lua, int index) {
  const double number = lua_tonumber(lua, index);
  const bool is_integer = std::abs(number) < 0x1p63 && number == std::floor(number);
  PushText(lua, is_integer ? fmt::to_string(static_cast<int64_t>(number)) : fmt::to_string(number));
  lua_replace(lua, index);
}

void RunRequest(Args args, Sandbox& sandbox, Reply& reply) {
  const Environment& environment = sandbox.environment();
  if (args.size() == 1 && IsWord(args[0], "time")) {
    Transaction* transaction = environment.transaction;
    const Clock& clock = environment.clock;
    if (transaction == nullptr) return ReplyTime(InMicros(environment.time, clock), reply);
    return ReplyTime(transaction->TimeToShow(InMicros(transaction->LatestNow(), clock)), reply);
  }
  if (args.size() == 1 && IsWord(args[0], "ping")) return reply.Simple("PONG");
  const Route route = CheckScriptsRequest(args, reply);
  if (route.command == nullptr) return;
  if (environment.transaction == nullptr || route.slot != environment.slot) {
    return reply.Error("ERR Script attempted to access a key outside the slot of its KEYS");
  }
  const KeyPositions keys = route.command->keys;
  for (size_t i = keys.first; i <= keys.LastOf(args); i = keys.After(i)) {
    if (!environment.script.MayUseKey(args[i], environment.meter)) return reply.Error(kForeignKey);
  }
  if (route.writes && !environment.may_write) {
    return reply.Error("ERR Write commands are not allowed from read-only scripts.");
  }
  const size_t savepoint = environment.transaction->Savepoint();
  route.command->on_slot(args, *environment.transaction, reply);
  // A read, or a write that fails, may have deleted what it found expired.
  sandbox.has_written |= route.writes && !reply.Written().starts_with('-') &&
                         environment.transaction->Savepoint() > savepoint;
  if (environment.transaction->WrittenBytes() > kRequestBytesMax) throw WorkMeter::Exhausted{};
}

void RunArguments(lua_State* lua, Reply& reply) {
  absl::InlinedVector<std::string_view, 8> args;
  for (int i = 1; i <= lua_gettop(lua); ++i) {
    if (lua_type(lua, i) == LUA_TNUMBER) ReplaceNumberWithText(lua, i);
    if (!lua_isstring(lua, i)) {
      return reply.Error("ERR Lua redis lib command arguments must be strings or integers");
    }
    args.push_back(TextAt(lua, i));
  }
  if (args.empty()) {
    return reply.Error("ERR Please specify at least one argument for this redis lib call");
  }
  RunRequest(args, Sandbox::Of(lua), reply);
}

template <bool kRaisesErrors>
int Call(lua_State* lua) {
  Sandbox& sandbox = Sandbox::Of(lua);
  sandbox.Charge(kWorkPerCommand);
  ChargeArguments(lua);
  std::string out;
  Reply reply(out, sandbox.protocol, &sandbox.environment().meter);
  RunArguments(lua, reply);
  lua_settop(lua, 0);
  std::string_view resp = out;
  PushReply(lua, resp);
  return kRaisesErrors && out.starts_with('-') ? lua_error(lua) : 1;
}

int ErrorReply(lua_State* lua) {
  std::string_view text = TextArgument(lua, 1);
  text.remove_prefix(text.starts_with('-'));
  const bool has_code = text.find(' ') != std::string_view::npos;
  PushTableWith(lua, "err", fmt::format("{}{}", has_code ? "" : "ERR ", text));
  return 1;
}

int StatusReply(lua_State* lua) {
  PushTableWith(lua, "ok", TextArgument(lua, 1));
  return 1;
}

int Sha1Hex(lua_State* lua) {
  ChargeArguments(lua);
  PushText(lua, Sha1InHex(TextArgument(lua, 1)));
  return 1;
}

int SetResp(lua_State* lua) {
  const double version = luaL_checknumber(lua, 1);
  luaL_argcheck(lua, version == 2 || version == 3, 1, "RESP version must be 2 or 3");
  Sandbox::Of(lua).protocol = version == 3 ? Protocol::kResp3 : Protocol::kResp2;
  return 0;
}

// Scripts are always replicated by their effects.
int ReplicateCommands(lua_State* lua) {
  lua_pushboolean(lua, 1);
  return 1;
}

constexpr int kReplicateAll = 3;

int SetReplication(lua_State* lua) {
  luaL_argcheck(lua, luaL_checknumber(lua, 1) == kReplicateAll, 1, "every write is replicated");
  return 0;
}

int64_t Truncate(double number) {
  return std::abs(number) < 0x1p63 ? static_cast<int64_t>(number) : INT64_MIN;
}

void Write(lua_State* lua, Reply& reply, int depth);

// The table is on top of the stack. A set's values are not written.
void WriteEntries(lua_State* lua, bool is_map, Reply& reply, int depth) {
  const int table = lua_gettop(lua);
  size_t count = 0;
  for (lua_pushnil(lua); lua_next(lua, table) != 0; lua_pop(lua, 1), ++count) {
    Sandbox::Of(lua).Charge(kWorkPerElement);
  }
  is_map ? reply.Map(count) : reply.Set(count);
  for (lua_pushnil(lua); lua_next(lua, table) != 0;) {
    lua_pushvalue(lua, -2);
    Write(lua, reply, depth);
    is_map ? Write(lua, reply, depth) : lua_pop(lua, 1);
  }
}

// Whether the table has the field with that type. If so, it is left on top of the stack.
bool HasField(lua_State* lua, int table, const char* name, int type) {
  lua_settop(lua, table);
  return PushField(lua, table, name) == type;
}

std::string LineOnTop(lua_State* lua) {
  std::string line(TextAt(lua, -1));
  std::ranges::replace_if(
      line, [](char c) { return c == '\r' || c == '\n'; }, ' ');
  return line;
}

// If the table on top of the stack has both parts of a verbatim string, writes it.
bool WriteVerbatim(lua_State* lua, Reply& reply) {
  const int table = lua_gettop(lua);
  if (PushField(lua, table, "format") != LUA_TSTRING ||
      PushField(lua, table, "string") != LUA_TSTRING) {
    return false;
  }
  reply.Text(TextAt(lua, -1), TextAt(lua, -2));
  return true;
}

void WriteTable(lua_State* lua, Reply& reply, int depth) {
  if (depth > kReplyDepthMax) luaL_error(lua, "the reply nests more than %d deep", kReplyDepthMax);
  luaL_checkstack(lua, 8, "reply is too deep");
  const int table = lua_gettop(lua);
  if (HasField(lua, table, "err", LUA_TSTRING)) {
    reply.Error(TextAt(lua, -1));
  } else if (HasField(lua, table, "ok", LUA_TSTRING)) {
    reply.Simple(LineOnTop(lua));
  } else if (HasField(lua, table, "double", LUA_TNUMBER)) {
    reply.Double(ScoreDigits(lua_tonumber(lua, -1), Sandbox::Of(lua).environment().meter).view());
  } else if (HasField(lua, table, "big_number", LUA_TSTRING)) {
    const std::string digits = LineOnTop(lua);
    reply.protocol() == Protocol::kResp3 ? reply.Raw("(" + digits + "\r\n") : reply.Bulk(digits);
  } else if (HasField(lua, table, "verbatim_string", LUA_TTABLE) && WriteVerbatim(lua, reply)) {
    // It has been written.
  } else if (HasField(lua, table, "map", LUA_TTABLE)) {
    WriteEntries(lua, /*is_map=*/true, reply, depth);
  } else if (HasField(lua, table, "set", LUA_TTABLE)) {
    WriteEntries(lua, /*is_map=*/false, reply, depth);
  } else {
    // The array ends at the first nil.
    int count = 0;
    for (lua_rawgeti(lua, table, 1); !lua_isnil(lua, -1); lua_rawgeti(lua, table, ++count + 1)) {
      Sandbox::Of(lua).Charge(kWorkPerElement);
      lua_pop(lua, 1);
    }
    reply.Array(count);
    for (int i = 1; i <= count; ++i) {
      lua_rawgeti(lua, table, i);
      Write(lua, reply, depth);
    }
  }
  lua_settop(lua, table);
}

void Write(lua_State* lua, Reply& reply, int depth) {
  Sandbox::Of(lua).Charge({});
  const int type = lua_type(lua, -1);
  if (type == LUA_TSTRING) {
    reply.Bulk(TextAt(lua, -1));
  } else if (type == LUA_TNUMBER) {
    reply.Integer(Truncate(lua_tonumber(lua, -1)));
  } else if (type == LUA_TTABLE) {
    WriteTable(lua, reply, depth + 1);
  } else if (type == LUA_TBOOLEAN && Sandbox::Of(lua).protocol == Protocol::kResp3) {
    const bool value = lua_toboolean(lua, -1) != 0;
    reply.protocol() == Protocol::kResp3 ? reply.Raw(value ? "#t\r\n" : "#f\r\n")
                                         : reply.Integer(value);
  } else if (type == LUA_TBOOLEAN && lua_toboolean(lua, -1)) {
    reply.Integer(1);
  } else {
    reply.Nil();
  }
  lua_pop(lua, 1);
}

}  // namespace

void WriteResult(lua_State* lua, Reply& reply) { Write(lua, reply, 0); }

void PushRedisLibrary(lua_State* lua) {
  lua_newtable(lua);
  // redis.log() writes nothing, since a script may run more than once and could flood the log.
  SetFunctions(lua, {{"call", Call<true>},
                     {"pcall", Call<false>},
                     {"error_reply", ErrorReply},
                     {"status_reply", StatusReply},
                     {"sha1hex", Sha1Hex},
                     {"setresp", SetResp},
                     {"replicate_commands", ReplicateCommands},
                     {"set_repl", SetReplication},
                     {"log", [](lua_State* /*lua*/) { return 0; }}});
  lua_pushnumber(lua, kReplicateAll);
  lua_setfield(lua, -2, "REPL_ALL");
  PushText(lua, kRedisVersion);
  lua_setfield(lua, -2, "REDIS_VERSION");
  lua_pushnumber(lua, kRedisVersionNumber);
  lua_setfield(lua, -2, "REDIS_VERSION_NUM");
  int level = 0;
  for (const char* name : {"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}) {
    lua_pushnumber(lua, level++);
    lua_setfield(lua, -2, name);
  }
}

}  // namespace gimbal::script
