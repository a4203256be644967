#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <string_view>

#include "command/table.h"

namespace gimbal::transfer {

// A write of one key, with arguments that no server refuses. Only the key's type can make it fail.
struct PlainWrite {
  // The type that the key must have if it exists, as TYPE names it; empty for any.
  std::string_view needs;
  // Its type afterwards, unless it is gone; empty for the one that it had.
  std::string_view leaves;
};

// For arguments of a number that the command accepts. Nothing if in doubt.
std::optional<PlainWrite> AsPlainWrite(const Command& command, Args args);

// Follows the types of keys through commands that have not run yet.
class Forecast {
 public:
  void NoteType(const std::string& key, std::string_view type);
  // Whether the command will succeed if all before it have, and nobody else writes.
  bool Succeeds(const std::string& key, const std::optional<PlainWrite>& write);

 private:
  absl::flat_hash_map<Slot, absl::flat_hash_map<std::string, std::string>> types_;
};

}  // namespace gimbal::transfer
