#include "disk/log_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace gimbal {

std::optional<LogFileName> LogFileName::Parse(std::string_view name) {
  constexpr size_t kDigits = 16;
  const size_t tail_size = LogFileName{}.ToString().size();
  if (name.size() <= tail_size) return std::nullopt;
  LogFileName parsed{.server = std::string(name.substr(0, name.size() - tail_size))};
  const char* stream = name.data() + parsed.server.size() + 1;
  const char* position = stream + kDigits + 1;
  std::from_chars(stream, stream + kDigits, parsed.stream, 16);
  std::from_chars(position, position + kDigits, parsed.position, 16);
  return parsed.ToString() == name ? std::optional(parsed) : std::nullopt;
}

std::string LogFileName::ToString() const {
  return fmt::format("{}.{:016x}.{:016x}.log", server, stream, position);
}

item::Closed ToNote(const OldThrough& old_through) {
  item::Closed note{.copies = item::Closed::kOldThrough};
  for (const Slot slot : kAllSlots.Each()) {
    if (slot > 0 && old_through[slot] == old_through[slot - 1]) continue;
    note.lacking_tails.push_back({slot, static_cast<uint64_t>(old_through[slot]) + 1});
  }
  return note;
}

OldThrough OldThroughIn(const item::Closed& note) {
  OldThrough old_through;
  Version version{};
  for (const auto [first, above] : note.lacking_tails) {
    old_through.resize(std::max<size_t>(old_through.size(), first), version);
    version = Version{above - 1};
  }
  old_through.resize(kSlotCount, version);
  return old_through;
}

}  // namespace gimbal
