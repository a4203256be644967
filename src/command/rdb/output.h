#pragma once

// Writes values in the plainest encodings, which Redis from 5 on and every Valkey read. Only a hash
// whose fields expire has none that they share.

#include <string>
#include <string_view>

#include "command/collection/element.h"
#include "command/rdb/format.h"
#include "command/rdb/value.h"

namespace gimbal::rdb {

void AppendLittleEndian(uint64_t number, size_t bytes, std::string& out);
void AppendString(std::string_view string, std::string& out);

Type TypeFor(const Value& value, Dialect dialect);
// The lowest that has a type which TypeFor() gave.
int VersionFor(Type type);
void AppendValue(Type type, const Value& value, std::string& out);

// What DUMP gives.
std::string PayloadOf(const Value& value, Dialect dialect);

}  // namespace gimbal::rdb
