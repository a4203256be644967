#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "tools/transfer/cluster/link.h"
#include "tools/transfer/redis/value.h"

namespace gimbal::transfer {

// The server is serving clients too, and runs each batch of reads in one go.
inline constexpr size_t kKeysPerBatch = 200;

// How far a SCAN has come. It stays valid on another connection to the same server.
struct ScanCursor {
  std::string position = "0";
  bool finished = false;
};

// Reads keys from one Redis server, or from one shard of Gimbal. Any error from the server, a
// redirect included, is a failure, and after a failure the reader is of no more use.
class Reader {
 public:
  static absl::StatusOr<Reader> Open(const Endpoint& to, const client::Login& login);

  Link& link() { return link_; }

  // Returns about a batch of keys.
  absl::StatusOr<std::vector<std::string>> Scan(ScanCursor& cursor);
  // The values are in the order of the keys. ReadTypes() fills in only their keys and types.
  absl::StatusOr<std::vector<Value>> ReadTypes(std::span<const std::string> keys);
  absl::StatusOr<std::vector<Value>> Read(std::span<const std::string> keys);

 private:
  explicit Reader(Link link) : link_(std::move(link)) {}

  // Passes WRONGTYPE and ERR on to the caller, and fails on the other errors.
  absl::StatusOr<const RespValue*> Receive();
  absl::Status ReadContents(std::vector<Value>& values);
  absl::Status ScanElements(Value& value);
  absl::Status ReadFieldDeadlines(std::vector<Value>& values);

  Link link_;
  // Until the server says that it has no such command.
  bool fields_may_expire_ = true;
};

}  // namespace gimbal::transfer
