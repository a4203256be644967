#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "store/store.h"
#include "wire/message.h"

namespace gimbal {

// Bulk messages that have come for a shard from one peer. If the relay has a thread, those with
// records go back and forth once more, so that the shard never reads or copies the records:
//
//   the relay   Unpack()             FillBlocks()
//   the shard             Borrow()                  merges the messages, and Settle()
class Delivery {
 public:
  // Decodes the messages up to the first that is malformed, and surveys their records.
  void Unpack(NodeId from, std::string_view encoded);
  void Borrow(Store& store);
  void FillBlocks();
  void Settle(Store& store);

  NodeId from() const { return from_; }
  const std::vector<Message>& messages() const { return messages_; }
  bool AwaitsBlocks() const { return !runs_.empty() && !filled_; }

 private:
  struct Run {
    BulkRun records;
    bool borrowed = false;
  };

  NodeId from_;
  std::string encoded_;
  std::vector<Message> messages_;
  std::deque<Run> runs_;
  bool filled_ = false;
};

}  // namespace gimbal
