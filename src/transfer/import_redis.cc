#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "command/arguments.h"
#include "io/system_clock.h"
#include "transfer/redis/source_layout.h"
#include "transfer/redis/source_reader.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// Keys expire by the target's clocks, which may differ from this machine's and from the source's.
struct TargetReading {
  WallMs time = 0;
  // The target's clock said at least that by then.
  Instant at;
  // What it answers to GIMBAL CLUSTER.
  int64_t tag = 0;
};

absl::StatusOr<TargetReading> ReadTarget(const Endpoint& server, const client::Login& login) {
  auto link = Link::Open(server, login);
  // TIME would give a lone server's own clock, which nothing has checked.
  auto reply = link.ok() ? link->Call({"GIMBAL", "CLOCK"}) : link.status();
  if (!reply.ok()) return reply.status();
  if ((*reply)->elements.size() > 1 && (*reply)->elements[1].integer == 0) {
    return absl::UnavailableError(server.ToString() + " does not know its cluster's time");
  }
  TargetReading reading;
  const absl::Status read = AskPromptly(0, [&]() -> absl::StatusOr<bool> {
    if (reply = link->Call({"TIME"}); !reply.ok()) return reply.status();
    const std::vector<RespValue>& time = (*reply)->elements;
    const auto seconds = time.size() == 2 ? ParseInteger<int64_t>(time[0].text) : std::nullopt;
    const auto micros = time.size() == 2 ? ParseInteger<int64_t>(time[1].text) : std::nullopt;
    if (!seconds || !micros) return absl::UnavailableError(server.ToString() + " tells no time");
    reading = {*seconds * 1000 + *micros / 1000, SystemClock().Now()};
    return true;
  });
  if (!read.ok()) return read;
  if (reply = link->Call({"GIMBAL", "CLUSTER"}); !reply.ok()) return reply.status();
  reading.tag = (*reply)->integer;
  return reading;
}

absl::StatusOr<TargetReading> ReadAnyTarget(const CourierOptions& cluster) {
  absl::StatusOr<TargetReading> reading;
  for (const Endpoint& server : cluster.seeds) {
    if (reading = ReadTarget(server, cluster.login); reading.ok()) break;
  }
  return reading;
}

// Redis Cluster and Gimbal both begin at port 7000, so the two are easily confused.
absl::Status CheckIsNotTheTarget(const Endpoint& at, Link& link,
                                 const absl::StatusOr<TargetReading>& target) {
  const auto reply = link.Call({"GIMBAL", "CLUSTER"});
  if (!reply.ok()) return reply.status();
  if ((*reply)->text.ends_with("this is a proxy")) {
    return absl::FailedPreconditionError(
        fmt::format("{} is a Gimbal proxy, perhaps of the cluster that is to be filled. To copy "
                    "another cluster, name one of its servers",
                    at.ToString()));
  }
  if ((*reply)->type != RespValue::Type::kInteger) return absl::OkStatus();
  if (!target.ok()) return target.status();
  if (target->tag == 0)
    return absl::UnavailableError("the target does not say which cluster it is");
  if ((*reply)->integer != target->tag) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} belongs to the cluster that is to be filled", at.ToString()));
}

absl::Status CopyAll(const SourceLayout& layout, const SourceFacts& facts,
                     const client::Login& login, const Options& options, RecordSink& sink) {
  absl::StatusOr<TargetReading> target = ReadAnyTarget(options.cluster);
  const auto target_time = [&](Instant at) -> absl::StatusOr<WallMs> {
    if (!target.ok()) target = ReadAnyTarget(options.cluster);
    if (!target.ok()) return target.status();
    return target->time + std::chrono::floor<std::chrono::milliseconds>(at - target->at).count();
  };
  std::list<SourceReader> readers;
  double total = 1;
  for (const auto& [at, node] : layout) {
    absl::StatusOr<Link> link = OpenSourceNode(at, node, login);
    absl::Status opened = link.ok() ? CheckIsNotTheTarget(at, *link, target) : link.status();
    if (!opened.ok()) return opened;
    readers.emplace_back(*std::move(link), sink, target_time, facts);
    total += static_cast<double>(readers.back().CountKeys().value_or(0));
  }

  // By turns, so that the load is spread at both ends.
  while (!readers.empty()) {
    for (SourceReader& reader : readers) {
      if (absl::Status copied = reader.CopySome(); !copied.ok()) return copied;
    }
    readers.remove_if([](const SourceReader& reader) { return reader.finished(); });
    options.on_progress(std::min(1.0, static_cast<double>(sink.tally().records) / total),
                        sink.tally());
  }
  return sink.Flush();
}

std::vector<std::string_view> UnclearCallsBetween(const SourceFacts& first,
                                                  const SourceFacts& last) {
  std::vector<std::string_view> names;
  for (const auto& [name, calls] : last.unclear_calls) {
    const auto before = first.unclear_calls.find(name);
    if (before == first.unclear_calls.end() || before->second != calls) names.push_back(name);
  }
  return names;
}

}  // namespace

absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login) {
  const absl::StatusOr<SourceLayout> before = AskForLayout(source, login);
  absl::StatusOr<SourceFacts> facts = before.ok() ? InspectSource(*before, login) : before.status();
  if (!facts.ok()) return facts.status();
  RecordSink sink(options);
  if (absl::Status copied = CopyAll(*before, *facts, login, options, sink); !copied.ok()) {
    return copied;
  }

  // First, because a migration that ends between the two checks then shows in the second.
  const SourceFacts at_first = *facts;
  facts = InspectSource(*before, login);
  if (!facts.ok()) return facts.status();
  sink.tally().in_other_databases = facts->keys_of_other_databases;

  // A scan of every node misses a slot that goes to a node which it has passed, or does not know.
  const absl::StatusOr<SourceLayout> after = AskForLayout(source, login);
  if (!after.ok()) return after.status();
  if (*after != *before || facts->epochs != at_first.epochs) {
    return absl::AbortedError(
        "slots of the source changed owner meanwhile, so keys may be missing: import again");
  }
  if (facts->evicted_keys > at_first.evicted_keys) {
    return absl::AbortedError(
        fmt::format("the source evicted {} keys meanwhile, which may be missing: give it more "
                    "memory, and import again",
                    facts->evicted_keys - at_first.evicted_keys));
  }
  if (at_first.hides_changes || facts->hides_changes) {
    sink.tally().doubt =
        "the source must allow INFO, which shows whether it evicted keys or was written to "
        "meanwhile, so keys may be missing";
  } else if (facts->writes != at_first.writes && options.keep == Keep::kNone) {
    sink.tally().doubt =
        "the source was written to meanwhile, and those writes may be missing: stop its writers "
        "and import again, or have them write to both and give --keep-existing";
  } else if (facts->deletions_or_expiries != at_first.deletions_or_expiries &&
             options.keep == Keep::kNone) {
    sink.tally().doubt =
        "keys were deleted or expired meanwhile, which a writable replica cannot tell apart, so "
        "deleted ones may have been copied: set replica-read-only there, and import again";
  } else if (const auto names = UnclearCallsBetween(at_first, *facts);
             !names.empty() && options.keep == Keep::kNone) {
    sink.tally().doubt = fmt::format(
        "the source ran {} meanwhile, and does not tell whether that wrote, so writes may be "
        "missing: stop those clients, or have a Redis allow COMMAND, and import again",
        fmt::join(names, ", "));
  }
  return sink.tally();
}

}  // namespace gimbal::transfer
