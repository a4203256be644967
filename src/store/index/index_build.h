#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "store/index/index_table.h"
#include "store/log/bulk_run.h"

namespace gimbal {

// Lays out the tables of a SlotIndex for entries that come in any order. That is all the work that
// a whole copy needs for each record after BulkRun::Survey(). It reads no record and uses only the
// heap, so any thread may do it, and it may be abandoned at any moment.
//
// One thread adds the entries, then one takes the steps, and once it is done the first takes the
// results. The time is in proportion to the entries, whatever their hashes.
class IndexBuild {
 public:
  // The entries of some whole segments, in the order of the segments.
  struct Batch {
    struct Segment {
      uint32_t number;
      uint32_t first_entry;
      uint32_t entries;
    };
    std::vector<BulkRun::Entry> entries;
    std::vector<Segment> segments;
  };

  void Add(Batch batch);
  void Add(uint32_t hash, Location location);
  size_t Size() const { return size_; }

  // Some tens of microseconds of work. Returns whether there is more.
  bool Step();
  // For any thread.
  bool IsDone() const { return is_done_.load(std::memory_order_acquire); }

  // In the order of their numbers in a SlotIndex.
  std::deque<IndexTable::Draft>& tables() { return tables_; }
  // The entries that no table has: all but one of each hash, since only the records can tell
  // whether those are of one key, and those whose hashes are crowded. Usually a handful.
  std::deque<IndexEntry>& leftovers() { return leftovers_; }

 private:
  void MakePiles();
  size_t DealSome();
  void Deal(std::span<const BulkRun::Entry> entries, uint32_t segment);
  std::span<IndexEntry> Pile(size_t number) const;
  size_t DraftNextTable();
  // Appends them to `sorted_`, and spoils the pile.
  void Sort(std::span<IndexEntry> pile);

  size_t size_ = 0;
  std::deque<Batch> batches_;
  std::deque<IndexEntry> singles_;
  // The entries are dealt to piles by so many of their hashes' top bits. A table has one or two.
  int pile_bits_ = 0;
  size_t pile_capacity_ = 0;
  std::vector<uint32_t> pile_sizes_;
  std::unique_ptr<char[]> piles_;
  std::vector<IndexEntry> sorted_;
  std::deque<IndexTable::Draft> tables_;
  std::deque<IndexEntry> leftovers_;
  std::atomic<bool> is_done_ = false;
};

}  // namespace gimbal
