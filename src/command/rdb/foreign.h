#pragma once

// Passes over what Gimbal cannot hold, so that the keys after it can still be read.

#include "command/rdb/format.h"
#include "command/rdb/input.h"

namespace gimbal::rdb {

// Returns what it was, to finish "the key is ...", or nothing if the type is unknown.
std::string_view SkipForeignValue(Type type, Input& in);
// What a module has written, after its id.
void SkipModuleData(Input& in);

}  // namespace gimbal::rdb
