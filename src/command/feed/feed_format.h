#pragma once

// What servers and the readers of their change feed say to each other. See docs/data.md.
//
// A reader's position in a slot is a version: it has every committed write up to that, and none
// after it.

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "store/record/encoding.h"

namespace gimbal::feed {

// In place of a position: wherever the slot is when its owner is asked.
inline constexpr Version kNow{~uint64_t{0}};
// Only in a cursor: the reader is yet to take the slot whole.
inline constexpr Version kWhole = Previous(kNow);

struct Position {
  SlotRange slots;
  Version version{};
};
using Positions = std::vector<Position>;

inline void AddPosition(Slot slot, Version version, Positions& positions) {
  Position* last = positions.empty() ? nullptr : &positions.back();
  if (last != nullptr && last->version == version && last->slots.last + 1 == slot) {
    last->slots.last = slot;
  } else {
    positions.push_back({{slot, slot}, version});
  }
}

// "0-99:8589934597,100-100:now"
inline std::string ToText(const Positions& positions) {
  std::string text;
  for (const auto& [slots, version] : positions) {
    if (!text.empty()) text += ',';
    text += std::to_string(slots.first) + '-' + std::to_string(slots.last) + ':';
    if (version >= kWhole) {
      text += version == kNow ? "now" : "whole";
    } else {
      text += std::to_string(static_cast<uint64_t>(version));
    }
  }
  return text;
}

template <typename Number>
bool TakeNumber(std::string_view& text, Number& number) {
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  text.remove_prefix(end - text.data());
  return error == std::errc();
}

inline bool TakeWord(std::string_view& text, std::string_view word) {
  if (!text.starts_with(word)) return false;
  text.remove_prefix(word.size());
  return true;
}

// Nothing if the text is malformed, or names a slot twice.
inline std::optional<Positions> ParsePositions(std::string_view text) {
  Positions positions;
  std::vector<bool> named(kSlotCount);
  while (!text.empty()) {
    SlotRange slots;
    uint64_t version = 0;
    if ((!positions.empty() && !TakeWord(text, ",")) || !TakeNumber(text, slots.first) ||
        !TakeWord(text, "-") || !TakeNumber(text, slots.last) || !TakeWord(text, ":") ||
        !slots.Valid()) {
      return std::nullopt;
    }
    for (const Slot slot : slots.Each()) {
      if (named[slot]) return std::nullopt;
      named[slot] = true;
    }
    if (TakeWord(text, "now")) {
      positions.push_back({slots, kNow});
    } else if (TakeWord(text, "whole")) {
      positions.push_back({slots, kWhole});
    } else if (TakeNumber(text, version) && Version{version} <= EndOf(kEpochMax)) {
      positions.push_back({slots, Version{version}});
    } else {
      return std::nullopt;
    }
  }
  return positions;
}

// A thread's answer to GIMBAL CHANGES is a run of these. Those of one slot go on from the position
// that was asked for, with no hole.
struct Item {
  enum class Kind : uint8_t {
    // The next write of one slot.
    kWrite,
    // The slots have no other write up to `version`.
    kReached,
    // The same, and no later one had been acknowledged when the request came.
    kCurrent,
    // The answer to kNow.
    kBegins,
    // The slots have gone past `version`, and this thread cannot say how.
    kLacks,
    // The slot's write of that version has committed. Another server may need to be told so.
    kCommitted,
  };

  Kind kind = Kind::kWrite;
  SlotRange slots;
  Version version{};
  // Of a write: users' records, and the leaves that it wrote of their large collections.
  std::string_view records;
  // The heads and leaves that those collections had before.
  std::string_view replaced;
};

inline void AppendItem(const Item& item, std::string& out) {
  using namespace collection;
  AppendFixed(item.kind, out);
  AppendFixed(item.slots.first, out);
  AppendFixed(item.slots.last, out);
  AppendFixed(item.version, out);
  AppendPair({item.records, item.replaced}, out);
}

// Nothing if it is malformed.
inline std::optional<Item> TakeItem(std::string_view& in) {
  using namespace collection;
  Item item{TakeFixed<Item::Kind>(in),
            {TakeFixed<Slot>(in), TakeFixed<Slot>(in)},
            TakeFixed<Version>(in)};
  if (in.empty() || item.kind > Item::Kind::kCommitted || !item.slots.Valid() ||
      item.version >= kWhole) {
    return std::nullopt;
  }
  const Pair runs = TakePair(in);
  item.records = runs.key;
  item.replaced = runs.value;
  return item;
}

}  // namespace gimbal::feed
