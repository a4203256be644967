#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <list>

#include "transfer/cluster/record_sink.h"
#include "transfer/file/store_records.h"
#include "transfer/redis/rdb_file.h"
#include "transfer/redis/replication.h"
#include "transfer/redis/source_reader.h"
#include "transfer/threads.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {
namespace {

// A server sends a snapshot ten times as fast as it can be scanned, but by default it first waits
// 5 s for other replicas.
constexpr int64_t kKeysOfASnapshotMin = 500'000;

// Copies each server of a source once: from a snapshot if it is large and allows that, and
// otherwise by a scan.
class SourceCopy {
 public:
  SourceCopy(const Options& options, const client::Login& login)
      : options_(options), login_(login), clock_(options.cluster) {}

  absl::StatusOr<Tally> Run(const SourceLayout& layout, const SourceFacts& facts);

 private:
  struct Server {
    Endpoint at;
    SourceNode node;
    // Set if it is worth asking for a snapshot.
    std::optional<LiveSource> origin;
    bool is_copied = false;
  };

  absl::Status Survey(Server& server);
  absl::Status LoadSnapshot(Server& server, const std::stop_token& stop);
  absl::Status LoadSnapshots();
  absl::Status ScanTheRest(const SourceFacts& facts);
  void Show(const Tally& more) const;

  const Options& options_;
  const client::Login& login_;
  TargetClock clock_;
  std::vector<Server> servers_;
  double keys_ = 1;
  // One snapshot is loaded at a time, so that the cluster feels the pace of one tool.
  std::mutex loading_;
  Tally tally_;
};

absl::StatusOr<Tally> SourceCopy::Run(const SourceLayout& layout, const SourceFacts& facts) {
  absl::Status status;
  for (const auto& [at, node] : layout) {
    if (status.ok()) status = Survey(servers_.emplace_back(Server{at, node}));
  }
  if (status.ok()) status = LoadSnapshots();
  if (status.ok()) status = ScanTheRest(facts);
  if (!status.ok()) return status;
  return tally_;
}

absl::Status SourceCopy::Survey(Server& server) {
  absl::StatusOr<Link> link = OpenSourceNode(server.at, server.node, login_);
  const absl::Status opened = link.ok() ? clock_.CheckIsNotAt(server.at, *link) : link.status();
  const auto size = opened.ok() ? link->Call({"DBSIZE"}) : opened;
  if (!size.ok()) return size.status();
  keys_ += static_cast<double>((*size)->integer);
  if ((*size)->integer < kKeysOfASnapshotMin || !CanAffordAFork(*link).value_or(false))
    return absl::OkStatus();
  if (const absl::StatusOr<WallMs> ahead = clock_.AheadOf(*link); ahead.ok())
    server.origin = LiveSource{server.node.HeldSlots(), *ahead};
  return absl::OkStatus();
}

void SourceCopy::Show(const Tally& more) const {
  const Tally sum{.records = tally_.records + more.records, .bytes = tally_.bytes + more.bytes};
  options_.on_progress(std::min(1.0, static_cast<double>(sum.records) / keys_), sum);
}

// Whatever keeps a snapshot from being had or read leaves the server to a scan.
absl::Status SourceCopy::LoadSnapshot(Server& server, const std::stop_token& stop) {
  Input snapshot;
  absl::StatusOr<Link> link = OpenSourceNode(server.at, server.node, login_);
  const absl::Status received = link.ok() ? ReceiveSnapshot(*link, snapshot, stop) : link.status();
  const OpenedReader reader = received.ok() ? OpenRdb(snapshot.bytes(), server.origin) : received;
  if (!reader.ok()) return absl::OkStatus();

  const std::scoped_lock lock(loading_);
  Options own = options_;
  own.cluster.stop = stop;
  own.on_progress = [this](double /*done*/, const Tally& stored) { Show(stored); };
  Progress progress(own);
  Windows windows(**reader, snapshot.bytes().size(), own.cluster.threads, progress);
  if (!windows.Check().ok()) return absl::OkStatus();
  const absl::StatusOr<Tally> stored = StoreRecords(own, windows, progress);
  if (stored.ok()) tally_.Add(*stored);
  server.is_copied = stored.ok();
  return stored.status();
}

absl::Status SourceCopy::LoadSnapshots() {
  std::atomic<size_t> next = 0;
  std::stop_source failed;
  absl::Status first_failure;
  RunOnThreads(std::min(servers_.size(), kSnapshotsAtOnceMax), [&](size_t /*thread*/) {
    for (size_t i = next++; i < servers_.size() && !failed.stop_requested(); i = next++) {
      if (!servers_[i].origin) continue;
      const absl::Status loaded = LoadSnapshot(servers_[i], failed.get_token());
      if (!loaded.ok() && failed.request_stop()) first_failure = loaded;
    }
  });
  return first_failure;
}

absl::Status SourceCopy::ScanTheRest(const SourceFacts& facts) {
  RecordSink sink(options_);
  std::list<SourceReader> readers;
  for (const Server& server : servers_) {
    if (server.is_copied) continue;
    absl::StatusOr<Link> link = OpenSourceNode(server.at, server.node, login_);
    if (!link.ok()) return link.status();
    readers.emplace_back(*std::move(link), std::bind_front(&RecordSink::Add, &sink), &clock_,
                         facts);
  }
  // By turns, so that the load is spread at both ends.
  while (!readers.empty()) {
    for (SourceReader& reader : readers) {
      if (absl::Status copied = reader.CopySome(); !copied.ok()) return copied;
      tally_.Add(std::exchange(reader.tally(), {}));
    }
    readers.remove_if([](const SourceReader& reader) { return reader.finished(); });
    Show(sink.tally());
  }
  tally_.Add(sink.tally());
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
  absl::StatusOr<Tally> tally = SourceCopy(options, login).Run(*before, *facts);
  if (!tally.ok()) return tally;

  // First, because a migration that ends between the two checks then shows in the second.
  const SourceFacts at_first = *facts;
  facts = InspectSource(*before, login);
  if (!facts.ok()) return facts.status();
  tally->in_other_databases = facts->keys_of_other_databases;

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
    tally->doubt =
        "the source must allow INFO, which shows whether it evicted keys or was written to "
        "meanwhile, so keys may be missing";
  } else if (facts->writes != at_first.writes && options.keep == Keep::kNone) {
    tally->doubt =
        "the source was written to meanwhile, and those writes may be missing: stop its writers "
        "and import again, or have them write to both and give --keep-existing";
  } else if (facts->deletions_or_expiries != at_first.deletions_or_expiries &&
             options.keep == Keep::kNone) {
    tally->doubt =
        "keys were deleted or expired meanwhile, which a writable replica cannot tell apart, so "
        "deleted ones may have been copied: set replica-read-only there, and import again";
  } else if (const auto names = UnclearCallsBetween(at_first, *facts);
             !names.empty() && options.keep == Keep::kNone) {
    tally->doubt = fmt::format(
        "the source ran {} meanwhile, and does not tell whether that wrote, so writes may be "
        "missing: stop those clients, or have a Redis allow COMMAND, and import again",
        fmt::join(names, ", "));
  }
  return tally;
}

}  // namespace gimbal::transfer
