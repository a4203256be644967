#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <utility>
#include <vector>

#include "base/version.h"
#include "command/arguments.h"
#include "command/glob.h"
#include "command/node/handlers.h"
#include "command/node/survey.h"

namespace gimbal::handlers {
namespace {

using Settings = std::vector<std::pair<std::string_view, std::string>>;

std::string Replication(const NodeCall& call) {
  const Topology::Group& group = call.commands.map_replies().GroupAt(call.client.port);
  std::string lines;
  if (call.AtReplica()) {
    lines = fmt::format(
        "role:slave\r\nmaster_host:{}\r\nmaster_port:{}\r\nmaster_link_status:up\r\n"
        "slave_repl_offset:{}\r\nconnected_slaves:0\r\n",
        group.primary.address.host, group.primary.address.port, kReplicationOffset);
  } else {
    lines = fmt::format("role:master\r\nconnected_slaves:{}\r\n", group.replicas.size());
    for (size_t i = 0; const ClientNode& replica : group.replicas) {
      lines += fmt::format("slave{}:ip={},port={},state=online,offset={},lag=0\r\n", i++,
                           replica.address.host, replica.address.port, kReplicationOffset);
    }
  }
  return lines + fmt::format("master_repl_offset:{}\r\n", kReplicationOffset);
}

void AddFacts(const NodeFacts& part, NodeFacts& sum) {
  sum.clients += part.clients;
  sum.connections_made += part.connections_made;
  sum.connections_refused += part.connections_refused;
  // Each thread gives the whole server's.
  sum.memory_used = std::max(sum.memory_used, part.memory_used);
  sum.keys += part.keys;
  sum.expiring_keys += part.expiring_keys;
  sum.commands += part.commands;
  sum.stalls += part.stalls;
  sum.longest_slice = std::max(sum.longest_slice, part.longest_slice);
  sum.uptime = std::max(sum.uptime, part.uptime);
  sum.key_counts.hits += part.key_counts.hits;
  sum.key_counts.misses += part.key_counts.misses;
  sum.key_counts.expired += part.key_counts.expired;
}

// What INFO says: a question for a Survey.
struct ServerStats {
  const ServerInfo* server;
  ClientNode myself;
  bool at_replica = false;
  std::string replication;
  ProcessUsage process;
  // The titles of the sections to give.
  std::vector<std::string_view> wanted;

  NodeFacts facts;
  RequestCounts::ByCommand commands;
  RequestCounts::Errors errors;

  bool Wants(std::string_view title) const { return std::ranges::count(wanted, title) > 0; }

  bool Ask(Commands& thread, WorkMeter& /*meter*/) {
    facts = thread.node().Facts();
    errors = thread.counts().errors();
    if (Wants("Commandstats")) commands = thread.counts().Commands();
    return true;
  }

  void Add(const ServerStats& other) {
    AddFacts(other.facts, facts);
    for (const auto& [code, count] : other.errors) errors[code] += count;
    for (const auto& [name, part] : other.commands) {
      RequestCounts::OfCommand& sum = commands[name];
      sum = {sum.calls + part.calls, sum.work + part.work, sum.failed + part.failed,
             sum.rejected + part.rejected};
    }
  }

  void Answer(Reply& reply) const;
  size_t MemoryBytes() const { return (commands.size() + errors.size()) * 12 * sizeof(void*); }
};

std::string RequestStats(const KeyCounts& keys, const RequestCounts::Errors& counts) {
  uint64_t errors = 0;
  for (const auto& [code, count] : counts) errors += count;
  return fmt::format(
      "keyspace_hits:{}\r\nkeyspace_misses:{}\r\nexpired_keys:{}\r\ntotal_error_replies:{}\r\n",
      keys.hits, keys.misses, keys.expired, errors);
}

std::string CommandStats(const RequestCounts::ByCommand& counts) {
  std::string lines;
  for (const auto& [name, of] : counts) {
    const double usec = std::chrono::duration<double, std::micro>(of.work).count();
    lines += fmt::format(
        "cmdstat_{}:calls={},usec={:.0f},usec_per_call={:.2f},rejected_calls={},failed_calls={}"
        "\r\n",
        name, of.calls, usec, usec / static_cast<double>(std::max<uint64_t>(of.calls, 1)),
        of.rejected, of.failed);
  }
  return lines;
}

std::string ErrorStats(const RequestCounts::Errors& counts) {
  std::string lines;
  for (const auto& [code, count] : counts)
    lines += fmt::format("errorstat_{}:count={}\r\n", code, count);
  return lines;
}

constexpr std::array kInfoTitles{"Server",  "Clients",     "Memory",      "Persistence",
                                 "Stats",   "Replication", "CPU",         "Errorstats",
                                 "Cluster", "Keyspace",    "Commandstats"};

Settings InfoSections(const ServerStats& stats) {
  const NodeFacts& facts = stats.facts;
  const ServerInfo& server = *stats.server;
  return {
      {"Server",
       fmt::format(
           "redis_version:{}\r\ngimbal_version:{}\r\ngimbal_server:{}\r\nredis_mode:cluster\r\n"
           "arch_bits:64\r\nrun_id:{}\r\ntcp_port:{}\r\nuptime_in_seconds:{}\r\n"
           "availability_zone:{}\r\n",
           kRedisVersion, ProgramVersion(), server.name, stats.myself.id, stats.myself.address.port,
           facts.uptime / 1s, server.zone)},
      {"Clients", fmt::format("connected_clients:{}\r\nblocked_clients:0\r\n", facts.clients)},
      {"Memory",
       fmt::format("used_memory:{}\r\nused_memory_rss:{}\r\nmaxmemory:{}\r\n"
                   "maxmemory_policy:noeviction\r\n",
                   facts.memory_used, stats.process.resident_bytes, server.memory_budget)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_connections_received:{}\r\ntotal_commands_processed:{}\r\n"
                            "rejected_connections:{}\r\nevicted_keys:0\r\n"
                            "gimbal_stalls:{}\r\ngimbal_longest_slice_usec:{}\r\n",
                            facts.connections_made, facts.commands, facts.connections_refused,
                            facts.stalls, facts.longest_slice / 1us) +
                    RequestStats(facts.key_counts, stats.errors)},
      {"Replication", stats.replication},
      {"CPU", fmt::format("used_cpu_sys:{:.6f}\r\nused_cpu_user:{:.6f}\r\n",
                          stats.process.system_time / 1.0s, stats.process.user_time / 1.0s)},
      {"Errorstats", ErrorStats(stats.errors)},
      {"Cluster", "cluster_enabled:1\r\n"},
      {"Keyspace",
       facts.keys == 0 || stats.at_replica
           ? ""
           : fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", facts.keys, facts.expiring_keys)},
      {"Commandstats", CommandStats(stats.commands)},
  };
}

void ServerStats::Answer(Reply& reply) const {
  std::string text;
  for (const auto& [title, lines] : InfoSections(*this)) {
    if (Wants(title)) text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, lines);
  }
  reply.Text(text);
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
      {"port", std::to_string(call.Myself().address.port)},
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
  const bool all = wants("all") || wants("everything");
  const bool usual = wanted.empty() || wants("default");
  ServerStats stats{&call.node.Server(), call.Myself(), call.AtReplica(), Replication(call),
                    call.commands.shared().measure_process()};
  for (const std::string_view title : kInfoTitles) {
    if (all || (usual && title != "Commandstats") || wants(title)) stats.wanted.push_back(title);
  }
  Survey<ServerStats>::Run(call, stats);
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

void Time(NodeCall& call) {
  ReplyTime(InMicros(call.node.BestTime(), call.node.clock()), call.reply);
}

void ShowRole(NodeCall& call) {
  Reply& reply = call.reply;
  const Topology::Group& group = call.commands.map_replies().GroupAt(call.client.port);
  if (call.AtReplica()) {
    reply.Array(5);
    reply.Bulk("slave");
    reply.Bulk(group.primary.address.host);
    reply.Integer(group.primary.address.port);
    reply.Bulk("connected");
    return reply.Integer(kReplicationOffset);
  }
  reply.Array(3);
  reply.Bulk("master");
  reply.Integer(kReplicationOffset);
  reply.Array(group.replicas.size());
  for (const ClientNode& replica : group.replicas) {
    reply.Array(3);
    reply.Bulk(replica.address.host);
    reply.Bulk(std::to_string(replica.address.port));
    reply.Bulk(std::to_string(kReplicationOffset));
  }
}

}  // namespace gimbal::handlers
