#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "command/table.h"

namespace gimbal::gateway {

// A MULTI whose keys span slots, for a client that has asked for split-multi. It is cut into
// transactions of one slot each, whose replies are put together again in the commands' order.
class SplitTransaction {
 public:
  // Each slot's commands make one part, or with `in_order` each run of them does. Nothing if it has
  // more words than a request may. `exec` is as from PrepareExec().
  static std::optional<SplitTransaction> Cut(Args exec, bool in_order);

  bool HasMore() const { return taken_ < parts_.size(); }
  struct Part {
    Slot slot = 0;
    // As from PrepareExec(). They last until the next call of any method.
    std::array<std::string_view, 3> exec;
  };
  Part TakePart();

  // For each part that was taken, in their order.
  void AddReply(std::string_view reply);
  bool HasFailedInPart() const { return has_failed_; }
  // When every part that was taken has its reply: the others are refused.
  void GiveUpTheRest();
  bool HasAllReplies() const { return answered_ == parts_.size(); }
  // The commands of a part that failed each have its error.
  void WriteReply(Reply reply) const;

  size_t MemoryBytes() const { return bytes_; }

 private:
  struct Place {
    uint32_t part = 0;
    uint32_t index = 0;
  };

  // One queued command.
  struct Step {
    // Null if `known_reply` was made ahead.
    const Command* command = nullptr;
    std::string known_reply;
    // More than one if it spans slots itself.
    absl::InlinedVector<Place, 1> places;
  };

  struct OfOneSlot {
    Slot slot = 0;
    uint32_t count = 0;
    std::string queued;
    std::string reply;
    // Where each command's reply begins in that, and then its end. Empty if it is an error.
    std::vector<uint32_t> bounds;
  };

  class Cutter;

  std::string_view ReplyAt(Place place) const;

  std::vector<Step> steps_;
  std::vector<OfOneSlot> parts_;
  size_t taken_ = 0;
  size_t answered_ = 0;
  std::string count_of_last_taken_;
  bool has_failed_ = false;
  size_t bytes_ = 0;
};

}  // namespace gimbal::gateway
