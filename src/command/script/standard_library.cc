// Lua's own libraries, without what reaches outside the sandbox, and with a guard before each
// function that could run long or write to a shared table.

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <functional>
#include <string>

#include "command/script/libraries.h"
#include "command/script/sandbox.h"

namespace gimbal::script {
namespace {

// To unwind the stack.
constexpr Duration kWorkPerError = 3us;
constexpr Duration kWorkPerArgument = 30ns;
constexpr Duration kWorkPerMovedElement = 10ns;

using Guard = void(lua_State*);

// Replaces a function of the table on top of the stack with one that runs `guard` first.
template <Guard guard>
void AddGuard(lua_State* lua, const char* name) {
  lua_getfield(lua, -1, name);
  lua_pushcclosure(
      lua,
      [](lua_State* called) {
        guard(called);
        return lua_tocfunction(called, lua_upvalueindex(1))(called);
      },
      1);
  lua_setfield(lua, -2, name);
}

void GuardWrite(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  RefuseIfReadOnly(lua, 1);
}

void GuardRawRead(lua_State* lua) { SeeThroughIfReadOnly(lua, 1); }

// Its upvalue is the guarded `next`.
int Pairs(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  lua_pushvalue(lua, lua_upvalueindex(1));
  lua_pushvalue(lua, 1);
  lua_pushnil(lua);
  return 3;
}

// A table with holes can have a length of billions, and a position can be far below 1.
template <int kArgumentsWithPosition>
void GuardShift(lua_State* lua) {
  GuardWrite(lua);
  const auto length = static_cast<double>(lua_objlen(lua, 1));
  luaL_argcheck(lua, length < INT32_MAX, 1, "table is too long");
  if (lua_gettop(lua) < kArgumentsWithPosition || lua_isnil(lua, 2)) return;
  const double moved = std::max(0.0, length - luaL_checkint(lua, 2));
  Sandbox::Of(lua).Charge(static_cast<int64_t>(moved) * kWorkPerMovedElement);
}

// With a function to call, every comparison passes the sandbox's hook.
void GuardSort(lua_State* lua) {
  GuardWrite(lua);
  // Lua adds two positions in an int.
  luaL_argcheck(lua, lua_objlen(lua, 1) < INT32_MAX / 2, 1, "table is too long");
  if (!lua_isnoneornil(lua, 2)) return;
  lua_settop(lua, 1);
  lua_pushcfunction(lua, [](lua_State* called) {
    lua_pushboolean(called, lua_lessthan(called, 1, 2));
    return 1;
  });
}

// Lua's count of the results can overflow (CVE-2025-46817).
void GuardUnpack(lua_State* lua) {
  luaL_checktype(lua, 1, LUA_TTABLE);
  const int64_t first = luaL_optint(lua, 2, 1);
  const int64_t last = luaL_optint(lua, 3, static_cast<int>(lua_objlen(lua, 1)));
  if (last - first >= LUAI_MAXCSTACK) luaL_error(lua, "too many results to unpack");
  Sandbox::Of(lua).Charge(std::max<int64_t>(0, last - first) * kWorkPerMovedElement);
}

void GuardRepeat(lua_State* lua) {
  Sandbox::Of(lua).Charge(std::max(0, luaL_checkint(lua, 2)) * 4ns);
}

// The function and its arguments are on the stack, above the handler if there is one.
int CallAndCatch(lua_State* lua, int handler) {
  const int status = lua_pcall(lua, lua_gettop(lua) - handler - 1, LUA_MULTRET, handler);
  Sandbox& sandbox = Sandbox::Of(lua);
  sandbox.RethrowIfFatal(status);
  if (status != 0) sandbox.Charge(kWorkPerError);
  luaL_checkstack(lua, 2, "too many results");
  lua_pushboolean(lua, status == 0);
  lua_insert(lua, handler + 1);
  return lua_gettop(lua) - handler;
}

// As in Redis, the error of a command is caught as its text.
int ProtectedCall(lua_State* lua) {
  luaL_checkany(lua, 1);
  const int results = CallAndCatch(lua, 0);
  if (lua_toboolean(lua, 1) || !lua_istable(lua, 2)) return results;
  PushField(lua, 2, "err") == LUA_TSTRING ? lua_replace(lua, 2) : lua_pop(lua, 1);
  return results;
}

int ProtectedCallWithHandler(lua_State* lua) {
  luaL_checkany(lua, 2);
  lua_settop(lua, 2);
  lua_insert(lua, 1);
  return CallAndCatch(lua, 1);
}

// This is lrand48(), as in Redis, so that a seed gives the same numbers. The C library's state is
// shared by the whole process.
int Random(lua_State* lua) {
  uint64_t& state = Sandbox::Of(lua).random_state;
  state = (state * 0x5DEECE66D + 0xB) % (uint64_t{1} << 48);
  double result = static_cast<double>((state >> 17) % INT32_MAX) / INT32_MAX;
  if (const int count = lua_gettop(lua); count > 0) {
    const double least = count > 1 ? luaL_checkint(lua, 1) : 1;
    const double most = luaL_checkint(lua, count);
    luaL_argcheck(lua, least <= most, count, "interval is empty");
    result = least + std::floor(result * (most - least + 1));
  }
  lua_pushnumber(lua, result);
  return 1;
}

int SeedRandom(lua_State* lua) {
  Sandbox::Of(lua).random_state =
      uint64_t{static_cast<uint32_t>(luaL_checkint(lua, 1))} << 16 | 0x330E;
  return 0;
}

void Open(lua_State* lua, lua_CFunction open) {
  lua_pushcfunction(lua, open);
  lua_call(lua, 0, 1);
}

void Remove(lua_State* lua, std::initializer_list<const char*> names) {
  for (const char* name : names) {
    lua_pushnil(lua);
    lua_setfield(lua, -2, name);
  }
}

void Publish(lua_State* lua, const char* name) {
  MakeReadOnly(lua);
  lua_setglobal(lua, name);
}

void OpenBase(lua_State* lua) {
  Open(lua, luaopen_base);
  lua_settop(lua, 0);
  lua_pushvalue(lua, LUA_GLOBALSINDEX);
  Remove(lua, {"collectgarbage", "coroutine", "dofile", "gcinfo", "getfenv", "load", "loadfile",
               "loadstring", "newproxy", "print", "setfenv"});
  SetFunctions(lua, {{"pcall", ProtectedCall}, {"xpcall", ProtectedCallWithHandler}});
  AddGuard<GuardWrite>(lua, "rawset");
  AddGuard<GuardRawRead>(lua, "rawget");
  AddGuard<GuardRawRead>(lua, "next");
  lua_getfield(lua, -1, "next");
  lua_pushcclosure(lua, Pairs, 1);
  lua_setfield(lua, -2, "pairs");
  AddGuard<GuardUnpack>(lua, "unpack");
  lua_pop(lua, 1);
}

void OpenString(lua_State* lua) {
  Open(lua, luaopen_string);
  Remove(lua, {"dump", "gfind"});
  SetPatternFunctions(lua);
  AddGuard<GuardRepeat>(lua, "rep");
  AddGuard<ChargeArguments>(lua, "char");
  AddGuard<ChargeArguments>(lua, "format");
  Publish(lua, "string");
  // The metatable of all strings leads to the library itself, so it is hidden.
  lua_pushliteral(lua, "");
  lua_getmetatable(lua, -1);
  lua_pushboolean(lua, 0);
  lua_setfield(lua, -2, "__metatable");
  lua_pop(lua, 2);
}

// The sum's last place is worth 1, so its low word is the rounded number modulo 2^32. Beyond 2^51
// it is not, but hashes such as FNV get there, and must come out as in Redis.
uint32_t BitsArgument(lua_State* lua, int index) {
  return static_cast<uint32_t>(std::bit_cast<uint64_t>(luaL_checknumber(lua, index) + 0x1.8p52));
}

int PushBits(lua_State* lua, uint32_t bits) {
  lua_pushnumber(lua, static_cast<int32_t>(bits));
  return 1;
}

template <typename Operation>
int Fold(lua_State* lua) {
  ChargeArguments(lua);
  uint32_t bits = BitsArgument(lua, 1);
  for (int i = 2; i <= lua_gettop(lua); ++i) {
    Sandbox::Of(lua).Charge(kWorkPerArgument);
    bits = Operation{}(bits, BitsArgument(lua, i));
  }
  return PushBits(lua, bits);
}

template <auto shift>
int Shift(lua_State* lua) {
  const uint32_t bits = BitsArgument(lua, 1);
  return PushBits(lua, shift(bits, static_cast<int>(BitsArgument(lua, 2) % 32)));
}

// A negative number of digits asks for capitals.
int ToHex(lua_State* lua) {
  uint32_t bits = BitsArgument(lua, 1);
  const int64_t digits = lua_isnone(lua, 2) ? 8 : static_cast<int32_t>(BitsArgument(lua, 2));
  std::string text(std::min<int64_t>(std::abs(digits), 8), '0');
  const std::string_view alphabet = digits < 0 ? "0123456789ABCDEF" : "0123456789abcdef";
  for (auto digit = text.rbegin(); digit != text.rend(); ++digit, bits /= 16) {
    *digit = alphabet[bits % 16];
  }
  PushText(lua, text);
  return 1;
}

}  // namespace

void ChargeArguments(lua_State* lua) {
  Duration work{};
  for (int i = lua_gettop(lua); i > 0; --i) {
    work += kWorkPerArgument;
    if (lua_type(lua, i) == LUA_TSTRING) work += static_cast<int64_t>(lua_objlen(lua, i)) * 2ns;
  }
  Sandbox::Of(lua).Charge(work);
}

void OpenStandardLibrary(lua_State* lua) {
  OpenBase(lua);
  OpenString(lua);

  Open(lua, luaopen_table);
  Remove(lua, {"setn"});
  AddGuard<GuardShift<3>>(lua, "insert");
  AddGuard<GuardShift<2>>(lua, "remove");
  AddGuard<GuardRawRead>(lua, "foreach");
  AddGuard<GuardSort>(lua, "sort");
  Publish(lua, "table");

  Open(lua, luaopen_math);
  SetFunctions(lua, {{"random", Random}, {"randomseed", SeedRandom}});
  AddGuard<ChargeArguments>(lua, "max");
  AddGuard<ChargeArguments>(lua, "min");
  Publish(lua, "math");
}

void PushOsLibrary(lua_State* lua) {
  lua_newtable(lua);
  const auto clock = [](lua_State* called) {
    const Duration used = Sandbox::Of(called).environment().clock.ThreadTime();
    lua_pushnumber(called, std::chrono::duration<double>(used).count());
    return 1;
  };
  SetFunctions(lua, {{"clock", clock}});
}

void PushBitLibrary(lua_State* lua) {
  lua_newtable(lua);
  SetFunctions(
      lua,
      {{"tobit", [](lua_State* l) { return PushBits(l, BitsArgument(l, 1)); }},
       {"bnot", [](lua_State* l) { return PushBits(l, ~BitsArgument(l, 1)); }},
       {"bswap", [](lua_State* l) { return PushBits(l, __builtin_bswap32(BitsArgument(l, 1))); }},
       {"band", Fold<std::bit_and<>>},
       {"bor", Fold<std::bit_or<>>},
       {"bxor", Fold<std::bit_xor<>>},
       {"lshift", Shift<[](uint32_t bits, int by) { return bits << by; }>},
       {"rshift", Shift<[](uint32_t bits, int by) { return (bits >> by); }>},
       {"arshift", Shift<[](uint32_t bits, int by) { return (static_cast<int32_t>(bits) >> by); }>},
       {"rol", Shift<[](uint32_t bits, int by) { return std::rotl(bits, by); }>},
       {"ror", Shift<[](uint32_t bits, int by) { return std::rotr(bits, by); }>},
       {"tohex", ToHex}});
}

}  // namespace gimbal::script
