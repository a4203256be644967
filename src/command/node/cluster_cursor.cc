#include "command/node/cluster_cursor.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include "command/arguments.h"

namespace gimbal {
namespace {

// Names the order of a slot's keys. A hash means nothing in another, so the slot is begun again.
constexpr std::string_view kKeyOrder = "g1";

constexpr std::array kTypeNames{"string", "list", "set", "zset", "hash", "stream"};

std::optional<ScanPlace> ParseClusterCursor(std::string_view cursor) {
  const size_t open = cursor.find("-{");
  const size_t close = cursor.find("}-", open);
  if (close == std::string_view::npos) return std::nullopt;
  const std::optional<uint64_t> hash = ParseInteger<uint64_t>(cursor.substr(close + 2));
  const bool is_our_order = cursor.substr(0, open) == kKeyOrder;
  if (!hash || (is_our_order && *hash > UINT32_MAX)) return std::nullopt;
  return StartOfSlot(SlotOfKey(cursor)) + (is_our_order ? *hash : 0);
}

// The slot of every key that matches, if the pattern shows that they have one.
std::optional<Slot> SlotOfPattern(std::string_view pattern) {
  const std::string_view literal = pattern.substr(0, pattern.find_first_of("*?[\\"));
  const size_t open = literal.find('{');
  const size_t close = literal.find('}', open);
  const bool has_tag = close != std::string_view::npos && close > open + 1;
  return has_tag || literal == pattern ? std::optional(SlotOfKey(literal)) : std::nullopt;
}

// Returns the error, if there is one.
std::string ParseClusterScanOptions(Args words, ScanOptions& options, std::optional<Slot>& slot) {
  std::vector<std::string_view> others;
  for (size_t i = 0; i < words.size(); i += 2) {
    if (!IsWord(words[i], "slot") || i + 1 == words.size()) {
      others.insert(others.end(), words.begin() + i, words.begin() + std::min(i + 2, words.size()));
      continue;
    }
    if (slot) return "ERR SLOT option can only be specified once";
    slot = ParseInteger<Slot>(words[i + 1]);
    if (!slot || *slot >= kSlotCount) return "ERR Invalid or out of range slot";
  }
  const std::string_view error = ParseScanOptions(others, options);
  if (!error.empty()) return std::string(error);
  if (options.no_values) return std::string(kNoValuesIsForHashes);
  const auto is_the_type = [&](std::string_view name) { return IsWord(*options.type, name); };
  if (!options.type || std::ranges::any_of(kTypeNames, is_the_type)) return {};
  return fmt::format("ERR unknown type name '{}'", Excerpt(*options.type));
}

}  // namespace

std::string ClusterCursor(ScanPlace place) {
  if (place >= kEndOfScan) return "0";
  const auto hash = static_cast<uint32_t>(place);
  return fmt::format("{}-{{{}}}-{}", hash == 0 ? "0" : kKeyOrder,
                     ShortKeyOf(static_cast<Slot>(SlotAt(place))), hash);
}

std::optional<ClusterScanArguments> ClusterScanArguments::Of(Args args, Reply& reply) {
  ClusterScanArguments scan;
  std::optional<Slot> slot;
  std::string error = ParseClusterScanOptions(args.subspan(2), scan.options, slot);
  const std::optional<ScanPlace> place = ParseClusterCursor(args[1]);
  if (error.empty() && !place && args[1] != "0") error = "ERR Invalid cursor";
  if (error.empty() && place && slot && SlotAt(*place) != *slot) {
    error = "ERR Cursor slot mismatch with SLOT argument";
  }
  if (!error.empty()) {
    reply.Error(error);
    return std::nullopt;
  }
  const std::optional<Slot> matched = SlotOfPattern(scan.options.pattern);
  const std::optional<Slot> only = slot ? slot : matched;
  scan.place = place.value_or(0);
  scan.last = only.value_or(kAllSlots.last);
  if ((matched && matched != only) || SlotAt(scan.place) > scan.last) {
    scan.jump_to = kEndOfScan;
  } else if (!place || (only && SlotAt(*place) != *only)) {
    scan.jump_to = StartOfSlot(only.value_or(0));
  }
  return scan;
}

}  // namespace gimbal
