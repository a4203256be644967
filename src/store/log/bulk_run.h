#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "store/memory/block.h"
#include "store/record/page_key.h"
#include "store/record/record.h"

namespace gimbal {

// Of some records; at first, of none.
struct VersionBounds {
  Version oldest = VersionRange().through;
  Version newest{};

  void Cover(Version version) {
    oldest = std::min(oldest, version);
    newest = std::max(newest, version);
  }
  bool MayMeet(VersionRange range) const { return range.after < newest && oldest <= range.through; }
};

// A run of records, checked, hashed and cut into segments, so that a slot can take it in without
// reading it. None of that touches a store, so it need not cost a shard's time.
// See journal/merging-without-reading.md.
class BulkRun {
 public:
  struct Entry {
    uint32_t hash;
    uint32_t offset;
  };

  // The records that will become one segment.
  struct Piece {
    std::string_view bytes;
    // Null until Store::Lend(), and again once a slot has taken it.
    Block block;
    VersionBounds versions;
    WallMs earliest_expiry = std::numeric_limits<WallMs>::max();
    uint32_t first_entry = 0;
    uint32_t records = 0;
    uint32_t tombstone_bytes = 0;
    // Counts the records of users' keys, without tombstones.
    uint32_t user_records = 0;
    // Those of them that have a deadline.
    uint32_t expiring_records = 0;
    // This includes the pages of their collections.
    uint32_t key_value_bytes = 0;
    // The collections whose anchors it has.
    std::vector<CollectionId> anchors;
    // Whether the piece's entries are in the order of their hashes.
    bool sorted = false;

    // The records of a piece that is not worth a segment are appended to the head of the log
    // instead.
    bool IsWorthASegment() const;
  };

  // Checks, hashes and cuts up `run`, and keeps views of it. Returns false, and holds nothing, if
  // the run is malformed.
  bool Survey(std::string_view run, const HashSecret& secret);
  // Does nothing if the run was surveyed with this secret.
  void Rehash(const HashSecret& secret);

  // Copies the pieces to the blocks that they have been lent. Any thread may call this.
  void FillBlocks();

  size_t Bytes() const;
  size_t RecordCount() const { return entries_.size(); }
  std::span<Piece> pieces() { return pieces_; }
  std::span<const Entry> EntriesOf(const Piece& piece) const {
    return std::span(entries_).subspan(piece.first_entry, piece.records);
  }
  // Those of all the pieces. The run is then good only for Store::EndLoan().
  std::vector<Entry> TakeEntries() { return std::move(entries_); }

 private:
  Piece CutPiece(std::string_view run);

  HashSecret secret_;
  std::vector<Piece> pieces_;
  std::vector<Entry> entries_;
};

}  // namespace gimbal
