#pragma once

// Steps that the commands on collections share.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "command/collection/collection.h"
#include "command/reply.h"
#include "command/request_parser.h"

namespace gimbal::handlers {

using collection::Collection;
using collection::Element;
using collection::Kind;
using collection::WithCollection;

// Consecutive ranks of a sorted set.
struct Ranks {
  size_t first = 0;
  size_t count = 0;
};

std::vector<Element> ElementsAt(Ranks ranks, bool reversed, Collection& sorted_set);

void ReplyScore(uint64_t order, WorkMeter& meter, Reply& reply);
// The field's value, or nil.
void ReplyValueOf(const std::optional<Element>& field, Reply& reply);

enum class Listing : uint8_t {
  kNames,
  // Each name is followed by its value or its score. In RESP3 the two are an array of their own.
  kPairs,
  // The same in one array, in both protocols.
  kFlatPairs,
  // An array for each pair, in both protocols.
  kNestedPairs,
};

void ReplyElements(std::span<const Element> elements, Kind kind, Listing listing, WorkMeter& meter,
                   Reply& reply);

// These have the same form for every kind of collection.
void ReplySize(Kind kind, Args args, Transaction& transaction, Reply& reply);
void EraseNamed(Kind kind, Args args, Transaction& transaction, Reply& reply);

// Replaces the key by a collection of these elements, and replies with their number.
void StoreElements(std::string_view key, Kind kind, std::span<const Element> elements,
                   Transaction& transaction, Reply& reply);

// A count that may be 0, or nothing and an error.
std::optional<size_t> CountArgument(std::string_view text, Reply& reply);

}  // namespace gimbal::handlers
