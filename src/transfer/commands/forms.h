#pragma once

// The forms of commands of which it can be told beforehand that they will succeed.

#include <cstdint>
#include <optional>
#include <string_view>

#include "command/table.h"

namespace gimbal::transfer {

// kSketch is a string that PFADD takes.
enum class KeyType : uint8_t {
  kUnknown,
  kAbsent,
  kString,
  kHash,
  kList,
  kSet,
  kSortedSet,
  kSketch
};

// A write of one key, with arguments that no server refuses. Only what the key holds can make it
// fail: its type, and for a counter its value.
struct Form {
  enum class Effect : uint8_t {
    kDeletes,
    // Whatever the key held, it then has a string: the word after the key, or the last word.
    kSetsNextWord,
    kSetsLastWord,
    // It sets the word after the key, or does nothing.
    kMaySet,
    // It makes no value, and sets none.
    kRemovesSome,
    // These make the key if it is absent.
    kAddsElements,
    kChangesBytes,
    kSetsFields,
    kAddsAnInteger,
    kAddsAFloat,
  };

  bool ReplacesTheKey() const { return effect <= Effect::kSetsLastWord; }
  bool IsCounter() const { return effect >= Effect::kAddsAnInteger; }

  std::string_view name;
  bool (*fits)(Args);
  Effect effect;
  // The type that the key must have if it exists; unknown for any.
  KeyType needs = KeyType::kUnknown;
  // Two of one key do what one does that has the words after the key of both.
  bool joins = false;
};

// Forms are kept by these numbers.
enum class FormId : uint8_t {};

// For arguments of a number that the command accepts. Nothing if in doubt.
std::optional<FormId> FormOf(const Command& command, Args args);
// The same for a write of several keys, which succeeds whatever they hold.
bool ReplacesKeysOfOneSlot(const Command& command, Args args);
const Form& FormWith(FormId id);

// Nothing unless every command that takes a float takes this one, and it is finite.
std::optional<double> ParsePlainFloat(std::string_view word);

}  // namespace gimbal::transfer
