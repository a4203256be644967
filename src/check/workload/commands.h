#pragma once

// How an Operation is put on the wire.

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "check/operation.h"

namespace gimbal::check {

using Command = std::vector<std::string>;

// The keys of a group, or the fields of a hash, end in these.
inline constexpr std::array<std::string_view, 3> kParts = {"0", "1", "2"};

// A large collection has this many elements. Their names are long, so that they take several pages.
inline constexpr size_t kLargeElements = 48;
inline bool IsLarge(Form form) { return form >= Form::kLargeHash; }
std::string NameOfElement(size_t index);

// A sorted set stands for a value by its scores. The member of rank r has the name that this gives,
// and a score from which the value and r can be told.
std::string NameOfMember(ValueId value, size_t rank);
int64_t ScoreOfMember(ValueId value, size_t rank);
ValueId ValueOfScores(int64_t lowest, int64_t highest);

struct Spelling {
  std::string key_name;
  uint64_t once_client = 0;
  uint32_t value_bytes = 0;  // Roughly.
};

// Whether the verb can have Form::kScript.
bool HasAScript(Verb verb);

// To be sent together, on one connection.
std::vector<Command> CommandsFor(const Operation& op, const Spelling& spelling);

}  // namespace gimbal::check
