#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "command/arguments.h"
#include "command/glob.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"

namespace gimbal::handlers {
namespace {

using Settings = std::vector<std::pair<std::string_view, std::string>>;

Settings InfoSections(const NodeView& node) {
  const NodeFacts facts = node.Facts();
  const ServerInfo& server = node.Server();
  return {
      {"Server",
       fmt::format(
           "redis_version:{}\r\ngimbal_version:{}\r\ngimbal_server:{}\r\nredis_mode:cluster\r\n"
           "arch_bits:64\r\nrun_id:{}\r\ntcp_port:{}\r\nuptime_in_seconds:{}\r\n",
           kRedisVersion, GIMBAL_VERSION, server.name, ClientNodeId(node.Self()),
           server.ClientPort(node.Self().shard), facts.uptime / 1s)},
      {"Clients", fmt::format("connected_clients:{}\r\n", facts.clients)},
      {"Memory", fmt::format("used_memory:{}\r\nmaxmemory:{}\r\nmaxmemory_policy:noeviction\r\n",
                             facts.memory_used, server.memory_budget)},
      {"Persistence", "loading:0\r\n"},
      {"Stats", fmt::format("total_commands_processed:{}\r\nevicted_keys:0\r\n"
                            "gimbal_stalls:{}\r\ngimbal_longest_slice_usec:{}\r\n",
                            facts.commands, facts.stalls, facts.longest_slice / 1us)},
      {"Replication", "role:master\r\nconnected_slaves:0\r\nmaster_repl_offset:0\r\n"},
      {"Cluster", "cluster_enabled:1\r\n"},
      {"Keyspace",
       facts.keys == 0 ? "" : fmt::format("db0:keys={},expires=0,avg_ttl=0\r\n", facts.keys)},
  };
}

// Those of Redis's settings that tools ask for, with the values that describe Gimbal.
Settings ConfigSettings(const NodeView& node) {
  return {
      {"appendonly", "no"},
      {"cluster-enabled", "yes"},
      {"cluster-require-full-coverage", "no"},
      {"databases", "1"},
      {"maxmemory", std::to_string(node.Server().memory_budget)},
      {"maxmemory-policy", "noeviction"},
      {"port", std::to_string(node.Server().ClientPort(node.Self().shard))},
      {"proto-max-bulk-len", std::to_string(kValueBytesMax)},
      {"save", ""},
      {"slowlog-log-slower-than", std::to_string(SlowLog::kThreshold / 1us)},
      {"slowlog-max-len", std::to_string(SlowLog::kEntriesMax)},
      {"timeout", "0"},
  };
}

// Has no steps: being a procedure is what makes it wait for the connection's earlier writes.
class CountLater final : public Procedure {
 public:
  explicit CountLater(std::function<size_t()> count) : count_(std::move(count)) {}

  std::vector<Slot> NextRound(const RoundOutcome& /*last*/, Reply& reply) override {
    reply.Integer(static_cast<int64_t>(count_()));
    return {};
  }
  void RunStep(Slot /*slot*/, Transaction& /*transaction*/) override {}

 private:
  std::function<size_t()> count_;
};

}  // namespace

void Info(NodeCall& call) {
  const Args wanted = call.args.subspan(1);
  const auto wants = [&](std::string_view name) {
    return std::ranges::any_of(wanted, [&](std::string_view word) { return IsWord(word, name); });
  };
  const bool all = wanted.empty() || wants("all") || wants("default") || wants("everything");
  std::string text;
  for (const auto& [title, lines] : InfoSections(call.node)) {
    if (all || wants(title))
      text += fmt::format("{}# {}\r\n{}", text.empty() ? "" : "\r\n", title, lines);
  }
  call.reply.Text(text);
}

void ConfigGet(NodeCall& call) {
  Settings settings = ConfigSettings(call.node);
  std::erase_if(settings, [&](const auto& setting) {
    return std::ranges::none_of(call.args.subspan(2), [&](std::string_view pattern) {
      return GlobMatches(absl::AsciiStrToLower(std::string(pattern)), setting.first);
    });
  });
  call.reply.Map(settings.size());
  for (const auto& [name, value] : settings) {
    call.reply.Bulk(name);
    call.reply.Bulk(value);
  }
}

void DbSize(NodeCall& call) {
  call.client.procedure =
      std::make_unique<CountLater>([&node = call.node] { return node.Facts().keys; });
}

void Wait(NodeCall& call) {
  if (!IntegerArgument(call.args[1], call.reply) || !IntegerArgument(call.args[2], call.reply))
    return;
  call.client.procedure = std::make_unique<CountLater>([] { return kCopies - 1; });
}

}  // namespace gimbal::handlers
