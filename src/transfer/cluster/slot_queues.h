#pragma once

#include <absl/status/status.h>

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "transfer/scratch_file.h"

namespace gimbal::transfer {

// A queue of bytes for each slot. Together they can be larger than memory. They are filled, and
// then all emptied, by turns.
//
// Bytes are kept in their order of arrival, and gathered by slot when they leave. Appending to
// 16,384 buffers would wait for memory each time.
class SlotQueues {
 public:
  // It sets aside addresses for that much.
  explicit SlotQueues(size_t expected_bytes = 0);

  // Returns how much the slot then has in memory.
  size_t Push(Slot slot, std::string_view bytes);
  // Moves what is in memory to a file.
  absl::Status Spill();
  // Ends the filling, and returns the slots that have anything.
  std::vector<Slot> Seal();
  // Takes what one or more calls of Push() gave. `out` is left empty at the end.
  absl::Status Pop(Slot slot, std::string& out);
  // Copies all that the slot has, and leaves it there.
  absl::Status Copy(Slot slot, std::string& out) const;

  size_t bytes_in_memory() const { return bytes_in_memory_; }

 private:
  struct Piece {
    uint64_t offset = 0;
    uint64_t bytes : 48 = 0;
    uint64_t slot : 16 = 0;
  };
  // What a slot has in memory.
  struct Count {
    size_t bytes = 0;
    uint32_t pieces = 0;
    // Where they end in `by_slot_`.
    uint32_t end = 0;
  };

  void Sort();
  void CopyFromMemory(Slot slot, std::string& out) const;
  void Gather(Slot slot, std::string& out);

  std::string log_;
  std::vector<Piece> arrived_;
  std::vector<Piece> by_slot_;
  std::vector<Count> counts_{kSlotCount};
  size_t bytes_in_memory_ = 0;

  ScratchFile file_;
  std::map<Slot, std::deque<Piece>> spilled_;
};

}  // namespace gimbal::transfer
