#include <vector>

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

void WriteFlag(Access access, std::string_view read, std::string_view write, Reply& reply) {
  reply.Set(access == Access::kNone ? 0 : 1);
  if (access != Access::kNone) reply.Simple(access == Access::kRead ? read : write);
}

void WriteInfo(const Command& command, Reply& reply) {
  reply.Array(10);
  reply.Bulk(command.name);
  reply.Integer(command.arity);
  WriteFlag(command.access, "readonly", "write", reply);
  reply.Integer(command.keys.first);
  reply.Integer(command.keys.last);
  reply.Integer(command.keys.step);
  WriteFlag(command.access, "@read", "@write", reply);
  reply.Set(0);  // Tips.
  reply.Set(0);  // Key specifications: the three positions say it all.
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
  const Args request = call.args.subspan(2);
  const Command* command = FindCommand(request[0]);
  if (command == nullptr) return call.reply.Error("ERR Invalid command specified");
  const KeyPositions keys = command->keys;
  if (keys.first == 0) return call.reply.Error("ERR The command has no key arguments");
  if (!command->Accepts(request.size())) {
    return call.reply.Error("ERR Invalid number of arguments specified for command");
  }
  const size_t last = keys.LastOf(request);
  call.reply.Array((last - keys.first) / keys.step + 1);
  for (size_t i = keys.first; i <= last; i += keys.step) call.reply.Bulk(request[i]);
}

}  // namespace gimbal::handlers
