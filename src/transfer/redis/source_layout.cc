#include "transfer/redis/source_layout.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <iterator>
#include <optional>
#include <sstream>
#include <thread>
#include <utility>

#include "client/cluster_replies.h"
#include "command/arguments.h"
#include "command/table.h"
#include "io/system_clock.h"

namespace gimbal::transfer {
namespace {

// A primary pings its replicas every 10 s, unless it is told otherwise.
constexpr Duration kPrimarysSilenceMax = 15s;
constexpr Duration kReplicaPollGap = 50ms;

bool IsError(const RespValue* reply) { return reply->type == RespValue::Type::kError; }

bool Contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// Unlike CLUSTER and INFO, HELLO is allowed to every user. Empty for a Redis before 6.0.
absl::StatusOr<std::string> AskHello(Link& link, std::string_view name) {
  const auto hello = link.Call({"HELLO", "2"});
  if (!hello.ok()) return hello.status();
  const std::vector<RespValue>& words = (*hello)->elements;
  for (size_t i = 0; i + 1 < words.size(); i += 2) {
    if (words[i].text == name) return std::string(words[i + 1].text);
  }
  return "";
}

absl::StatusOr<bool> IsInACluster(Link& link) {
  const absl::StatusOr<std::string> mode = AskHello(link, "mode");
  if (!mode.ok()) return mode.status();
  if (!mode->empty()) return *mode == "cluster";
  // Whatever has been renamed, only a node of a cluster refuses keys of two slots.
  const auto probe = link.Call({"EXISTS", "a", "b"});
  if (!probe.ok()) return probe.status();
  if (!IsError(*probe)) return false;
  const std::string_view error = (*probe)->text;
  if (error.starts_with("CROSSSLOT") || error.starts_with("CLUSTERDOWN")) return true;
  return absl::FailedPreconditionError(fmt::format(
      "the source must allow HELLO or EXISTS, which show whether it is a cluster: {}", error));
}

// What a node says of itself in CLUSTER NODES.
struct OwnLine {
  SourceNode node;
  std::string epoch;
  bool is_migrating = false;
};

// "<id> <address> <flags> <primary> <ping> <pong> <epoch> <link> 7 9-12 [13->-<id>]"
OwnLine ParseOwnLine(std::string_view text) {
  constexpr size_t kEpochAt = 6;
  constexpr size_t kSlotsFrom = 8;
  std::istringstream stream{std::string(text)};
  std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  words.resize(std::max(words.size(), kSlotsFrom));
  OwnLine line{.node = {words[0]}, .epoch = words[kEpochAt]};
  for (const std::string_view word : std::span(words).subspan(kSlotsFrom)) {
    line.is_migrating |= word.starts_with('[');
    const size_t dash = word.find('-');
    const SlotRange slots{ParseInteger<Slot>(word.substr(0, dash)).value_or(kSlotCount),
                          ParseInteger<Slot>(word.substr(dash + 1)).value_or(kSlotCount)};
    if (!slots.Valid()) continue;
    for (const Slot slot : slots.Each()) line.node.slots.set(slot);
  }
  return line;
}

absl::StatusOr<OwnLine> AskForOwnLine(const Endpoint& at, Link& link) {
  const auto nodes = link.Call({"CLUSTER", "NODES"});
  if (!nodes.ok()) return nodes.status();
  const std::string_view text = (*nodes)->text;
  const size_t myself = text.find(" myself");
  if (IsError(*nodes) || myself == std::string_view::npos) {
    return absl::FailedPreconditionError(fmt::format(
        "{} must allow CLUSTER NODES, which shows who it is and which slots migrate: {}",
        at.ToString(), IsError(*nodes) ? text : "it names no node as itself"));
  }
  const size_t begin = text.rfind('\n', myself) + 1;
  return ParseOwnLine(text.substr(begin, text.find('\n', myself) - begin));
}

// Empty if the server is not part of a cluster, or will not tell.
absl::StatusOr<SourceLayout> AskForPrimaries(const Endpoint& seed, Link& link) {
  const auto reply = link.Call({"CLUSTER", "SLOTS"});
  if (!reply.ok()) return reply.status();
  SourceLayout layout;
  const std::vector<SlotHolders> ranges = ReadClusterSlots(**reply);
  for (size_t i = 0; i < ranges.size(); ++i) {
    const auto [host, port] = ranges[i].nodes.front();
    const Endpoint at{host.empty() ? seed.host : std::string(host), port};
    // [host, port, id, ...]
    const std::vector<RespValue>& owner = (*reply)->elements[i].elements[2].elements;
    const std::string id(owner.size() > 2 ? owner[2].text : "");
    SourceNode& node = layout.try_emplace(at, SourceNode{id}).first->second;
    if (id.empty() || id != node.id) {
      return absl::FailedPreconditionError(
          fmt::format("the source names no single node at {}", at.ToString()));
    }
    for (const Slot slot : ranges[i].slots.Each()) node.slots.set(slot);
  }
  return layout;
}

// For a user who is not allowed INFO.
absl::StatusOr<uint64_t> CountBySelecting(const Endpoint& at, Link& link) {
  // Redis has 16 unless it is told otherwise.
  constexpr int kDatabasesMax = 65536;
  uint64_t keys = 0;
  for (int database = 1; database < kDatabasesMax; ++database) {
    auto reply = link.Call({"SELECT", std::to_string(database)});
    if (!reply.ok()) return reply.status();
    if (Contains((*reply)->text, "DB index") || Contains((*reply)->text, "cluster mode")) break;
    if (!IsError(*reply)) reply = link.Call({"DBSIZE"});
    if (!reply.ok()) return reply.status();
    if (IsError(*reply)) {
      return absl::FailedPreconditionError(
          fmt::format("{} must allow INFO, or SELECT and DBSIZE, which show other databases: {}",
                      at.ToString(), (*reply)->text));
    }
    keys += (*reply)->integer;
  }
  return keys;
}

uint64_t FigureAfter(std::string_view label, std::string_view line) {
  uint64_t figure = 0;
  if (const size_t at = line.find(label); at != std::string_view::npos) {
    std::from_chars(line.begin() + at + label.size(), line.end(), figure);
  }
  return figure;
}

std::string LineAfter(std::string_view label, std::string_view text) {
  const size_t at = text.find(label);
  if (at == std::string_view::npos) return "";
  text.remove_prefix(at + label.size());
  return std::string(text.substr(0, text.find_first_of("\r\n")));
}

absl::Status AddKeyspaceFacts(const Endpoint& at, Link& link, SourceFacts& facts) {
  const auto info = link.Call({"INFO", "keyspace"});
  if (!info.ok()) return info.status();
  if (IsError(*info)) {
    const absl::StatusOr<uint64_t> keys = CountBySelecting(at, link);
    facts.keys_of_other_databases += keys.value_or(0);
    return keys.status();
  }
  // A line is like "db1:keys=500,expires=0,subexpiry=0".
  for (std::string_view rest = (*info)->text; !rest.empty();) {
    const std::string_view line = rest.substr(0, rest.find('\n'));
    rest.remove_prefix(std::min(rest.size(), line.size() + 1));
    if (line.starts_with("db0:")) {
      facts.has_expiring_fields |=
          FigureAfter("subexpiry=", line) > 0 || FigureAfter("keys_with_volatile_items=", line) > 0;
    } else {
      facts.keys_of_other_databases += FigureAfter(":keys=", line);
    }
  }
  return absl::OkStatus();
}

enum class Effect : uint8_t { kNone, kWrite, kUnclear };

// For a source that has hidden that command, or COMMAND.
Effect EffectByName(std::string_view name) {
  if (const Command* command = FindCommand(name)) {
    const bool writes = command->access == Access::kWrite || command->routing == Routing::kFlush;
    return writes ? Effect::kWrite : Effect::kNone;
  }
  // Replicas, sentinels and monitors send these all the time. No subcommand writes what is copied.
  const bool is_upkeep =
      name == "replconf" || name == "psync" || name == "publish" || Contains(name, "|");
  return is_upkeep ? Effect::kNone : Effect::kUnclear;
}

absl::StatusOr<Effect> EffectOf(std::string_view name, bool source_is_gimbal, Link& link) {
  // Unlike Redis, it does not count the commands inside a transaction.
  if (source_is_gimbal)
    return name == "exec" || name == "transact" ? Effect::kUnclear : EffectByName(name);
  const auto reply = link.Call({"COMMAND", "INFO", name});
  if (!reply.ok()) return reply.status();
  // [[name, arity, flags, ...]]
  const auto& all = (*reply)->elements;
  if (all.empty() || all[0].elements.size() <= 2) return EffectByName(name);
  const bool writes =
      std::ranges::count(all[0].elements[2].elements, "write", &RespValue::text) > 0;
  return writes ? Effect::kWrite : Effect::kNone;
}

// A primary sends these to its replicas for keys and fields that expire.
bool MayBeAnExpiry(std::string_view name) {
  return name == "del" || name == "unlink" || name == "hdel";
}

using Role = Replication::Role;

absl::Status AddChanges(Link& link, Role role, SourceFacts& facts) {
  auto reply = link.Call({"INFO", "stats"});
  if (!reply.ok()) return reply.status();
  if (IsError(*reply)) {
    reply = link.Call({"DBSIZE"});
    facts.hides_changes |= reply.ok() && (IsError(*reply) || (*reply)->integer > 0);
    return reply.status();
  }
  facts.evicted_keys += FigureAfter("\nevicted_keys:", (*reply)->text);
  const bool is_gimbal = Contains((*reply)->text, "\ngimbal_");
  if (reply = link.Call({"INFO", "commandstats"}); !reply.ok()) return reply.status();
  // A line is like "cmdstat_set:calls=3,usec=20". What scripts call is counted too.
  constexpr std::string_view kMark = "cmdstat_";
  std::istringstream lines{std::string((*reply)->text)};
  for (std::string line; std::getline(lines, line);) {
    if (!line.starts_with(kMark)) continue;
    const std::string name = line.substr(kMark.size(), line.find(':') - kMark.size());
    const uint64_t calls = FigureAfter(":calls=", line);
    if (role != Role::kPrimary && MayBeAnExpiry(name)) {
      if (role == Role::kWritableReplica) facts.deletions_or_expiries += calls;
      continue;
    }
    const absl::StatusOr<Effect> effect = EffectOf(name, is_gimbal, link);
    if (!effect.ok()) return effect.status();
    if (*effect == Effect::kWrite) facts.writes += calls;
    if (*effect == Effect::kUnclear && calls > 0) facts.unclear_calls[name] += calls;
  }
  return absl::OkStatus();
}

absl::Status AddServerFacts(const Endpoint& at, const SourceNode& node, Link& link,
                            SourceFacts& facts) {
  const auto memory = link.Call({"INFO", "memory"});
  if (!memory.ok()) return memory.status();
  const uint64_t limit = FigureAfter("\nmaxmemory:", (*memory)->text);
  const uint64_t used = FigureAfter("\nused_memory:", (*memory)->text);
  facts.used_bytes += used;
  if (limit > 0 && !Contains((*memory)->text, "maxmemory_policy:noeviction")) {
    facts.spare_bytes = std::min(facts.spare_bytes, limit - std::min(limit, used));
  }
  if (node.id.empty()) return absl::OkStatus();
  const absl::StatusOr<OwnLine> line = AskForOwnLine(at, link);
  if (line.ok()) facts.epochs.push_back(line->epoch);
  return line.status();
}

// Such a replica answers from what it has, which may be old or nothing.
absl::Status CheckReplication(const Endpoint& at, Link& link) {
  const absl::StatusOr<std::string> role = AskHello(link, "role");
  const auto info = role.ok() ? link.Call({"INFO", "replication"}) : role.status();
  if (!info.ok()) return info.status();
  const bool is_replica = *role == "replica" || Contains((*info)->text, "role:slave");
  if (!is_replica || Contains((*info)->text, "master_link_status:up")) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} is a replica, and its INFO does not show it in touch with its primary: import from that",
      at.ToString()));
}

// A replica's primary may be a replica too.
absl::StatusOr<Link> OpenTopPrimary(Replication replica, const client::Login& login) {
  constexpr int kChainMax = 16;
  for (int i = 0; i < kChainMax; ++i) {
    absl::StatusOr<Link> link = Link::Open(*replica.primary, login);
    const absl::StatusOr<Replication> next = link.ok() ? AskForReplication(*link) : link.status();
    if (!next.ok()) return next.status();
    if (next->history != replica.history) {
      return absl::FailedPreconditionError(fmt::format(
          "the INFO of {} does not show the replica's history", replica.primary->ToString()));
    }
    if (!next->primary) return link;
    replica = *next;
  }
  return absl::FailedPreconditionError("replicas follow each other in a circle");
}

// Only the primary tells a deletion from an expiry. Returns an offset past all that it has counted.
absl::StatusOr<uint64_t> AddPrimarysChanges(const Replication& replica, const client::Login& login,
                                            SourceFacts& facts) {
  absl::StatusOr<Link> link = OpenTopPrimary(replica, login);
  const absl::Status added = link.ok() ? AddChanges(*link, Role::kPrimary, facts) : link.status();
  const absl::StatusOr<Replication> primary = added.ok() ? AskForReplication(*link) : added;
  if (!primary.ok()) return primary.status();
  return primary->offset;
}

// Nothing at a replica shows how much is still on its way there.
absl::Status AwaitAndAddChanges(const Endpoint& at, Link& link, const client::Login& login,
                                SourceFacts& facts) {
  const absl::StatusOr<Replication> first = AskForReplication(link);
  if (!first.ok()) return first.status();
  if (!first->primary) return AddChanges(link, Role::kPrimary, facts);
  const absl::StatusOr<uint64_t> goal = AddPrimarysChanges(*first, login, facts);
  if (!goal.ok()) {
    return absl::FailedPreconditionError(
        fmt::format("{} is a replica, and its primary does not confirm that it has every write "
                    "({}): import from that",
                    at.ToString(), std::string(goal.status().message())));
  }
  uint64_t reached = first->offset;
  for (Instant grew_at = SystemClock().Now();
       SystemClock().Now() < grew_at + kPrimarysSilenceMax;) {
    const absl::StatusOr<Replication> now = AskForReplication(link);
    if (!now.ok()) return now.status();
    if (now->history != first->history) break;
    if (now->offset >= *goal) return AddChanges(link, now->role, facts);
    if (now->offset > std::exchange(reached, now->offset)) grew_at = SystemClock().Now();
    std::this_thread::sleep_for(kReplicaPollGap);
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} is a replica, and hears nothing from its primary: import from that", at.ToString()));
}

}  // namespace

absl::StatusOr<Replication> AskForReplication(Link& link) {
  const auto info = link.Call({"INFO", "replication"});
  if (!info.ok()) return info.status();
  const std::string_view text = (*info)->text;
  const std::string history = LineAfter("master_replid:", text);
  if (!Contains(text, "role:slave")) {
    return Replication{std::nullopt, history, FigureAfter("master_repl_offset:", text)};
  }
  const Endpoint primary{LineAfter("master_host:", text),
                         static_cast<uint16_t>(FigureAfter("master_port:", text))};
  return Replication{
      primary, history, FigureAfter("slave_repl_offset:", text),
      Contains(text, "slave_read_only:1") ? Role::kReadOnlyReplica : Role::kWritableReplica};
}

absl::StatusOr<SourceLayout> AskForLayout(const Endpoint& seed, const client::Login& login) {
  auto link = Link::Open(seed, login);
  absl::StatusOr<SourceLayout> layout = link.ok() ? AskForPrimaries(seed, *link) : link.status();
  if (!layout.ok()) return layout;
  if (layout->empty()) {
    const absl::StatusOr<bool> has_others = IsInACluster(*link);
    if (!has_others.ok()) return has_others.status();
    if (!*has_others) return SourceLayout{{seed, {}}};
    return absl::FailedPreconditionError(
        fmt::format("{} is one node of a cluster, and names no others: it must allow CLUSTER SLOTS",
                    seed.ToString()));
  }

  std::bitset<kSlotCount> served;
  for (const auto& [at, node] : *layout) served |= node.slots;
  if (!served.all()) {
    return absl::FailedPreconditionError(
        fmt::format("{} knows of no owner for {} slots, so their keys would be missing",
                    seed.ToString(), kSlotCount - served.count()));
  }
  // Behind a tunnel or in a container, a node announces another address than it is reached at.
  const absl::StatusOr<OwnLine> line = AskForOwnLine(seed, *link);
  if (!line.ok()) return line.status();
  const auto own = std::ranges::find(*layout, line->node.id, [](auto& at) { return at.second.id; });
  if (own != layout->end() && !layout->contains(seed)) {
    const SourceNode node = layout->extract(own).mapped();
    layout->emplace(seed, node);
  }
  return layout;
}

absl::StatusOr<Link> OpenSourceNode(const Endpoint& at, const SourceNode& node,
                                    const client::Login& login) {
  absl::StatusOr<Link> link = Link::Open(at, login);
  if (!link.ok() || node.id.empty()) return link;
  const absl::StatusOr<OwnLine> line = AskForOwnLine(at, *link);
  if (!line.ok()) return line.status();
  if (line->node.id != node.id) {
    return absl::FailedPreconditionError(
        fmt::format("the source announces {} for its node {}, but another server answers there: "
                    "run the import where the source's own addresses lead to it",
                    at.ToString(), node.id));
  }
  // A key that has gone ahead of its slot is on a node whose scan does not list it, or that owns no
  // slots and is not scanned. Only the two nodes of a migration show it, each on its own line.
  if (line->is_migrating) {
    return absl::AbortedError(fmt::format(
        "a slot is migrating at {}, so keys would be missing: finish the resharding, or "
        "run `redis-cli --cluster fix`, and import again",
        at.ToString()));
  }
  if (line->node == node) return link;
  return absl::AbortedError(fmt::format(
      "{} has other slots than the source's first node said, so keys may be missing. They changed "
      "owner meanwhile, or that node is out of touch: import again, from a primary",
      at.ToString()));
}

absl::StatusOr<bool> CanAffordAFork(Link& link) {
  const auto info = link.Call({"INFO"});
  if (!info.ok()) return info.status();
  const std::string_view text = (*info)->text;
  return FigureAfter("\ntotal_forks:", text) > 0 ||
         2 * FigureAfter("\nused_memory_rss:", text) < FigureAfter("\ntotal_system_memory:", text);
}

absl::StatusOr<SourceFacts> InspectSource(const SourceLayout& layout, const client::Login& login) {
  SourceFacts facts;
  for (const auto& [at, node] : layout) {
    absl::StatusOr<Link> link = OpenSourceNode(at, node, login);
    absl::Status status = link.ok() ? CheckReplication(at, *link) : link.status();
    if (status.ok()) status = AwaitAndAddChanges(at, *link, login, facts);
    // This may leave the link in another database.
    if (status.ok()) status = AddKeyspaceFacts(at, *link, facts);
    if (status.ok()) status = AddServerFacts(at, node, *link, facts);
    if (!status.ok()) return status;
  }
  return facts;
}

}  // namespace gimbal::transfer
