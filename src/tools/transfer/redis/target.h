#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tools/transfer/cluster/record_sink.h"
#include "tools/transfer/redis/layout.h"
#include "tools/transfer/redis/reader.h"

namespace gimbal::transfer {

// The Gimbal cluster that an import keeps in step with Redis. After any failure, call Reset().
class Target {
 public:
  explicit Target(Options options) : options_(std::move(options)) { Reset(); }

  // Drops the connections, and whatever was not stored yet.
  void Reset();

  RecordSink& sink() { return *sink_; }
  absl::StatusOr<bool> IsEmpty();
  // The values are in the order of the keys.
  absl::StatusOr<std::vector<Value>> Read(std::span<const std::string> keys);

  // The slots that remain to be listed, each with its cursor.
  using Listing = std::map<Slot, int64_t>;
  // Returns the next keys. It advances the listing only if it succeeds.
  absl::StatusOr<std::vector<std::string>> ListSome(Listing& listing);

 private:
  absl::Status ConnectToOwners();

  Options options_;
  std::optional<RecordSink> sink_;
  std::optional<BatchSender> lister_;
  // What the lister has been told in this call of ListSome().
  std::vector<std::string> listed_keys_;
  Listing next_cursors_;
  std::vector<Reader> owners_;
  // For each slot, an index into `owners_`.
  std::vector<size_t> owner_of_;
};

}  // namespace gimbal::transfer
