#pragma once

// The one description of every command. Dispatch, COMMAND, the proxy, the client library's
// client/command_traits.inc and docs/commands.md all come from it.

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "command/arguments.h"
#include "command/command.h"

namespace gimbal {

// All that a command without keys may use.
struct NodeCall {
  Args args;
  NodeView& node;
  const Users& users;
  ClientState& client;
  GimbalMapReplies& gimbal_map;
  SlowLog& slow_log;
  SweepServices& sweeps;
  ScriptCache& scripts;
  WorkMeter& meter;
  Reply reply;
  Commands& commands;

  bool AtReplica() const { return client.port != kPrimaryPort; }
  // What the client takes this node for.
  ClientNode Myself() const { return {node.Server(), client.port}; }
};

// Each writes exactly one reply, and changes nothing if that is an error, unless a script returned
// it. The meter may stop either kind and run it again, so a NodeHandler that changes anything must
// have a short reply.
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

// What a command's arguments hold that runs as requests. A command may carry only those that
// come before it here, so requests nest at most three deep.
enum class Carries : uint8_t { kNothing, kScript, kTransaction, kOneRequest };

// What it may show or change, which decides what a user with key patterns may do.
enum class Reach : uint8_t {
  kNamedKeys,
  // Its key, if any, only selects a slot.
  kNoKey,
  // It is a scan, whose reply is narrowed to the user's own keys.
  kListedKeys,
  // Others' keys too, or the state of the whole node.
  kEverything,
};

// How its replies are put together, if it may be split by slot. COMMAND gives this as a tip.
enum class Split : uint8_t { kNever, kOneForEachKey, kSum, kAllOk };

// Where a client sends a command that does not run on the slot of its keys.
enum class Routing : uint8_t {
  kAnyNode,
  // It changes or describes a connection, or what one node keeps for its connections.
  kOwnConnection,
  // These three go to every primary.
  kScan,
  kCountKeys,
  kFlush,
  // To the owners of the slots that the connection has written.
  kWaitAof,
  // It runs on the slot of its keys, and only reads, but no backup can answer it.
  kOwner,
};

// What RESP3 makes of the reply, where RESP2 has strings or a flat array of them. The proxy speaks
// RESP2 to the servers, and converts by this.
enum class Shape : uint8_t {
  kSame,
  kMap,
  kSet,
  kScores,
  // A name or a rank, and then its score, in one array.
  kScoredName,
  // An array for each name, with its score or its value.
  kScoredPairs,
  kValuePairs,
  // ZMPOP's key, and then pairs that are nested already.
  kKeyAndScoredPairs,
  // These depend on the arguments. With WITHSCORES or WITHVALUES the reply has pairs, and a pop
  // has them if it is given a count.
  kPairsIfAsked,
  kPairsIfCounted,
};

// Which arguments are keys, as COMMAND reports it: `last` is -1 for "to the end".
struct KeyPositions {
  int first = 0;
  int last = 0;
  int step = 0;
  // If set, this argument is the number of the keys that follow it, and `last` is not used.
  int count_at = 0;

  // The count, if there is one, must have been checked. It may leave no keys at all.
  size_t LastOf(Args args) const {
    if (count_at != 0) return count_at + *ParseInteger<size_t>(args[count_at]);
    return last < 0 ? args.size() - 1 : last;
  }
  // Where the next key is.
  size_t After(size_t key) const { return key + step + std::cmp_equal(key + step, count_at); }
};

struct Command {
  // In lower case; a subcommand is "cluster|slots".
  std::string_view name;
  // The arguments, for people.
  std::string_view syntax;
  // The number of words, counting the name. A negative -n means n or more.
  int arity = 0;
  Access access = Access::kNone;
  Rights needs = Rights::kRead;
  InMulti in_multi = InMulti::kRefused;
  KeyPositions keys;
  // The command's key only selects the slot, and it may read any key there.
  bool reads_whole_slot = false;
  // It lists or counts keys, and would not see those that its own transaction has written.
  bool sweeps = false;
  // It also reads the later slots of its tablet.
  bool spans_slots = false;
  // Two runs on the same data may give different replies, because it draws at random.
  bool is_random = false;
  Carries carries = Carries::kNothing;
  Reach reach = Reach::kNamedKeys;
  Split split = Split::kNever;
  Shape shape = Shape::kSame;
  Routing routing = Routing::kAnyNode;
  // It can take data away, so a full server may allow it.
  bool may_only_remove = false;
  bool needs_right_to_scripts = false;
  // A standby runs it. No other request may carry it.
  bool is_for_followers = false;
  // Both are set if it may name no keys, and neither if it only has subcommands.
  SlotHandler* on_slot = nullptr;
  NodeHandler* on_node = nullptr;
  std::string_view summary;
  // How the command differs from Redis's; empty if it does not.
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

// Looks a command up, whatever the case of `name`. Returns null if there is none.
const Command* FindCommand(std::string_view name);
const Command* FindSubcommand(const Command& parent, std::string_view name);
std::span<const Command> SubcommandsOf(const Command& parent);
const CommandGroup& GroupOf(const Command& command);

// Returns false, and writes the error, if the request's count of keys does not fit its length.
bool CheckKeyCount(KeyPositions keys, Args args, Reply& reply);

// Checks a request that a script makes, as Commands::Resolve() would. If it is refused, the route
// has no command and the error has been written.
Route CheckScriptsRequest(Args args, Reply& reply);

// This server's clock gives the microseconds, as far as it agrees with `now`.
int64_t InMicros(WallMs now, const Clock& clock);
void ReplyTime(int64_t micros, Reply& reply);

}  // namespace gimbal
