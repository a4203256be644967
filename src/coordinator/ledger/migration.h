#pragma once

// Reads what coordinators of earlier formats left in the store. Those values are not rewritten:
// each is translated whenever it is loaded, until a later write replaces it.

#include <optional>
#include <string>
#include <string_view>

#include "coordinator/decide/operation.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// Each takes a value of any format, and gives nothing if it is malformed.
std::optional<Head> ReadHead(std::string_view stored);
std::optional<MapUpdate> ReadMapUpdate(std::string_view stored);
// The note as this program would have stored it.
std::optional<std::string> ReadNote(std::string_view name, std::string_view stored);

// Before there were operations, an operator's move had a note with this prefix.
inline constexpr std::string_view kMoveNotePrefix = "move/";
// Takes such a note as ReadNote() gives it.
std::optional<Operation> ReadMoveNote(std::string_view stored);

}  // namespace gimbal::coordination
