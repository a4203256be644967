#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "command/collection/parts.h"
#include "transfer/cluster/link.h"
#include "transfer/cluster/record_sink.h"
#include "transfer/redis/source_layout.h"

namespace gimbal::transfer {

// Copies database 0 of one Redis server. No command of it reads more than a page of a collection,
// so the source is never held up for long. Unsent replies count against its memory and can make it
// evict keys, so about 1 MiB is asked for at a time.
class SourceReader {
 public:
  // What the target's wall clock said at that moment.
  using TargetTime = std::function<absl::StatusOr<WallMs>(Instant)>;

  // If the source has fields that expire, this fails unless it tells when.
  SourceReader(Link link, RecordSink& sink, TargetTime target_time, const SourceFacts& facts)
      : link_(std::move(link)),
        sink_(sink),
        target_time_(std::move(target_time)),
        needs_field_expiry_(facts.has_expiring_fields),
        spare_bytes_(facts.spare_bytes) {}

  absl::StatusOr<int64_t> CountKeys();
  bool finished() const {
    return scan_has_ended_ && keys_.empty() && sized_.empty() && collections_.empty();
  }
  // A batch of keys, or a page of each collection that the last batch had.
  absl::Status CopySome();

 private:
  struct SizedKey {
    std::string key;
    // Of a string exactly, and of a collection roughly. Nothing if the source will not tell.
    std::optional<size_t> bytes;
    bool is_string = false;
  };

  struct ReadKey {
    std::string key;
    std::string type;
    // Nothing if it is no string.
    std::optional<std::string> value;
    // Nothing if it is gone.
    std::optional<WallMs> deadline;
  };

  struct OpenCollection {
    std::string key;
    collection::Kind kind{};
    WallMs deadline = 0;
    // Of its scan. For a list it is the next index, and is likewise 0 at both ends.
    std::string cursor = "0";
    // What the last step of its scan gave, and when each of those fields expires.
    std::vector<std::string> page;
    std::vector<std::optional<WallMs>> field_deadlines;
    size_t elements = 0;
    collection::ElementSorter unsent{kind};
    std::optional<collection::PartWriter> writer;
    // Nothing more of it is to be stored.
    bool has_ended = false;
  };

  absl::Status Send(std::string_view commands);
  // Any error but WRONGTYPE is a failure.
  absl::StatusOr<const RespValue*> Receive();
  // For a reply to PTTL or HPTTL: 0 for never, and nothing if the key or field is gone.
  absl::StatusOr<std::optional<WallMs>> DeadlineOf(int64_t lives_for);

  absl::Status ScanKeys();
  absl::Status SizeKeys();
  absl::Status CopyKeys();
  // It leaves out the keys that are gone.
  absl::StatusOr<std::vector<ReadKey>> ReadValues(std::vector<std::string> keys);
  absl::Status ReadDeadlines(std::vector<ReadKey>& keys);
  absl::Status CopyKey(const ReadKey& read);
  absl::Status ReadPages();
  static absl::Status TakePage(const RespValue& reply, size_t asked, OpenCollection& open);
  absl::Status ReadFieldDeadlines();
  // Returns whether any field expires.
  absl::StatusOr<bool> TakeFieldDeadlines(const std::vector<OpenCollection*>& hashes);
  absl::Status StorePage(OpenCollection& open);

  Link link_;
  RecordSink& sink_;
  TargetTime target_time_;
  const bool needs_field_expiry_;
  const uint64_t spare_bytes_;
  bool lacks_field_expiry_ = false;
  // When the last commands were sent. Times to live count from then, so that no key lives longer.
  Instant asked_at_;

  std::string cursor_ = "0";
  bool scan_has_ended_ = false;
  // Listed and not yet sized, or to be read again because their type changed meanwhile.
  std::vector<std::string> keys_;
  std::deque<SizedKey> sized_;
  std::list<OpenCollection> collections_;
  // For their next pages. It follows the size of the last ones.
  size_t elements_per_page_ = 1;
  // The writers' output, and its first failure.
  std::function<void(const Record&)> store_part_ = [this](const Record& part) {
    if (stored_.ok()) stored_ = sink_.Add(part);
  };
  absl::Status stored_;
};

}  // namespace gimbal::transfer
