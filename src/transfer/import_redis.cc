#include <fmt/format.h>

#include <algorithm>
#include <list>

#include "transfer/cluster/record_sink.h"
#include "transfer/redis/source_layout.h"
#include "transfer/redis/source_reader.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

absl::Status CopyAll(const SourceLayout& layout, const SourceFacts& facts,
                     const client::Login& login, const Options& options, RecordSink& sink) {
  struct Scan {
    Scan(Link link, TargetClock& clock, bool has_expiring_fields)
        : reader(std::move(link), clock, has_expiring_fields) {}

    SourceReader reader;
    std::string cursor = "0";
  };
  TargetClock target(options.cluster);
  std::list<Scan> scans;
  double total = 1;
  for (const auto& [at, node] : layout) {
    absl::StatusOr<Link> link = OpenSourceNode(at, node, login);
    absl::Status opened = link.ok() ? target.CheckIsNotAt(at, *link) : link.status();
    if (!opened.ok()) return opened;
    scans.emplace_back(*std::move(link), target, facts.has_expiring_fields);
    total += static_cast<double>(scans.back().reader.CountKeys().value_or(0));
  }
  const auto on_absent = [&](std::string_view key, std::string_view obstacle) {
    if (!obstacle.empty()) sink.tally().LeaveOut(key, obstacle);
    return absl::OkStatus();
  };

  // By turns, so that the load is spread at both ends.
  while (!scans.empty()) {
    for (auto& [reader, cursor] : scans) {
      std::vector<std::string> keys;
      absl::Status status = reader.Scan(cursor, keys);
      if (status.ok()) status = reader.Copy(std::move(keys), sink, on_absent);
      if (!status.ok()) return status;
    }
    scans.remove_if([](const Scan& scan) { return scan.cursor == "0"; });
    options.on_progress(std::min(1.0, static_cast<double>(sink.tally().records) / total),
                        sink.tally());
  }
  return sink.Flush();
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
  facts = InspectSource(*before, login);
  if (!facts.ok()) return facts.status();
  sink.tally().in_other_databases = facts->keys_of_other_databases;

  // A scan of every node misses a slot that goes to a node which it has passed, or does not know.
  const absl::StatusOr<SourceLayout> after = AskForLayout(source, login);
  if (!after.ok()) return after.status();
  if (*after != *before) {
    return absl::AbortedError(
        "slots of the source changed owner meanwhile, so keys may be missing: import again");
  }
  return sink.tally();
}

}  // namespace gimbal::transfer
