#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "store/store.h"
#include "wire/message.h"

namespace gimbal {

// A bulk message that has come for a shard from a peer. If the relay has a thread, one with
// records goes back and forth once more, so that the shard never reads or copies the records:
//
//   the relay   Unpack()             FillBlocks()
//   the shard             Borrow()                  takes message(), and Settle()
class Delivery {
 public:
  // Decodes what Relayed has carried, and surveys its records. The
  // bytes are copied, unless they are `held`.
  void Unpack(NodeId from, std::string_view encoded, std::shared_ptr<const char[]> held = nullptr);
  void Borrow(Store& store);
  void FillBlocks();
  void Settle(Store& store);

  NodeId from() const { return from_; }
  bool AwaitsBlocks() const { return !runs_.empty() && !filled_; }
  // Nothing if it was malformed.
  const std::optional<Message>& message() const { return message_; }

 private:
  struct Run {
    BulkRun records;
    bool borrowed = false;
  };

  // The shard's, as of this delivery's last round. If it is out of date the shard hashes again.
  HashSecret secret_;
  NodeId from_;
  // One of these has the bytes.
  std::shared_ptr<const char[]> held_;
  std::string copied_;
  std::optional<Message> message_;
  std::deque<Run> runs_;
  bool filled_ = false;
};

}  // namespace gimbal
