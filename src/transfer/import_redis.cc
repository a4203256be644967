#include <fmt/format.h>

#include <algorithm>
#include <bitset>
#include <charconv>
#include <map>

#include "client/resp_writer.h"
#include "command/data/hash_value.h"
#include "io/system_clock.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// The source is serving too, and runs each batch in one go.
constexpr std::string_view kKeysPerScan = "200";

using enum RespValue::Type;

// Reads one Redis server.
class Source {
 public:
  Source(Link link, RecordSink& sink) : link_(std::move(link)), sink_(sink) {}

  absl::StatusOr<int64_t> CountKeys();
  bool finished() const { return finished_; }
  absl::Status CopySome();

 private:
  // Any error but WRONGTYPE is a failure.
  absl::StatusOr<const RespValue*> Receive();
  absl::Status Copy(const std::string& key, WallMs asked_at);

  Link link_;
  RecordSink& sink_;
  std::string cursor_ = "0";
  bool finished_ = false;
};

absl::StatusOr<int64_t> Source::CountKeys() {
  const auto reply = link_.Call({"DBSIZE"});
  if (!reply.ok()) return reply.status();
  return (*reply)->integer;
}

absl::StatusOr<const RespValue*> Source::Receive() {
  auto reply = link_.Receive();
  if (!reply.ok() || (*reply)->type != kError || (*reply)->text.starts_with("WRONGTYPE")) {
    return reply;
  }
  return absl::AbortedError(fmt::format("the source says: {}", (*reply)->text));
}

absl::Status Source::CopySome() {
  const auto scan = link_.Call({"SCAN", cursor_, "COUNT", kKeysPerScan});
  if (!scan.ok()) return scan.status();
  if ((*scan)->elements.size() != 2) {
    return absl::AbortedError(fmt::format("the source cannot be scanned: {}", (*scan)->text));
  }
  cursor_ = (*scan)->elements[0].text;
  finished_ = cursor_ == "0";
  std::vector<std::string> keys;
  std::string commands;
  for (const RespValue& key : (*scan)->elements[1].elements) {
    keys.emplace_back(key.text);
    // Asking both ways saves a round trip for the type.
    for (const char* name : {"GET", "HGETALL", "PTTL"}) AppendCommand({name, key.text}, commands);
  }
  // The source answers at once, but storing one key can delay the reading of the next for seconds.
  const WallMs asked_at = SystemClock().WallNow();
  absl::Status status = link_.Send(commands);
  for (size_t i = 0; i < keys.size() && status.ok(); ++i) status = Copy(keys[i], asked_at);
  return status;
}

absl::Status Source::Copy(const std::string& key, WallMs asked_at) {
  std::optional<ValueType> type;
  std::string value;
  auto reply = Receive();
  if (reply.ok() && (*reply)->type == kString) {
    type = ValueType::kString;
    value = (*reply)->text;
  }
  if (reply.ok()) reply = Receive();
  if (reply.ok() && (*reply)->type == kArray && !(*reply)->elements.empty() && !type) {
    type = ValueType::kHash;
    const std::vector<RespValue>& fields = (*reply)->elements;
    for (size_t i = 0; i + 1 < fields.size(); i += 2) {
      HashValue::AppendField({fields[i].text, fields[i + 1].text}, value);
    }
  }
  const bool is_other_type = reply.ok() && !type && (*reply)->type == kError;
  if (reply.ok()) reply = Receive();
  if (!reply.ok()) return reply.status();

  constexpr int64_t kGone = -2;
  const int64_t lives_for = std::min((*reply)->integer, INT64_MAX / 2);
  if (lives_for == kGone || (!type && !is_other_type)) return absl::OkStatus();
  if (is_other_type || key.size() > kKeyBytesMax || value.size() > kValueBytesMax) {
    if (sink_.tally().unsupported++ == 0) sink_.tally().unsupported_example = key.substr(0, 100);
    return absl::OkStatus();
  }
  return sink_.Add({.key = {key},
                    .value = value,
                    .type = *type,
                    .expires_at = lives_for < 0 ? 0 : asked_at + lives_for});
}

// For a Redis before 6.0. Either of these commands may have been renamed or forbidden.
absl::StatusOr<bool> IsInAClusterWithoutHello(Link& link) {
  const auto cluster = link.Call({"CLUSTER", "SLOTS"});
  if (!cluster.ok()) return cluster.status();
  if ((*cluster)->type != kError) return true;
  const bool is_forbidden = (*cluster)->text.starts_with("NOPERM");
  const auto info = link.Call({"INFO", "cluster"});
  if (!info.ok()) return info.status();
  if (is_forbidden && (*info)->type == kError) {
    return absl::FailedPreconditionError(
        "the source must allow HELLO, INFO or CLUSTER SLOTS, which show whether it is a cluster");
  }
  return (*info)->text.find("cluster_enabled:1") != std::string_view::npos;
}

// Unlike CLUSTER and INFO, HELLO is allowed to every user.
absl::StatusOr<bool> IsInACluster(Link& link) {
  const auto hello = link.Call({"HELLO", "2"});
  if (!hello.ok()) return hello.status();
  if ((*hello)->type == kError) return IsInAClusterWithoutHello(link);
  const std::vector<RespValue>& words = (*hello)->elements;
  return std::ranges::adjacent_find(words, [](const RespValue& name, const RespValue& value) {
           return name.text == "mode" && value.text == "cluster";
         }) != words.end();
}

// The slots of each server that has keys.
using Layout = std::map<Endpoint, std::bitset<kSlotCount>>;

absl::StatusOr<Layout> AskForLayout(const Endpoint& seed, const client::Login& login) {
  auto link = Link::Open(seed, login);
  const auto holders = link.ok() ? link->AskForHolders() : link.status();
  if (!holders.ok()) return holders.status();
  Layout layout;
  for (const auto& [slots, nodes] : *holders) {
    for (const Slot slot : slots.Each()) layout[nodes.front()].set(slot);
  }
  if (!layout.empty()) return layout;

  const absl::StatusOr<bool> has_others = IsInACluster(*link);
  if (!has_others.ok()) return has_others.status();
  if (*has_others) {
    return absl::FailedPreconditionError(fmt::format(
        "{} is one node of a cluster, and names no others: is this user allowed CLUSTER SLOTS?",
        seed.ToString()));
  }
  layout[seed].set();
  return layout;
}

// A key that has gone ahead of its slot is on a node whose scan does not list it, or that owns no
// slots and is not scanned. Only the two nodes of a migration show it, each on its own line.
absl::Status CheckForOpenMigration(const Endpoint& node, Link& link) {
  const absl::StatusOr<bool> has_others = IsInACluster(link);
  if (!has_others.ok() || !*has_others) return has_others.status();
  const auto nodes = link.Call({"CLUSTER", "NODES"});
  if (!nodes.ok()) return nodes.status();
  const std::string_view text = (*nodes)->text;
  if ((*nodes)->type == kError) {
    return absl::FailedPreconditionError(fmt::format(
        "{} must allow CLUSTER NODES, which shows slots that migrate: {}", node.ToString(), text));
  }
  if (text.find("->-") == text.npos && text.find("-<-") == text.npos) return absl::OkStatus();
  return absl::AbortedError(
      fmt::format("a slot is migrating at {}, so keys would be missing: finish the resharding, or "
                  "run `redis-cli --cluster fix`, and import again",
                  node.ToString()));
}

// For a user who is not allowed INFO.
absl::StatusOr<uint64_t> CountBySelecting(const Endpoint& node, Link& link) {
  // Redis has 16 unless it is told otherwise.
  constexpr int kDatabasesMax = 65536;
  uint64_t keys = 0;
  for (int database = 1; database < kDatabasesMax; ++database) {
    auto reply = link.Call({"SELECT", std::to_string(database)});
    if (reply.ok() && (*reply)->text.starts_with("ERR")) break;
    if (reply.ok() && (*reply)->type != kError) reply = link.Call({"DBSIZE"});
    if (!reply.ok()) return reply.status();
    if ((*reply)->type == kError) {
      return absl::FailedPreconditionError(
          fmt::format("{} must allow INFO, or SELECT and DBSIZE, which show other databases: {}",
                      node.ToString(), (*reply)->text));
    }
    keys += (*reply)->integer;
  }
  return keys;
}

absl::StatusOr<uint64_t> CountKeysOfOtherDatabases(const Endpoint& node, Link& link) {
  const auto info = link.Call({"INFO", "keyspace"});
  if (!info.ok()) return info.status();
  if ((*info)->type == kError) return CountBySelecting(node, link);
  // A line is like "db1:keys=500,expires=0".
  constexpr std::string_view kKeys = ":keys=";
  const std::string_view text = (*info)->text;
  uint64_t keys = 0;
  for (size_t at = text.find(kKeys); at != text.npos; at = text.find(kKeys, at + 1)) {
    uint64_t count = 0;
    std::from_chars(text.data() + at + kKeys.size(), text.data() + text.size(), count);
    if (!text.substr(0, at).ends_with("db0")) keys += count;
  }
  return keys;
}

// Fails if a scan of these nodes may miss keys of database 0, and counts those of the others.
absl::StatusOr<uint64_t> CheckForHiddenKeys(const Layout& layout, const client::Login& login) {
  uint64_t keys = 0;
  for (const auto& [node, slots] : layout) {
    auto link = Link::Open(node, login);
    const absl::Status stable = link.ok() ? CheckForOpenMigration(node, *link) : link.status();
    const auto count = stable.ok() ? CountKeysOfOtherDatabases(node, *link) : stable;
    if (!count.ok()) return count;
    keys += *count;
  }
  return keys;
}

absl::Status CopyAll(const Layout& layout, const client::Login& login, const Options& options,
                     RecordSink& sink) {
  std::vector<Source> sources;
  double total = 1;
  for (const auto& [endpoint, slots] : layout) {
    auto link = Link::Open(endpoint, login);
    if (!link.ok()) return link.status();
    sources.emplace_back(*std::move(link), sink);
    total += static_cast<double>(sources.back().CountKeys().value_or(0));
  }

  // By turns, so that the load is spread at both ends.
  while (!std::ranges::all_of(sources, &Source::finished)) {
    for (Source& each : sources) {
      if (each.finished()) continue;
      if (absl::Status copied = each.CopySome(); !copied.ok()) return copied;
    }
    options.on_progress(std::min(1.0, static_cast<double>(sink.tally().records) / total),
                        sink.tally());
  }
  return sink.Flush();
}

}  // namespace

absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login) {
  const absl::StatusOr<Layout> before = AskForLayout(source, login);
  if (!before.ok()) return before.status();
  absl::StatusOr<uint64_t> hidden = CheckForHiddenKeys(*before, login);
  if (!hidden.ok()) return hidden.status();
  RecordSink sink(options);
  if (absl::Status copied = CopyAll(*before, login, options, sink); !copied.ok()) return copied;

  // First, because a migration that ends between the two checks then shows in the second.
  hidden = CheckForHiddenKeys(*before, login);
  if (!hidden.ok()) return hidden.status();
  sink.tally().in_other_databases = *hidden;

  // A scan of every node misses a slot that goes to a node which it has passed, or does not know.
  const absl::StatusOr<Layout> after = AskForLayout(source, login);
  if (!after.ok()) return after.status();
  if (*after != *before) {
    return absl::AbortedError(
        "slots of the source changed owner meanwhile, so keys may be missing: import again");
  }
  return sink.tally();
}

}  // namespace gimbal::transfer
