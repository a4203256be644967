#pragma once

#include <absl/status/statusor.h>

#include <deque>
#include <functional>
#include <list>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "command/collection/parts.h"
#include "transfer/cluster/link.h"
#include "transfer/redis/rdb_records.h"
#include "transfer/redis/source_layout.h"
#include "transfer/redis/target_clock.h"
#include "transfer/tally.h"

namespace gimbal::transfer {

// Reads keys of database 0 of one server with ordinary commands. None of those reads more than a
// page of a collection, so the source is never held up for long. Unsent replies count against its
// memory and can make it evict keys, so about 1 MiB is asked for at a time.
class SourceReader {
 public:
  // Takes a string, or a collection as collection::PartWriter gives it.
  using Store = std::function<absl::Status(const Record&)>;
  // Either it asks for times to live, which every server tells, and adds them to that clock's time.
  // Or it asks for the deadlines themselves, which are the same at each reading.
  struct OwnDeadlines {
    // See TargetClock::AheadOf().
    WallMs clock_ahead = 0;
  };
  using Deadlines = std::variant<TargetClock*, OwnDeadlines>;

  // If the source has fields that expire, this fails unless it tells when.
  SourceReader(Link link, Store store, Deadlines deadlines, const SourceFacts& facts)
      : link_(std::move(link)),
        store_(std::move(store)),
        deadlines_(deadlines),
        needs_field_expiry_(facts.has_expiring_fields),
        spare_bytes_(facts.spare_bytes) {}

  Link& link() { return link_; }
  // Only of the keys that were left out.
  Tally& tally() { return tally_; }

  // Just these keys, in place of a scan. Those that are gone give nothing.
  absl::Status Copy(std::vector<std::string> keys);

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
    // One DUMP may carry it.
    bool is_small = false;
  };

  struct ReadKey {
    std::string key;
    std::string type;
    // Nothing if it is no string.
    std::optional<std::string> value;
    // The value is what DUMP gave, of any type.
    bool is_dump = false;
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
  const OwnDeadlines* own_deadlines() const { return std::get_if<OwnDeadlines>(&deadlines_); }
  std::string_view FieldsQuestion() const {
    return own_deadlines() != nullptr ? "HPEXPIRETIME" : "HPTTL";
  }
  // For a reply to PTTL, HPTTL or their like: 0 for never, and nothing if the key or field is gone.
  absl::StatusOr<std::optional<WallMs>> DeadlineOf(int64_t told);

  absl::Status ScanKeys();
  absl::Status SizeKeys();
  absl::Status CopyKeys();
  // It leaves out the keys that are gone.
  absl::StatusOr<std::vector<ReadKey>> ReadValues(std::vector<SizedKey> keys);
  absl::Status ReadDeadlines(std::vector<ReadKey>& keys);
  absl::Status CopyKey(const ReadKey& read);
  absl::Status CopyDump(const ReadKey& read);
  void BeginPages(const ReadKey& read, collection::Kind kind);
  absl::Status ReadPages();
  static absl::Status TakePage(const RespValue& reply, size_t asked, OpenCollection& open);
  absl::Status ReadFieldDeadlines();
  // Returns whether any field expires.
  absl::StatusOr<bool> TakeFieldDeadlines(const std::vector<OpenCollection*>& hashes);
  absl::Status StorePage(OpenCollection& open);

  Link link_;
  const Store store_;
  const Deadlines deadlines_;
  const bool needs_field_expiry_;
  const uint64_t spare_bytes_;
  bool lacks_field_expiry_ = false;
  // It has refused MEMORY USAGE or DUMP, or its DUMP could not be read.
  bool lacks_sizes_ = false;
  bool lacks_dumps_ = false;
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
    if (stored_.ok()) stored_ = store_(part);
  };
  absl::Status stored_;
  Tally tally_;
  rdb::Value dumped_;
  RecordMaker maker_;
};

}  // namespace gimbal::transfer
