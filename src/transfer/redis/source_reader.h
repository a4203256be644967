#pragma once

#include <absl/status/statusor.h>

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "command/collection/parts.h"
#include "transfer/cluster/link.h"
#include "transfer/redis/target_clock.h"
#include "transfer/sink.h"

namespace gimbal::transfer {

// Copies database 0 of one Redis server. No command of it reads more than a page of a collection,
// so the source is never held up for long.
class SourceReader {
 public:
  // With `has_expiring_fields`, it fails if the source will not tell when they expire.
  SourceReader(Link link, TargetClock& target_clock, bool has_expiring_fields)
      : link_(std::move(link)),
        target_clock_(target_clock),
        needs_field_expiry_(has_expiring_fields) {}

  Link& link() { return link_; }
  bool lacks_field_expiry() const { return lacks_field_expiry_; }
  absl::StatusOr<int64_t> CountKeys();
  // Appends the keys of one step of a scan. The cursor is "0" at both ends.
  absl::Status Scan(std::string& cursor, std::vector<std::string>& keys);

  // Gives each key either to the sink or to `on_absent`. The obstacle finishes "the key is ...",
  // and is empty if the source does not have the key.
  using OnAbsent = std::function<absl::Status(std::string_view key, std::string_view obstacle)>;
  absl::Status Copy(std::vector<std::string> keys, Sink& sink, OnAbsent on_absent);

 private:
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

  // A batch of keys, or a page of each collection that the last batch had.
  absl::Status CopySome();
  absl::Status CopyKeys();
  absl::Status CopyKey(const std::string& key);
  absl::Status ReadPages();
  static absl::Status TakePage(const RespValue& reply, size_t asked, OpenCollection& open);
  absl::Status ReadFieldDeadlines();
  absl::Status StorePage(OpenCollection& open);

  Link link_;
  TargetClock& target_clock_;
  const bool needs_field_expiry_;
  bool lacks_field_expiry_ = false;
  // When the last commands were sent. The source answers at once, but storing one key can delay the
  // reading of the next for seconds, and no key may live longer for that.
  Instant asked_at_;

  // Those of the present Copy().
  Sink* sink_ = nullptr;
  OnAbsent on_absent_;
  // Listed and not yet read, or to be read again because their type changed meanwhile.
  std::vector<std::string> keys_;
  std::list<OpenCollection> collections_;
  // The writers' output, and its first failure.
  std::function<void(const Record&)> store_part_ = [this](const Record& part) {
    if (stored_.ok()) stored_ = sink_->Add(part);
  };
  absl::Status stored_;
};

}  // namespace gimbal::transfer
