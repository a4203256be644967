#pragma once

// The one description of every command. Dispatch, COMMAND and docs/commands.md all come from it.

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "command/command.h"

namespace gimbal {

// All that a command without keys may use.
struct NodeCall {
  Args args;
  NodeView& node;
  const Users& users;
  ClientState& client;
  MapReplies& map_replies;
  SlowLog& slow_log;
  SweepGuard& sweep_guard;
  WorkMeter& meter;
  Reply reply;

  bool AtBackup() const { return client.role == Role::kBackup; }
};

// Each writes exactly one reply, and changes nothing if that is an error. The meter may stop either
// kind and run it again, so a NodeHandler that changes anything must have a short reply.
using SlotHandler = void(Args args, Transaction& transaction, Reply& reply);
using NodeHandler = void(NodeCall& call);

enum class Access : uint8_t { kNone, kRead, kWrite };

// What becomes of the command after MULTI.
enum class InMulti : uint8_t {
  kRefused,
  kQueued,
  // It has no effects, so it runs as it is queued and its reply is kept.
  kAnsweredAhead,
  kRunsAtOnce,
  kExecutes,
};

// What a command's arguments hold that is run as a request. A command may carry only those that
// come before it here, so requests nest at most two deep.
enum class Carries : uint8_t { kNothing, kTransaction, kOneRequest };

// Which arguments are keys, as COMMAND reports it: `last` is -1 for "to the end".
struct KeyPositions {
  int first = 0;
  int last = 0;
  int step = 0;

  size_t LastOf(Args args) const { return last < 0 ? args.size() - 1 : last; }
};

struct Command {
  // In lower case; a subcommand is "cluster|slots".
  std::string_view name;
  // The arguments, for people.
  std::string_view syntax;
  // Counts the name; -n means n or more.
  int arity = 0;
  Access access = Access::kNone;
  Rights needs = Rights::kRead;
  InMulti in_multi = InMulti::kRefused;
  KeyPositions keys;
  // Its key only selects the slot, and it may read any key there.
  bool reads_whole_slot = false;
  // It lists or counts keys, and would not see those that its own transaction has written.
  bool sweeps = false;
  // It also reads the later slots of its tablet.
  bool spans_slots = false;
  Carries carries = Carries::kNothing;
  // At most one is set; none for a command that only has subcommands.
  SlotHandler* on_slot = nullptr;
  NodeHandler* on_node = nullptr;
  std::string_view summary;
  // How it differs from Redis; empty if it does not.
  std::string_view difference;

  bool Accepts(size_t words) const {
    return arity > 0 ? std::cmp_equal(words, arity) : std::cmp_greater_equal(words, -arity);
  }
  bool IsSubcommand() const { return name.find('|') != std::string_view::npos; }
};

struct CommandGroup {
  // As COMMAND DOCS gives it, and as a heading.
  std::string_view name;
  std::string_view title;
  std::span<const Command> commands;
};

// A command's subcommands come straight after it.
std::span<const CommandGroup> CommandTable();

// Whatever the case of `name`. Null if there is none.
const Command* FindCommand(std::string_view name);
const Command* FindSubcommand(const Command& parent, std::string_view name);
std::span<const Command> SubcommandsOf(const Command& parent);
const CommandGroup& GroupOf(const Command& command);

}  // namespace gimbal
