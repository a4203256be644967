#include <vector>

#include "command/data/handlers.h"
#include "command/node/handlers.h"

namespace gimbal::handlers {
namespace {

std::vector<const Command*> TopLevelCommands() {
  std::vector<const Command*> commands;
  for (const CommandGroup& group : CommandTable()) {
    for (const Command& command : group.commands) {
      if (!command.IsSubcommand()) commands.push_back(&command);
    }
  }
  return commands;
}

// Those named after the subcommand, null where unknown; with no names, all.
std::vector<const Command*> NamedCommands(Args args) {
  if (args.size() <= 2) return TopLevelCommands();
  std::vector<const Command*> commands;
  for (const std::string_view name : args.subspan(2)) {
    const size_t bar = name.find('|');
    const Command* command = FindCommand(name.substr(0, bar));
    const bool nested = command != nullptr && bar != std::string_view::npos;
    commands.push_back(nested ? FindSubcommand(*command, name.substr(bar + 1)) : command);
  }
  return commands;
}

void WriteFlags(Access access, std::string_view read, std::string_view write, bool has_movable_keys,
                Reply& reply) {
  reply.Set((access != Access::kNone) + has_movable_keys);
  if (access != Access::kNone) reply.Simple(access == Access::kRead ? read : write);
  if (has_movable_keys) reply.Simple("movablekeys");
}

// Those that are the same in every request.
KeyPositions FixedPositions(KeyPositions keys) {
  if (keys.count_at == 0) return keys;
  return keys.first < keys.count_at ? KeyPositions{keys.first, keys.count_at - 1, 1}
                                    : KeyPositions{};
}

// As in Redis 7, so that a client which reads them sends the command where it must go.
void WriteTips(const Command& command, Reply& reply) {
  std::vector<std::string_view> tips;
  if (command.is_random) tips.emplace_back("nondeterministic_output");
  if (command.split != Split::kNever) tips.emplace_back("request_policy:multi_shard");
  if (command.routing == Routing::kScan) tips.emplace_back("request_policy:special");
  if (command.routing == Routing::kCountKeys || command.routing == Routing::kFlush) {
    tips.emplace_back("request_policy:all_shards");
  }
  if (command.split == Split::kSum || command.routing == Routing::kCountKeys) {
    tips.emplace_back("response_policy:agg_sum");
  }
  if (command.split == Split::kAllOk || command.routing == Routing::kFlush) {
    tips.emplace_back("response_policy:all_succeeded");
  }
  reply.Set(tips.size());
  for (const std::string_view tip : tips) reply.Bulk(tip);
}

void WriteInfo(const Command& command, Reply& reply) {
  reply.Array(10);
  reply.Bulk(command.name);
  reply.Integer(command.arity);
  // ONCE also gives the usual place of its key, for clients that ask no further.
  const bool has_movable_keys =
      command.keys.count_at != 0 || command.carries == Carries::kOneRequest;
  WriteFlags(command.access, "readonly", "write", has_movable_keys, reply);
  const KeyPositions keys = FixedPositions(command.keys);
  for (const int position : {keys.first, keys.last, keys.step}) reply.Integer(position);
  WriteFlags(command.access, "@read", "@write", false, reply);
  WriteTips(command, reply);
  reply.Set(0);  // Key specifications.
  const std::span<const Command> subcommands = SubcommandsOf(command);
  reply.Array(subcommands.size());
  for (const Command& subcommand : subcommands) WriteInfo(subcommand, reply);
}

void WriteDocs(const Command& command, Reply& reply) {
  const std::span<const Command> subcommands = SubcommandsOf(command);
  reply.Bulk(command.name);
  reply.Map(subcommands.empty() ? 3 : 4);
  reply.Bulk("summary");
  reply.Bulk(command.summary);
  // redis-cli's help needs both of these.
  reply.Bulk("since");
  reply.Bulk("0.1.0");
  reply.Bulk("group");
  reply.Bulk(GroupOf(command).name);
  if (subcommands.empty()) return;
  reply.Bulk("subcommands");
  reply.Map(subcommands.size());
  for (const Command& subcommand : subcommands) WriteDocs(subcommand, reply);
}

}  // namespace

void CommandInfo(NodeCall& call) {
  const std::vector<const Command*> commands = NamedCommands(call.args);
  call.reply.Array(commands.size());
  for (const Command* command : commands) {
    command != nullptr ? WriteInfo(*command, call.reply) : call.reply.Nil();
  }
}

void CommandCount(NodeCall& call) { call.reply.Integer(std::ssize(TopLevelCommands())); }

void CommandList(NodeCall& call) {
  const std::vector<const Command*> commands = TopLevelCommands();
  call.reply.Array(commands.size());
  for (const Command* command : commands) call.reply.Bulk(command->name);
}

void CommandDocs(NodeCall& call) {
  std::vector<const Command*> commands = NamedCommands(call.args);
  std::erase(commands, nullptr);
  call.reply.Map(commands.size());
  for (const Command* command : commands) WriteDocs(*command, call.reply);
}

void CommandGetKeys(NodeCall& call) {
  Args request = call.args.subspan(2);
  const Command* command = FindCommand(request[0]);
  if (command != nullptr && command->carries == Carries::kOneRequest &&
      command->Accepts(request.size())) {
    request = request.subspan(kOnceWords);
    command = FindCommand(request[0]);
  }
  if (command == nullptr) return call.reply.Error("ERR Invalid command specified");
  const KeyPositions keys = command->keys;
  if (keys.first == 0) return call.reply.Error("ERR The command has no key arguments");
  if (!command->Accepts(request.size())) {
    return call.reply.Error("ERR Invalid number of arguments specified for command");
  }
  if (keys.count_at != 0 && !CheckKeyCount(keys, request, call.reply)) return;
  std::vector<std::string_view> found;
  for (size_t i = keys.first; i <= keys.LastOf(request); i = keys.After(i)) {
    found.push_back(request[i]);
  }
  call.reply.Array(found.size());
  for (const std::string_view key : found) call.reply.Bulk(key);
}

}  // namespace gimbal::handlers
