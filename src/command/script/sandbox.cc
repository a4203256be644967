#include "command/script/sandbox.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cstdlib>

#include "base/check.h"
#include "command/arguments.h"
#include "command/script/libraries.h"
#include "crypto/secrets.h"

namespace gimbal::script {
namespace {

constexpr size_t kIdleBytesMax = size_t{2} << 20;
// Lua cannot collect from within an allocation. So the heap may pass its limit by this much, until
// the next hook has taken the garbage out.
constexpr size_t kGarbageBytesMax = 2 * kBlockBytesMax;
constexpr size_t kErrorBytesMax = 1024;

constexpr Duration kWorkPerRun = 500ns;
constexpr Duration kWorkPerInstruction = 4ns;
constexpr Duration kWorkPerCall = 50ns;

// The slowest instructions take time in proportion to the largest string or table. So the larger
// that is, the fewer instructions run between two looks at the clock.
constexpr int kInstructionsPerHookMax = 64;
constexpr int kLargeBlockBits = 15;
constexpr size_t kLargeBlockBytes = size_t{1} << (kLargeBlockBits - 1);

// Reading the processor time is a system call, so the cheaper clock says when it is due.
constexpr Duration kProcessorCheckInterval = 50us;
constexpr Duration kWorkPerClockCheck = 2us;
// The compiler is quadratic on some inputs, and can be stopped only when it asks for more.
constexpr size_t kBytesPerCompilerStep = 128;

int RefuseWrite(lua_State* lua) { return luaL_error(lua, "Attempt to modify a readonly table"); }

// No script can get hold of that function, and so make such a view.
bool IsReadOnly(lua_State* lua, int index) {
  if (luaL_getmetafield(lua, index, "__newindex") == 0) return false;
  const bool is_view = lua_tocfunction(lua, -1) == RefuseWrite;
  lua_pop(lua, 1);
  return is_view;
}

int RefuseUnknownGlobal(lua_State* lua) {
  return luaL_error(lua, "Script attempted to access nonexistent global variable '%s'",
                    luaL_checkstring(lua, 2));
}

using Body = absl::FunctionRef<void(lua_State*)>;

template <int kIndex>
int CallBodyAt(lua_State* lua) {
  (*static_cast<Body*>(lua_touserdata(lua, kIndex)))(lua);
  return 0;
}

}  // namespace

std::string_view TextAt(lua_State* lua, int index) {
  size_t size = 0;
  const char* bytes = lua_tolstring(lua, index, &size);
  return {bytes, size};
}

std::string_view TextArgument(lua_State* lua, int index) {
  size_t size = 0;
  const char* bytes = luaL_checklstring(lua, index, &size);
  return {bytes, size};
}

int PushField(lua_State* lua, int table, const char* name) {
  lua_pushstring(lua, name);
  lua_rawget(lua, table < 0 ? table - 1 : table);
  return lua_type(lua, -1);
}

void MakeReadOnly(lua_State* lua) {
  lua_newtable(lua);
  lua_newtable(lua);
  lua_pushvalue(lua, -3);
  lua_setfield(lua, -2, "__index");
  lua_pushcfunction(lua, RefuseWrite);
  lua_setfield(lua, -2, "__newindex");
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_setmetatable(lua, -2);
  lua_replace(lua, -2);
}

void RefuseIfReadOnly(lua_State* lua, int index) {
  if (IsReadOnly(lua, index)) RefuseWrite(lua);
}

void SeeThroughIfReadOnly(lua_State* lua, int argument) {
  if (!IsReadOnly(lua, argument)) return;
  luaL_getmetafield(lua, argument, "__index");
  lua_replace(lua, argument);
}

Sandbox::Sandbox() : lua_(lua_newstate(Allocate, this)) {
  CHECK(lua_ != nullptr);
  OpenStandardLibrary(lua_);
  for (const auto& [name, open] :
       {std::pair<const char*, void (*)(lua_State*)>{"bit", PushBitLibrary},
        {"cjson", PushJsonLibrary},
        {"cmsgpack", PushMessagePackLibrary},
        {"os", PushOsLibrary},
        {"struct", PushStructLibrary},
        {"redis", PushRedisLibrary},
        {"server", PushRedisLibrary}}) {
    open(lua_);
    MakeReadOnly(lua_);
    lua_setglobal(lua_, name);
  }
  lua_pushvalue(lua_, LUA_GLOBALSINDEX);
  globals_ = luaL_ref(lua_, LUA_REGISTRYINDEX);
  lua_newtable(lua_);
  lua_pushcfunction(lua_, RefuseUnknownGlobal);
  lua_setfield(lua_, -2, "__index");
  lua_setmetatable(lua_, LUA_GLOBALSINDEX);
  lua_pushvalue(lua_, LUA_GLOBALSINDEX);
  MakeReadOnly(lua_);
  lua_pushvalue(lua_, -1);
  SetGlobal("_G");
  lua_replace(lua_, LUA_GLOBALSINDEX);
}

Sandbox::~Sandbox() { lua_close(lua_); }

Sandbox& Sandbox::Of(lua_State* lua) {
  void* self = nullptr;
  lua_getallocf(lua, &self);
  return *static_cast<Sandbox*>(self);
}

bool Sandbox::IsBloated() const { return heap_bytes_ + source_bytes_ > kIdleBytesMax; }

void Sandbox::SetGlobal(const char* name) {
  lua_rawgeti(lua_, LUA_REGISTRYINDEX, globals_);
  lua_insert(lua_, -2);
  lua_setfield(lua_, -2, name);
  lua_pop(lua_, 1);
}

void* Sandbox::Allocate(void* self, void* block, size_t old_bytes, size_t new_bytes) {
  auto& sandbox = *static_cast<Sandbox*>(self);
  if (new_bytes > old_bytes && !sandbox.MayGrow(old_bytes, new_bytes)) return nullptr;
  void* moved = nullptr;
  if (new_bytes == 0) {
    std::free(block);
  } else {
    moved = std::realloc(block, new_bytes);
    if (moved == nullptr) return nullptr;
  }
  sandbox.heap_bytes_ += new_bytes - old_bytes;
  if (old_bytes >= kLargeBlockBytes) sandbox.CountBlock(old_bytes, -1);
  if (new_bytes >= kLargeBlockBytes) sandbox.CountBlock(new_bytes, 1);
  return moved;
}

bool Sandbox::MayGrow(size_t old_bytes, size_t new_bytes) {
  if (environment_ == nullptr) return true;
  if (new_bytes > kBlockBytesMax ||
      heap_bytes_ + new_bytes - old_bytes > kHeapBytesMax + kGarbageBytesMax) {
    out_of_memory_ = true;
    return false;
  }
  // Lua's own functions build a long result in pieces of this size, and are stopped here.
  if (new_bytes < LUAL_BUFFERSIZE) return true;
  try {
    CheckClock();
    return true;
  } catch (const WorkMeter::Exhausted&) {
    return false;
  }
}

void Sandbox::CountBlock(size_t bytes, int change) {
  large_blocks_[std::bit_width(bytes)] += change;
  if (environment_ != nullptr) SetHook();
}

// Setting the hook starts its count again, so that is done only when the count changes.
void Sandbox::SetHook() {
  int instructions = kInstructionsPerHookMax;
  for (int bits = kLargeBlockBits; bits < std::ssize(large_blocks_); ++bits) {
    if (large_blocks_[bits] == 0) continue;
    instructions = std::max(1, kInstructionsPerHookMax >> (bits - kLargeBlockBits + 1));
  }
  if (instructions == instructions_per_hook_) return;
  instructions_per_hook_ = instructions;
  lua_sethook(lua_, OnHook, LUA_MASKCALL | LUA_MASKCOUNT, instructions);
}

// Calls are hooked too, because C functions can call each other with no instruction in between.
void Sandbox::OnHook(lua_State* lua, lua_Debug* event) {
  Sandbox& sandbox = Of(lua);
  sandbox.environment_->meter.Charge(event->event == LUA_HOOKCOUNT
                                         ? sandbox.instructions_per_hook_ * kWorkPerInstruction
                                         : kWorkPerCall);
  if (sandbox.heap_bytes_ > kHeapBytesMax) sandbox.CollectGarbage();
  sandbox.CheckClock();
}

void Sandbox::CollectGarbage() {
  lua_gc(lua_, LUA_GCCOLLECT, 0);
  out_of_memory_ = heap_bytes_ > kHeapBytesMax;
  if (out_of_memory_) throw OutOfMemory{};
}

void Sandbox::CheckClock() {
  next_clock_check_at_ = environment_->meter.used() + kWorkPerClockCheck;
  const Instant now = environment_->clock.Now();
  if (now < next_processor_check_at_) return;
  next_processor_check_at_ = now + kProcessorCheckInterval;
  ChargeProcessorTime();
}

void Sandbox::ChargeProcessorTime() {
  WorkMeter& meter = environment_->meter;
  const Duration spent = environment_->clock.ThreadTime() - processor_origin_;
  meter.Charge(std::max(Duration{}, spent - meter.used()));
}

void Sandbox::Append(std::string_view more, std::string& text) {
  Charge(5ns + std::ssize(more) * 1ns);
  if (text.size() + more.size() > kBlockBytesMax) {
    out_of_memory_ = true;
    throw OutOfMemory{};
  }
  text += more;
}

void Sandbox::RethrowIfFatal(int status) {
  const bool is_catchable =
      status == 0 || status == LUA_ERRRUN || status == LUA_ERRSYNTAX || status == LUA_ERRERR;
  if (is_catchable) return;
  if (out_of_memory_) throw OutOfMemory{};
  // A meter that has run out throws the same exception again.
  environment_->meter.ChargeReply(0);
  throw WorkMeter::Exhausted{};
}

bool Sandbox::PushCompiled(std::string_view source) {
  ChargeBytes(source.size() / 4);
  if (const auto found = compiled_.find(absl::string_view(source.data(), source.size()));
      found != compiled_.end()) {
    lua_rawgeti(lua_, LUA_REGISTRYINDEX, found->second);
    return true;
  }
  // Lua does not verify bytecode, so forged bytecode could write anywhere.
  if (source.starts_with(LUA_SIGNATURE[0])) {
    lua_pushliteral(lua_, "user_script:1: bytecode is not accepted");
    return false;
  }
  const auto read = [](lua_State* lua, void* unread, size_t* size) {
    Of(lua).CheckClock();
    auto& rest = *static_cast<std::string_view*>(unread);
    const std::string_view piece = rest.substr(0, kBytesPerCompilerStep);
    rest.remove_prefix(*size = piece.size());
    return piece.data();
  };
  std::string_view unread = source;
  if (source.starts_with("#!")) unread.remove_prefix(std::min(source.find('\n'), source.size()));
  // The compiler holds strings that the collector does not know of (CVE-2025-49844).
  lua_gc(lua_, LUA_GCSTOP, 0);
  const int status = lua_load(lua_, read, &unread, "@user_script");
  lua_gc(lua_, LUA_GCRESTART, 0);
  RethrowIfFatal(status);
  if (status != 0) return false;
  lua_pushvalue(lua_, -1);
  compiled_.emplace(source, luaL_ref(lua_, LUA_REGISTRYINDEX));
  source_bytes_ += source.size();
  return true;
}

// Notes the script's line while its stack still stands.
int Sandbox::OnError(lua_State* lua) {
  constexpr int kLevelsMax = 4;
  lua_Debug frame;
  for (int level = 1; level <= kLevelsMax && lua_getstack(lua, level, &frame) != 0; ++level) {
    lua_getinfo(lua, "l", &frame);
    if (frame.currentline <= 0) continue;
    Of(lua).error_line_ = frame.currentline;
    break;
  }
  return 1;
}

std::string Sandbox::DescribeError(std::string_view source) {
  const bool has_code = lua_istable(lua_, -1) && PushField(lua_, -1, "err") == LUA_TSTRING;
  const std::string_view text = lua_isstring(lua_, -1) ? TextAt(lua_, -1) : "unknown error";
  return fmt::format("{}{} script: {}, on @user_script:{}.", has_code ? "" : "ERR ",
                     Excerpt(text, kErrorBytesMax), Sha1InHex(source), error_line_);
}

std::optional<std::string> Sandbox::Run(std::string_view source, const Environment& environment,
                                        absl::FunctionRef<void(lua_State*)> use) {
  environment.meter.Charge(kWorkPerRun);
  environment_ = &environment;
  next_clock_check_at_ = {};
  next_processor_check_at_ = environment.clock.Now() + kProcessorCheckInterval;
  processor_origin_ = environment.clock.ThreadTime() - environment.meter.used();
  out_of_memory_ = false;
  error_line_ = 0;
  protocol = Protocol::kResp2;
  has_written = false;
  random_state = static_cast<uint64_t>(environment.clock.WallNow()) << 20 ^ ++runs_ ^
                 static_cast<uint64_t>(next_processor_check_at_.time_since_epoch().count());
  if (environment.transaction != nullptr) random_state = environment.transaction->RandomSeed();
  // Seeds that are close must not give numbers that are.
  random_state = random_state * 0x9E3779B97F4A7C15 >> 16;
  instructions_per_hook_ = 0;
  SetHook();

  std::optional<std::string> error;
  const auto compile_and_use = [&](lua_State* lua) {
    lua_pushcfunction(lua, OnError);
    if (!PushCompiled(source)) {
      error = fmt::format("ERR Error compiling script (new function): {}",
                          Excerpt(TextAt(lua, -1), kErrorBytesMax));
      return;
    }
    lua_pushlightuserdata(lua, &use);
    lua_pushcclosure(lua, CallBodyAt<lua_upvalueindex(1)>, 1);
    lua_insert(lua, -2);
    const int status = lua_pcall(lua, 1, 0, -3);
    RethrowIfFatal(status);
    if (status != 0) error = DescribeError(source);
  };
  // Any call into Lua may run out of memory, and so must be protected.
  Body body = compile_and_use;
  const int status = lua_cpcall(lua_, CallBodyAt<1>, &body);
  lua_settop(lua_, 0);
  const absl::Cleanup end_run = [this] { environment_ = nullptr; };
  // A transaction may hold thousands of scripts, each too short to have looked at the clock.
  ChargeProcessorTime();
  if (status == 0) return error;
  if (out_of_memory_) {
    return fmt::format("ERR the script ran out of memory: it may use {} MiB, and {} for one value",
                       kHeapBytesMax >> 20, kBlockBytesMax >> 20);
  }
  environment.meter.ChargeReply(0);
  throw WorkMeter::Exhausted{};
}

}  // namespace gimbal::script
