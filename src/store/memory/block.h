#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/check.h"
#include "store/memory/slot_latch.h"

namespace gimbal {

class Block;

// Precedes every block and every hole of an arena. Sizes include it, and count in units of it.
struct BlockHeader {
  uint32_t units;
  uint32_t previous_units;
  // The address of its Block, or 0 for a hole. Linux gives out longer ones only if asked to.
  uintptr_t owner : 48;
  // Whose latch must be held to move it.
  uintptr_t slot : 16;

  size_t Bytes() const { return size_t{units} * sizeof(BlockHeader); }
  bool IsHole() const { return owner == 0; }
  Block& Owner() const { return *std::bit_cast<Block*>(uintptr_t{owner}); }
  void SetOwner(const Block& block) {
    owner = std::bit_cast<uintptr_t>(&block);
    CHECK(&Owner() == &block);
  }
  BlockHeader* Next() { return this + units; }
  BlockHeader* Previous() { return this - previous_units; }
};

// The one handle to a piece of an arena. The arena may move the bytes, in Compact() only, and then
// updates the handle. It must be given back with Arena::Free().
class Block {
 public:
  Block() = default;
  Block(Block&& other) noexcept { *this = std::move(other); }
  Block& operator=(Block&& other) noexcept {
    CHECK(header_ == nullptr);
    Bind(std::exchange(other.header_, nullptr));
    return *this;
  }

  explicit operator bool() const { return header_ != nullptr; }
  char* Data() const { return reinterpret_cast<char*>(header_ + 1); }
  size_t Capacity() const { return Footprint() - sizeof(BlockHeader); }
  size_t Footprint() const { return header_->Bytes(); }
  void SetSlot(Slot slot) { header_->slot = slot; }

 private:
  friend class Arena;

  explicit Block(BlockHeader* header) {
    Bind(header);
    SetSlot(kNoSlot);
  }

  void Bind(BlockHeader* header) {
    header_ = header;
    if (header != nullptr) header->SetOwner(*this);
  }

  BlockHeader* header_ = nullptr;
};

}  // namespace gimbal
