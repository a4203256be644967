#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <utility>
#include <vector>

#include "command/arguments.h"
#include "command/glob.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"

namespace gimbal::handlers {
namespace {

using Settings = std::vector<std::pair<std::string_view, std::string>>;

uint16_t PortOf(const NodeCall& call, Role role) {
  return PortOfRole(call.node.Server(), call.node.Self().shard, role);
}

// A backup has many primaries, and these formats take one. It names its own shard's.
std::string Replication(const NodeCall& call) {
  if (!call.AtBackup()) return "role:master\r\n";
  return fmt::format("role:slave\r\nmaster_host:{}\r\nmaster_port:{}\r\nmaster_link_status:up\r\n",
                     call.node.Server().host, PortOf(call, Role::kPrimary));
}

Settings InfoSections(const NodeCall& call) {
  const NodeView& node = call.node;
  const NodeFacts facts = node.Facts();
  const ServerInfo& server = node.Server();
  return {
      {"Server",
       fmt::format(
           "redis_version:{}\r\ngimbal_version:{}\r\ngimbal_server:{}\r\nredis_mode:cluster\r\n"
           "arch_bits:64\r\nrun_id:{}\r\ntcp_port:{}\r\nuptime_in_seconds:{}\r\n",
           kRedisVersion, GIMBAL_VERSION, server.name, ClientNodeId(node.Self(), call.client.role),
           PortOf(call, call.client.role), facts.uptime / 1s)},
      {"Clients", fmt::format("connected_clients:{}\r\nblocked_clients:0\r\n", facts.clients)},
      {"Memory", fmt::format("used_memory:{}\r\nmaxmemory:{}\r\nmaxmemory_policy:noeviction\r\n",
                             facts.memory_used, server.memory_budget)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_connections_received:{}\r\ntotal_commands_processed:{}\r\n"
                            "evicted_keys:0\r\n"
                            "gimbal_stalls:{}\r\ngimbal_longest_slice_usec:{}\r\n",
                            facts.connections_made, facts.commands, facts.stalls,
                            facts.longest_slice / 1us)},
      {"Replication", Replication(call) + "connected_slaves:0\r\nmaster_repl_offset:0\r\n"},
      {"Cluster", "cluster_enabled:1\r\n"},
      {"Keyspace",
       facts.keys == 0 || call.AtBackup()
           ? ""
           : fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", facts.keys, facts.expiring_keys)},
  };
}

// Those of Redis's settings that tools ask for, with the values that describe Gimbal.
Settings ConfigSettings(const NodeCall& call) {
  return {
      {"appendonly", "no"},
      {"cluster-enabled", "yes"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxmemory", std::to_string(call.node.Server().memory_budget)},
      {"maxmemory-policy", "noeviction"},
      {"port", std::to_string(PortOf(call, call.client.role))},
      {"proto-max-bulk-len", std::to_string(kValueBytesMax)},
      {"save", ""},
      {"slowlog-log-slower-than", std::to_string(SlowLog::kThreshold / 1us)},
      {"slowlog-max-len", std::to_string(SlowLog::kEntriesMax)},
      {"timeout", "0"},
  };
}

}  // namespace

void Info(NodeCall& call) {
  const Args wanted = call.args.subspan(1);
  const auto wants = [&](std::string_view name) {
    return std::ranges::any_of(wanted, [&](std::string_view word) { return IsWord(word, name); });
  };
  const bool all = wanted.empty() || wants("all") || wants("default") || wants("everything");
  std::string text;
  for (const auto& [title, lines] : InfoSections(call)) {
    if (all || wants(title)) {
      text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, lines);
    }
  }
  call.reply.Text(text);
}

void ConfigGet(NodeCall& call) {
  const Args patterns = call.args.subspan(2);
  size_t bytes = 0;
  for (const std::string_view pattern : patterns) bytes += pattern.size();
  if (bytes > kPatternBytesMax) return call.reply.Error(kPatternTooLong);

  Settings settings = ConfigSettings(call);
  std::erase_if(settings, [&](const auto& setting) {
    return std::ranges::none_of(patterns, [&](std::string_view pattern) {
      return GlobMatches(absl::AsciiStrToLower(std::string(pattern)), setting.first, call.meter);
    });
  });
  call.reply.Map(settings.size());
  for (const auto& [name, value] : settings) {
    call.reply.Bulk(name);
    call.reply.Bulk(value);
  }
}

void ShowRole(NodeCall& call) {
  Reply& reply = call.reply;
  reply.Array(call.AtBackup() ? 5 : 3);
  reply.Bulk(call.AtBackup() ? "slave" : "master");
  if (call.AtBackup()) {
    reply.Bulk(call.node.Server().host);
    reply.Integer(PortOf(call, Role::kPrimary));
    reply.Bulk("connected");
  }
  reply.Integer(0);
  if (!call.AtBackup()) reply.Array(0);
}

}  // namespace gimbal::handlers
