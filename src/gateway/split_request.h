#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "command/table.h"
#include "shard/held_args.h"

namespace gimbal::gateway {

// A command whose keys span slots, while it is being cut into requests of one slot each. An MGET
// becomes a GET for each key, in their order. Any other becomes the same command for each slot.
class SplitRequest {
 public:
  void Begin(const Command& command, Args args);
  bool HasMore() const { return next_ < words_.args().size(); }
  // For an MGET whose keys go in rows, in place of TakePart().
  Args keys_left() const { return words_.args().subspan(next_); }
  void SkipKeys(size_t count) { next_ += count; }
  // The view lasts until the next call of any method.
  Args TakePart();
  void Clear();

  Args words() const { return words_.args(); }
  const Command& command() const { return *command_; }
  size_t MemoryBytes() const {
    return words_.MemoryBytes() + part_.capacity() * sizeof(std::string_view);
  }

 private:
  const Command* command_ = nullptr;
  // The keys with their values, in the order in which they are sent.
  HeldArgs words_;
  size_t next_ = 0;
  std::vector<std::string_view> part_;
};

// Makes one reply of the replies to such parts, except an MGET's, which need only be put in a row.
class PartReplies {
 public:
  void Add(std::string_view reply);
  // Writes the reply for all that were added, and forgets them. A refusal says that nothing was
  // applied, so a write that was refused only in part is UNCERTAIN.
  void Finish(bool writes, Reply reply);

 private:
  int64_t sum_ = 0;
  bool has_status_ = false;
  bool any_may_have_run_ = false;
  std::string first_error_;
};

}  // namespace gimbal::gateway
