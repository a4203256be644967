#include <absl/strings/ascii.h>

#include <array>
#include <functional>

#include "base/check.h"
#include "command/arguments.h"
#include "command/table.h"

namespace gimbal {
namespace {

// Open addressing over the names, folding case as it goes so that a lookup copies nothing.
class CommandIndex {
 public:
  CommandIndex() {
    size_t count = 0;
    for (const CommandGroup& group : CommandTable()) {
      for (const Command& command : group.commands) {
        if (command.IsSubcommand()) continue;
        CHECK(++count < kBuckets / 2);
        buckets_[BucketOf(command.name)] = &command;
      }
    }
  }

  const Command* Find(std::string_view name) const {
    return name.empty() ? nullptr : buckets_[BucketOf(name)];
  }

 private:
  static constexpr size_t kBuckets = 1024;

  static size_t Fold(char c) { return static_cast<unsigned char>(c) | 0x20U; }

  static bool Matches(std::string_view name, std::string_view lower_case) {
    return std::ranges::equal(name, lower_case, {}, [](char c) { return absl::ascii_tolower(c); });
  }

  // Where the name is, or would go.
  size_t BucketOf(std::string_view name) const {
    size_t at = Fold(name.front()) * 131 + Fold(name[name.size() / 2]) * 37 +
                Fold(name.back()) * 7 + name.size();
    for (;; ++at) {
      const Command* command = buckets_[at % kBuckets];
      if (command == nullptr || Matches(name, command->name)) return at % kBuckets;
    }
  }

  std::array<const Command*, kBuckets> buckets_{};
};

}  // namespace

const Command* FindCommand(std::string_view name) {
  static const CommandIndex index;
  return index.Find(name);
}

const CommandGroup& GroupOf(const Command& command) {
  return *std::ranges::find_if(CommandTable(), [&](const CommandGroup& group) {
    return !std::less{}(&command, &group.commands.front()) &&
           !std::less{}(&group.commands.back(), &command);
  });
}

std::span<const Command> SubcommandsOf(const Command& parent) {
  if (parent.IsSubcommand()) return {};
  const Command* group_end = &GroupOf(parent).commands.back() + 1;
  return {&parent + 1,
          std::find_if_not(&parent + 1, group_end, std::mem_fn(&Command::IsSubcommand))};
}

const Command* FindSubcommand(const Command& parent, std::string_view name) {
  for (const Command& command : SubcommandsOf(parent)) {
    if (IsWord(name, command.name.substr(parent.name.size() + 1))) return &command;
  }
  return nullptr;
}

}  // namespace gimbal
