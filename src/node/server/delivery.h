#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <span>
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
//   the shard             Borrow()                  merges each TakeSlice(), and Settle()
class Delivery {
 public:
  // Decodes the messages up to the first that is malformed, and surveys their records. The
  // bytes are copied, unless they are `held`.
  void Unpack(NodeId from, std::string_view encoded, std::shared_ptr<const char[]> held = nullptr);
  void Borrow(Store& store);
  void FillBlocks();
  // The next messages, as many as can be merged in one slice.
  std::span<const Message> TakeSlice();
  void Settle(Store& store);

  NodeId from() const { return from_; }
  bool AwaitsBlocks() const { return !runs_.empty() && !filled_; }
  bool HasSlices() const { return taken_ < messages_.size(); }

 private:
  struct Run {
    BulkRun records;
    bool borrowed = false;
  };

  // Returns what merging them will cost.
  size_t Survey(std::span<SlotPart> parts);

  // The shard's, as of this delivery's last round. If it is out of date the shard hashes again.
  HashSecret secret_;
  NodeId from_;
  // One of these has the bytes.
  std::shared_ptr<const char[]> held_;
  std::string copied_;
  std::vector<Message> messages_;
  std::vector<size_t> costs_;  // Of each message.
  size_t taken_ = 0;
  std::deque<Run> runs_;
  bool filled_ = false;
};

}  // namespace gimbal
