#pragma once

#include <algorithm>
#include <cmath>

#include "command/script/sandbox.h"

namespace gimbal::script {

// What an encoder must know of a table to choose between an array and a map.
struct TableShape {
  // Of the table on top of the stack.
  static TableShape Of(lua_State* lua) {
    TableShape shape;
    for (lua_pushnil(lua); lua_next(lua, -2) != 0; lua_pop(lua, 1)) {
      Sandbox::Of(lua).Charge(20ns);
      const double key = lua_type(lua, -2) == LUA_TNUMBER ? lua_tonumber(lua, -2) : 0;
      ++shape.entries;
      shape.has_only_indexes &= key >= 1 && key == std::floor(key);
      shape.last_index = std::max(shape.last_index, key);
    }
    return shape;
  }

  int entries = 0;
  // Every key is a positive integer.
  bool has_only_indexes = true;
  double last_index = 0;
};

}  // namespace gimbal::script
