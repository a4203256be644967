#include "transfer/writes.h"

#include <fmt/format.h>

namespace gimbal::transfer {
namespace {

bool NamesAKey(KeyPositions keys, Args args) {
  if (keys.first == 0 || std::cmp_greater_equal(keys.first, args.size())) return false;
  if (keys.count_at == 0) return true;
  const size_t count = ParseInteger<size_t>(args[keys.count_at]).value_or(0);
  return count > 0 && count < args.size() - keys.count_at;
}

}  // namespace

absl::StatusOr<const Command*> IdentifyWrite(Args args) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || command->access != Access::kWrite || command->on_slot == nullptr ||
      !command->Accepts(args.size()) || !NamesAKey(command->keys, args)) {
    return absl::UnimplementedError(
        fmt::format("'{}' with those arguments is no write that Gimbal has", Excerpt(args[0])));
  }
  const KeyPositions keys = command->keys;
  for (size_t i = keys.first, last = keys.LastOf(args); i <= last; i = keys.After(i)) {
    if (args[i].size() > kKeyBytesMax) return absl::UnimplementedError("a key is over 64 KiB");
  }
  for (const std::string_view word : args) {
    if (word.size() > kValueBytesMax) return absl::UnimplementedError("a value is over 1 MiB");
  }
  return command;
}

}  // namespace gimbal::transfer
