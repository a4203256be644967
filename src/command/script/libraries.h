#pragma once

// What scripts can call. A function whose work is not bounded by the size of one string or table
// charges that work to the sandbox as it goes.

#include <initializer_list>
#include <lua.hpp>

#include "command/reply.h"

namespace gimbal::script {

// Sets the safe part of Lua's base library as globals, with read-only `string`, `table` and `math`.
void OpenStandardLibrary(lua_State* lua);

// Sets find, match, gmatch and gsub in the table on top of the stack. Lua's own can take
// exponential time without a call or an allocation, and so cannot be stopped.
void SetPatternFunctions(lua_State* lua);

// Each pushes a table of functions.
void PushBitLibrary(lua_State* lua);
void PushJsonLibrary(lua_State* lua);
void PushMessagePackLibrary(lua_State* lua);
void PushOsLibrary(lua_State* lua);
void PushRedisLibrary(lua_State* lua);
void PushStructLibrary(lua_State* lua);

// Writes the value on top of the stack as a script's reply, and pops it.
void WriteResult(lua_State* lua, Reply& reply);

// Charges for a pass over every argument, such as the conversion of a long string to a number.
void ChargeArguments(lua_State* lua);

// Sets them in the table on top of the stack.
inline void SetFunctions(lua_State* lua, std::initializer_list<luaL_Reg> functions) {
  for (const luaL_Reg& function : functions) {
    lua_pushcfunction(lua, function.func);
    lua_setfield(lua, -2, function.name);
  }
}

}  // namespace gimbal::script
