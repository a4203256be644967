#pragma once

#include <cstddef>
#include <cstdint>
#include <utility>

#include "base/check.h"

namespace gimbal {

class Block;

// Precedes every block and every hole of an arena. Sizes include it, and count in units of it.
struct BlockHeader {
  uint32_t units;
  uint32_t previous_units;
  Block* owner;  // Null for a hole.

  size_t Bytes() const { return size_t{units} * sizeof(BlockHeader); }
  bool IsHole() const { return owner == nullptr; }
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

 private:
  friend class Arena;

  explicit Block(BlockHeader* header) { Bind(header); }

  void Bind(BlockHeader* header) {
    header_ = header;
    if (header != nullptr) header->owner = this;
  }

  BlockHeader* header_ = nullptr;
};

}  // namespace gimbal
