#pragma once

// What has been read of a file waits as items, sorted by slot. An item is a record or a command.

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "store/record/record.h"
#include "transfer/tally.h"

namespace gimbal::transfer {

// What decides when a command may be sent. See commands/command_sender.h.
struct Step {
  enum class Kind : uint8_t {
    kWrites,
    // It takes data away, and is not next to a write of its own key.
    kRemoves,
    // The same, but next to one: as the DEL before an HSET is, and the EXPIRE after it.
    kIsPartOfAWrite,
    kChangesNothing,
  };

  Slot slot = 0;
  Kind kind = Kind::kWrites;
  // It will succeed if all before it have, and nobody else writes.
  bool is_sure = true;
};

// The items of a few MiB of a file. Those of a slot lie together, in the file's order.
struct Piece {
  std::string_view Of(Slot slot) const {
    return {items.data() + offsets[slot], offsets[slot + 1] - offsets[slot]};
  }

  std::string items;
  std::vector<size_t> offsets;
  Tally tally;
  // How much of the file it was.
  size_t file_bytes = 0;
  // For a file of commands: one for each, from the command with this number on.
  std::vector<Step> steps;
  uint64_t first_number = 0;
  // Whether what a key holds can make one of those fail that is otherwise sure.
  bool depends_on_keys = false;
};

// Appending to 16,384 buffers would wait for memory each time. So this keeps items in their order
// of arrival, and sorts them at the end.
class PieceBuilder {
 public:
  // Empties it. A piece that is only checked need not be given items.
  void Begin(bool keeps_items);
  bool keeps_items() const { return keeps_items_; }

  // Takes a string, or a collection as collection::PartWriter gives it.
  void Add(const Record& record);
  // Any other item is appended to text(), and then ended.
  std::string& text() { return arrived_; }
  void EndItem(Slot slot) { ends_.push_back({arrived_.size(), slot}); }

  Tally& tally() { return piece_.tally; }
  void NoteItDependsOnKeys() { piece_.depends_on_keys = true; }
  std::vector<Step>& steps() { return piece_.steps; }

  Piece Finish();

 private:
  struct End {
    size_t offset : 48;
    size_t slot : 16;
  };

  bool keeps_items_ = true;
  std::string arrived_;
  std::vector<End> ends_;
  Piece piece_;
};

// Goes through a slot's items in pieces that follow each other.
class SlotItems {
 public:
  // The next items, as far as they are in one piece; empty at the end.
  std::string_view Peek(std::span<const Piece> pieces, Slot slot);
  void Skip(size_t bytes) { taken_ += bytes; }
  // Where the last Peek() has led.
  size_t piece() const { return piece_; }

 private:
  size_t piece_ = 0;
  size_t taken_ = 0;
};

size_t BytesOf(std::span<const Piece> pieces, Slot slot);

// Those that have any items.
std::vector<Slot> SlotsIn(std::span<const Piece> pieces);

}  // namespace gimbal::transfer
