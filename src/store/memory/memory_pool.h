#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <memory>
#include <string>

#include "base/time.h"
#include "store/paging/pager_options.h"
#include "store/paging/region_list.h"

namespace gimbal {

class Pager;

// The memory of one server, shared by its shards, which it must outlive. Thread-safe.
class MemoryPool {
 public:
  // kMapped keeps a thread that faults a small reserve in ahead and gives freed pages back to the
  // kernel. kHeap is for the simulator: no thread, so pages fault in on use and are never given
  // back. kShared is kMapped with pages that can outlive the process.
  enum class Backing { kMapped, kShared, kHeap };
  // Empty if kShared would be as fast as kMapped on this machine.
  static std::string WhyNotShared(size_t budget);

  MemoryPool(size_t budget_bytes, Backing backing, PagerOptions pager = {});
  ~MemoryPool();

  size_t Budget() const { return budget_; }

  // Segments and indexes, with the dead records and the gaps between them. Also the descriptors of
  // a slot that has unusually many segments.
  size_t Used() const { return used_.load(std::memory_order_relaxed); }

  // What else the process has resident: code, buffers, and the heap's notes on slots and segments.
  // It counts against the budget too. Measured now and then; 0 if the budget is too small for it.
  size_t Overhead() const { return overhead_.load(std::memory_order_relaxed); }
  // For the one thread that measures it.
  void SetOverhead(size_t bytes);

  // What is taken, less the garbage that the stores could win back, as they last published it.
  size_t Committed() const {
    const size_t taken = Taken();
    return taken - std::min(taken, garbage_.load(std::memory_order_relaxed));
  }
  size_t Garbage() const { return garbage_.load(std::memory_order_relaxed); }
  // What copies that are being filled still need: those whose CopyReservation has been granted, and
  // those that wait for that.
  size_t Incoming() const { return incoming_.load(std::memory_order_relaxed); }
  size_t Awaited() const { return awaited_.load(std::memory_order_relaxed); }
  // What moves are to bring in waves that have not begun. Writes cannot take it, but a repair can.
  size_t Queued() const { return queued_.load(std::memory_order_relaxed); }
  void AddQueued(size_t change) { queued_.fetch_add(change, std::memory_order_relaxed); }

  // How many more bytes writes may take. It reaches 0 short of the budget: the rest is for copies,
  // the cleaner and deletions.
  size_t Room() const {
    return admitted_max_ - std::min(admitted_max_, Taken() + Incoming() + Queued());
  }
  // The part of Room() that is in no Reservation.
  size_t Unreserved() const {
    return admitted_max_ - std::min(admitted_max_, Taken() + Incoming() + Queued() + reserved_);
  }
  // What the holder of a Reservation may admit without enlarging it. All of them together get so
  // small a part of the room that the figure can be used when it is a little out of date.
  size_t Allowance() const;
  // How much one tablet may have uncommitted of writes that replace records, even with no Room().
  // It shrinks as the garbage that those leave takes the rest of the budget. Buffers that grow
  // once the server is full, as for a disk that hangs, have their own bounds and do not count.
  size_t Leeway() const;
  // For records from other servers. It goes further than writes do, so that what a full server held
  // fits on another like it, though no two lay it out alike.
  size_t RoomForCopies() const { return copied_max_ - std::min(copied_max_, Taken() + reserved_); }

  // What all clients' connections may hold: an assured part of the budget, and a share of the room
  // that data has not taken yet. They give that share back as the store fills.
  size_t ClientLimit() const;
  size_t AssuredClientBytes() const;
  // What they hold, as each shard's ClientMemory has told it. The change may wrap around.
  size_t ClientBytes() const { return client_bytes_.load(std::memory_order_relaxed); }
  void AddClientBytes(size_t change) { client_bytes_.fetch_add(change, std::memory_order_relaxed); }

  // What a load of the shards' files would need beyond their present data; see disk/history.h.
  size_t HistoryBytes() const { return history_.load(std::memory_order_relaxed); }
  void AddHistoryBytes(size_t change) { history_.fetch_add(change, std::memory_order_relaxed); }

  // What the shards have set aside for snapshots; see store/slot_snapshots.h. It is on the heap.
  size_t SnapshotBytes() const { return snapshots_.load(std::memory_order_relaxed); }
  void AddSnapshotBytes(size_t change) { snapshots_.fetch_add(change, std::memory_order_relaxed); }

  // What the shards' incomplete copies have in tombstones; see tablet/fill/tombstone_bound.h.
  size_t TombstoneBytes() const { return tombstones_.load(std::memory_order_relaxed); }
  void AddTombstoneBytes(size_t change) {
    tombstones_.fetch_add(change, std::memory_order_relaxed);
  }
  // They have taken the server as far past its budget as it may go.
  bool IsOverrun() const;
  // Until then, a fill that is about to free them is worth waiting for.
  void ExpectRoomUntil(Instant until) { room_expected_until_ = until; }
  // One that they overrun before then may still find that it can.
  void AwaitOverrunUntil(Instant until) { overrun_awaited_until_ = until; }
  bool ExpectsRoom(Instant now) const {
    return now < room_expected_until_.load() ||
           (now < overrun_awaited_until_.load() && IsOverrun());
  }

  // The allocator keeps freed pages for a second. If the process is well over its budget, this
  // gives them back at once, which can take milliseconds. Otherwise it costs one system call.
  void TrimHeapIfOverBudget() const;

  // How much address space each shard's store maps.
  static size_t AddressesPerRegion(size_t budget);

 private:
  friend class Arena;
  friend class CopyReservation;
  friend class Reservation;
  friend class Store;

  size_t Taken() const { return Used() + Overhead(); }
  void MeasureOverhead();

  // With new pages, if `kept` has none.
  Region& AddRegion(KeptPages kept);
  bool Warm(Region& region, size_t bytes, size_t bytes_to_come) const;
  // Region::SetTop(), accounted for.
  size_t SetTop(Region& region, size_t top);

  size_t budget_;
  Backing backing_;
  size_t admitted_max_;
  size_t copied_max_;
  std::atomic<size_t> used_ = 0;
  std::atomic<size_t> overhead_ = 0;
  // The part of that for which the data has left room.
  std::atomic<size_t> admitted_overhead_ = 0;
  std::atomic<size_t> reserved_ = 0;
  std::atomic<size_t> reservations_ = 0;
  std::atomic<size_t> incoming_ = 0;
  std::atomic<size_t> awaited_ = 0;
  std::atomic<size_t> queued_ = 0;
  std::atomic<size_t> garbage_ = 0;
  std::atomic<size_t> client_bytes_ = 0;
  std::atomic<size_t> history_ = 0;
  std::atomic<size_t> snapshots_ = 0;
  std::atomic<size_t> tombstones_ = 0;
  std::atomic<Instant> room_expected_until_ = Instant::min();
  std::atomic<Instant> overrun_awaited_until_ = Instant::min();
  RegionList regions_;
  std::unique_ptr<Pager> pager_;
};

}  // namespace gimbal
