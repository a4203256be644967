#pragma once

// A list is a collection whose names are positions: numbers that rise from the head to the tail,
// with gaps between them for LINSERT. The tree's counts turn an index into a position.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "command/collection/collection.h"

namespace gimbal::collection {

enum class End : uint8_t { kHead, kTail };

// The name of the element with this index, in a list that is built from outside, as by an import.
std::string ListPositionAt(size_t index);
// Whether a list that is loaded may have this name. Pushing must not overflow afterwards.
bool IsListPosition(std::string_view name);

// The values must last until Save().
void Push(End end, std::span<const std::string_view> values, Collection& list);
// Next to the element with the index `pivot`, on its side towards `end`.
void InsertBeside(size_t pivot, End end, std::string_view value, Collection& list);

}  // namespace gimbal::collection
