#include "command/script/scripts.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error_codes.h"
#include "base/marks.h"
#include "base/once.h"
#include "command/arguments.h"
#include "command/script/libraries.h"
#include "command/script/sandbox.h"
#include "command/script/script_cache.h"

namespace gimbal {
namespace {

using script::Environment;
using script::Sandbox;

// Stock libraries send a request again after these. Some look no further than these letters.
constexpr std::array<std::string_view, 4> kStartsOfRepeatedErrors = {"MOVED", "ASK", "READONLY",
                                                                     "MASTERDOWN"};

// What must stand before a script's error, so that it promises nothing false.
std::string_view PrefixFor(std::string_view error, bool keeps_writes) {
  // The reply will have a space in place of each line break.
  const std::string_view first_word = error.substr(0, error.find_first_of(" \r\n"));
  const auto is_first = [&](std::string_view code) { return IsWord(first_word, code); };
  const auto begins = [&](std::string_view start) { return error.starts_with(start); };
  const bool is_reserved = std::ranges::any_of(kClustersErrorCodes, is_first) ||
                           std::ranges::any_of(kStartsOfRepeatedErrors, begins) ||
                           begins(once::kTooNew);
  if (!keeps_writes) return is_reserved || first_word == "APPLIED" ? "ERR " : "";
  return is_reserved || std::ranges::any_of(kRefusalCodes, is_first) ? "APPLIED " : "";
}

// Each thread has its own sandbox, because one shard's thread may run a read for another's.
std::optional<std::string> RunInSandbox(std::string_view source, const Environment& environment,
                                        absl::FunctionRef<void(lua_State*)> use) {
  thread_local std::unique_ptr<Sandbox> sandbox;
  if (sandbox == nullptr) sandbox = std::make_unique<Sandbox>();
  const absl::Cleanup drop_if_bloated = [] {
    if (sandbox->IsBloated()) sandbox.reset();
  };
  return sandbox->Run(source, environment, use);
}

void SetList(lua_State* lua, const char* name, Args words) {
  Sandbox& sandbox = Sandbox::Of(lua);
  lua_createtable(lua, static_cast<int>(words.size()), 0);
  for (size_t i = 0; i < words.size(); ++i) {
    sandbox.Charge(40ns + std::ssize(words[i]) * 1ns / 4);
    script::PushText(lua, words[i]);
    lua_rawseti(lua, -2, static_cast<int>(i + 1));
  }
  sandbox.SetGlobal(name);
}

// What a first line such as "#!lua flags=no-writes,allow-stale" says.
struct Shebang {
  bool forbids_writes = false;
  std::string error;
};

// The other flags allow what Gimbal decides for itself.
Shebang ReadShebang(std::string_view source) {
  constexpr std::array<absl::string_view, 5> kFlags = {"no-writes", "allow-oom", "allow-stale",
                                                       "no-cluster", "allow-cross-slot-keys"};
  const auto refuse = [](std::string_view what, absl::string_view word) {
    return Shebang{.error = fmt::format("ERR {}: {}", what, Excerpt({word.data(), word.size()}))};
  };
  Shebang shebang;
  if (!source.starts_with("#!")) return shebang;
  const size_t end = source.find('\n');
  if (end == std::string_view::npos) return {.error = "ERR Invalid script shebang"};
  const std::vector<absl::string_view> words = absl::StrSplit(
      absl::string_view(source.data(), end), absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
  if (words[0] != "#!lua") return refuse("Unexpected engine in script shebang", words[0]);
  for (absl::string_view option : std::span(words).subspan(1)) {
    if (!absl::ConsumePrefix(&option, "flags="))
      return refuse("Unknown lua shebang option", option);
    for (const absl::string_view flag : absl::StrSplit(option, ',', absl::SkipEmpty())) {
      if (std::ranges::count(kFlags, flag) == 0)
        return refuse("Unexpected flag in script shebang", flag);
      shebang.forbids_writes |= flag == kFlags[0];
    }
  }
  return shebang;
}

void RunScript(Args args, Environment environment, Reply& outer) {
  environment.script = ConfinedScript::Of(args[1]);
  const std::string_view source = environment.script.source;
  const size_t keys = *ParseInteger<size_t>(args[2]);
  const Shebang shebang = ReadShebang(source);
  if (!shebang.error.empty()) return outer.Error(shebang.error);
  environment.may_write &= !shebang.forbids_writes;
  Transaction* transaction = environment.transaction;
  const size_t savepoint = transaction != nullptr ? transaction->Savepoint() : 0;
  Reply reply = outer.Continued(&environment.meter);

  bool keeps_writes = false;
  std::optional<std::string> error = RunInSandbox(source, environment, [&](lua_State* lua) {
    SetList(lua, "KEYS", args.subspan(3, keys));
    SetList(lua, "ARGV", args.subspan(3 + keys));
    lua_call(lua, 0, 1);
    script::WriteResult(lua, reply);
    keeps_writes = Sandbox::Of(lua).has_written;
  });
  if (error && transaction != nullptr && !Planted("script.keeps_writes_after_an_error")) {
    transaction->RollBackTo(savepoint);
  }
  // An error that the script returns is a result like any other, so its writes stay.
  const std::string_view written = reply.Written();
  if (!error && written.starts_with('-')) error = written.substr(1, written.size() - 3);
  if (!error) return;

  reply.Discard();
  reply.Error(std::string(PrefixFor(*error, keeps_writes)) + *error);
}

void RunOnSlot(Args args, Transaction& transaction, bool may_write, Reply& reply) {
  RunScript(args,
            {transaction.meter(), transaction.clock(), &transaction, SlotOfKey(args[3]), may_write},
            reply);
}

}  // namespace

namespace handlers {

void Eval(Args args, Transaction& transaction, Reply& reply) {
  RunOnSlot(args, transaction, /*may_write=*/true, reply);
}

void EvalReadOnly(Args args, Transaction& transaction, Reply& reply) {
  RunOnSlot(args, transaction, /*may_write=*/false, reply);
}

void EvalSha(Args /*args*/, Transaction& /*transaction*/, Reply& reply) { reply.Error(kNoScript); }

void EvalWithoutKeys(NodeCall& call) {
  RunScript(call.args,
            {.meter = call.meter, .clock = call.node.clock(), .time = call.node.BestTime()},
            call.reply);
}

void EvalShaWithoutKeys(NodeCall& call) { call.reply.Error(kNoScript); }

void ScriptLoad(NodeCall& call) {
  const std::string_view source = call.args[2];
  if (source.size() > kScriptBytesMax) return call.reply.Error(kScriptTooLarge);
  if (const Shebang shebang = ReadShebang(source); !shebang.error.empty())
    return call.reply.Error(shebang.error);
  const auto error = RunInSandbox(source, {call.meter, call.node.clock()}, [](lua_State*) {});
  error ? call.reply.Error(*error)
        : call.reply.Bulk(call.scripts.Add(source, ScriptCache::Origin::kLoad));
}

void ScriptExists(NodeCall& call) {
  call.reply.Array(call.args.size() - 2);
  for (const std::string_view sha : call.args.subspan(2)) {
    call.meter.ChargeLookup(0);
    call.reply.Integer(call.scripts.Find(sha) != nullptr);
  }
}

void ScriptFlush(NodeCall& call) {
  const Args args = call.args;
  if (args.size() > 3 ||
      (args.size() == 3 && !IsWord(args[2], "sync") && !IsWord(args[2], "async"))) {
    return call.reply.Error("ERR SCRIPT FLUSH only support SYNC|ASYNC option");
  }
  call.scripts.Clear();
  call.reply.Ok();
}

void ScriptKill(NodeCall& call) { call.reply.Error("NOTBUSY No scripts in execution right now."); }

}  // namespace handlers
}  // namespace gimbal
