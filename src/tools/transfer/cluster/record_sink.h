#pragma once

#include <map>
#include <span>
#include <string>

#include "command/collection/element.h"
#include "record/record.h"
#include "tools/transfer/transfer.h"

namespace gimbal::transfer {

// How much is read ahead of the cluster: enough that every shard has work in every round.
inline constexpr size_t kReadAheadBytes = 8 * 1024 * 1024;

// Gathers records by slot, and has them stored in the cluster.
class RecordSink {
 public:
  explicit RecordSink(const Options& options);

  absl::Status Add(const Record& record);
  // For a collection of any size. Each element must fit in a page. `deadline` may be 0.
  absl::Status AddCollection(std::string_view key, collection::Kind kind,
                             std::span<const collection::Element> elements, WallMs deadline);
  // It takes effect after whatever was added before. Only Flush() bounds what these take.
  void Delete(std::string_view key);
  // Returns when all that was added is stored.
  absl::Status Flush();

  Tally& tally() { return tally_; }

 private:
  void Queue(Slot slot, std::string& run);

  const bool keep_existing_;
  // Tells the parts of collections that this sends from those of any other load.
  const Version load_id_;
  BatchSender sender_;
  std::map<Slot, std::string> runs_;
  size_t unflushed_bytes_ = 0;
  Tally tally_;
};

}  // namespace gimbal::transfer
