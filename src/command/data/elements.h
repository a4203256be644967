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
using collection::Ranks;
using collection::WithCollection;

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

// The arguments of ZMPOP and LMPOP.
struct MultiPop {
  Args keys;
  bool from_the_end = false;
  size_t count = 1;
};

// `start` and `end` are the command's words for the two ends. Nothing after an error.
std::optional<MultiPop> ParseMultiPop(Args args, std::string_view start, std::string_view end,
                                      Reply& reply);
// Replies with the first of the keys that exists, and with what `take` then writes.
void PopFromFirst(const MultiPop& pop, Kind kind, Transaction& transaction, Reply& reply,
                  absl::FunctionRef<void(Collection&)> take);

// A count that may be 0, or nothing and an error.
std::optional<size_t> CountArgument(std::string_view text, Reply& reply);

}  // namespace gimbal::handlers
