#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "command/feed/excerpt.h"

namespace gimbal::feed {

// Lists of writes, each in the order of its versions. The writes of all lists lie in blocks as they
// came, and go a block at a time, so keeping one touches no cold memory but its own. Each names the
// one before it in its list, and an index has every so many.
class KeptWrites {
 public:
  using ListId = uint16_t;

  // Its views last until the next Add() or DropOldestBlock().
  struct Write {
    Version version{};
    // The slot has no other write in this range, which ends before the list's next version.
    VersionRange alone_in;
    Excerpt excerpt;
  };

  // It drops old blocks to stay within `limit`, which it seldom asks for; the rest of a limit that
  // has shrunk is left to the caller. It ignores a write that is too large, or is not the latest.
  void Add(ListId list, const Write& write, absl::FunctionRef<size_t()> limit);
  void DropOldestBlock();

  // From the first whose range goes past `position`, until `visit` returns false.
  void Visit(ListId list, Version position, absl::FunctionRef<bool(const Write&)> visit) const;
  std::optional<Write> LastUpTo(ListId list, Version version) const;

  bool empty() const { return blocks_.empty(); }
  size_t MemoryBytes() const;

 private:
  // A block's number, and an offset in that. 0 is in no block.
  using Address = uint64_t;
  using IndexKey = std::pair<ListId, Version>;

  // The excerpt's two runs follow it.
  struct Header {
    Address previous = 0;
    Version version{};
    VersionRange alone_in;
    uint32_t records_bytes = 0;
    uint32_t replaced_bytes = 0;
  };
  struct Block {
    std::unique_ptr<char[]> bytes;
    size_t size = 0;
    size_t used = 0;
    std::vector<IndexKey> indexed;
  };
  struct List {
    Address last = 0;
    Version through{};
    uint32_t count = 0;
  };

  // Null once its block has gone.
  Header* At(Address address) const;
  static Write WriteOf(const Header& header);
  // The first indexed write after that version, or else the list's last.
  Header* SoonAfter(ListId list, Version version) const;
  bool MakeRoom(size_t bytes, size_t limit);
  Block TakeOldestBlock();

  std::deque<Block> blocks_;
  uint64_t first_block_ = 1;
  size_t block_bytes_ = 0;
  absl::flat_hash_map<ListId, List> lists_;
  absl::btree_map<IndexKey, Address> index_;
};

}  // namespace gimbal::feed
