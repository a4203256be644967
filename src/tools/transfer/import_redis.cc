#include <algorithm>
#include <string>
#include <vector>

#include "tools/transfer/cluster/record_sink.h"
#include "tools/transfer/redis/layout.h"
#include "tools/transfer/redis/reader.h"
#include "tools/transfer/transfer.h"

namespace gimbal::transfer {
namespace {

struct Source {
  Reader reader;
  ScanCursor cursor;
};

absl::Status CopySome(Source& source, RecordSink& sink) {
  const auto keys = source.reader.Scan(source.cursor);
  const auto values = keys.ok() ? source.reader.Read(*keys) : keys.status();
  if (!values.ok()) return values.status();
  for (const Value& value : *values) {
    if (value.changed_type || !ObstacleOf(value).empty()) {
      Tally& tally = sink.tally();
      if (tally.unsupported++ == 0) tally.unsupported_example = value.key.substr(0, 100);
    } else if (!value.IsAbsent()) {
      if (absl::Status stored = Store(value, sink); !stored.ok()) return stored;
    }
  }
  return absl::OkStatus();
}

absl::Status CopyAll(const Layout& layout, const client::Login& login, const Options& options,
                     RecordSink& sink) {
  std::vector<Source> sources;
  double total = 1;
  for (const auto& [endpoint, slots] : layout) {
    absl::StatusOr<Reader> reader = Reader::Open(endpoint, login);
    const auto size = reader.ok() ? reader->link().Call({"DBSIZE"}) : reader.status();
    if (!size.ok()) return size.status();
    total += static_cast<double>((*size)->integer);
    sources.push_back({*std::move(reader)});
  }

  // By turns, so that the load is spread at both ends.
  while (!sources.empty()) {
    for (Source& each : sources) {
      if (absl::Status copied = CopySome(each, sink); !copied.ok()) return copied;
    }
    std::erase_if(sources, [](const Source& each) { return each.cursor.finished; });
    options.on_progress(std::min(1.0, static_cast<double>(sink.tally().records) / total),
                        sink.tally());
  }
  return sink.Flush();
}

}  // namespace

absl::StatusOr<Tally> ImportRedis(const Options& options, const Endpoint& source,
                                  const client::Login& login) {
  std::vector<Endpoint> nodes{source};
  const absl::StatusOr<Layout> before = AskAnyForLayout(nodes, login);
  if (!before.ok()) return before.status();
  RecordSink sink(options);
  if (absl::Status copied = CopyAll(*before, login, options, sink); !copied.ok()) return copied;

  // A scan of every node misses a slot that goes to a node which it has passed, or does not know.
  nodes = {source};
  const absl::StatusOr<Layout> after = AskAnyForLayout(nodes, login);
  if (!after.ok()) return after.status();
  if (*after != *before) {
    return absl::AbortedError(
        "slots of the source changed owner meanwhile, so keys may be missing: import again");
  }
  return sink.tally();
}

}  // namespace gimbal::transfer
