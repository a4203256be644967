#pragma once

// A file of commands, as for `redis-cli --pipe`.

#include <optional>
#include <string_view>
#include <vector>

#include "transfer/commands/forms.h"
#include "transfer/file/file_reader.h"

namespace gimbal::transfer {

// It gives a Step for each command, and an item for each that is to be sent.
OpenedReader OpenCommands(std::string_view file);

// A view of such an item.
struct CommandItem {
  enum class Carriage : uint8_t {
    // In a TRANSACT with others.
    kBatched,
    // As it is, under a name of the tool's.
    kAlone,
    // It has its own name, or no room for one, and is sent only once.
    kUnnamed,
  };

  // Takes the first of the items.
  static CommandItem Take(std::string_view& items);

  std::string_view Word(size_t i) const;
  void AppendWordsTo(std::vector<std::string_view>& out, size_t from = 0) const;

  // Of its step, in its piece.
  uint32_t index = 0;
  Carriage carriage = Carriage::kBatched;
  std::optional<FormId> form;
  // The number of its words, in digits.
  std::string_view count;
  // Each after its length.
  std::string_view words;
};

}  // namespace gimbal::transfer
