#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "store/index/slot_index.h"
#include "store/kept_slot.h"
#include "store/log/gather_list.h"
#include "store/log/slot_log.h"
#include "store/memory/account.h"
#include "store/record/record.h"
#include "store/review_list.h"

namespace gimbal {

struct DigestPart {
  uint64_t sum = 0;
  // The hash at which the next part begins, if there is one.
  std::optional<uint32_t> next;
};

class Store;

// A place in a sweep of one SlotStore. Zero is the beginning of its log.
enum class LogCursor : uint64_t {};

// The records of one slot: a log of segments, and an index over them. Made by Store, and changed
// only by its shard's thread. Views that it returns last until it or its Store next changes.
// Other threads may call Find() and Prefetch() under the slot's latch, so every public method that
// changes the index or the log must take that.
// Storing never fails; callers admit new data against MemoryPool::Room().
class SlotStore {
 public:
  // Frees everything at once; Store::Discard() does it in slices.
  ~SlotStore();

  // With the secret that its Store had when it was made.
  uint32_t IndexHashOf(const Key& key) const { return gimbal::IndexHashOf(secret_, key); }
  bool HashesLike(const SlotStore& other) const { return secret_ == other.secret_; }

  // Finds kept tombstones too.
  std::optional<Record> Find(const Key& key) const;

  // Starts fetching what a Find(), or a Merge() or an Apply(), of each key will touch.
  enum class Purpose : uint8_t { kFind, kMerge };
  struct Probe {
    const SlotStore* store;
    uint32_t index_hash;
  };
  static void Prefetch(std::span<const Probe> probes, Purpose purpose);

  // Keeps whichever version is higher, so records may arrive twice or in any order. A winning
  // tombstone removes the key, and itself stays only while tombstones are kept. Copies the bytes.
  void Merge(const Record& record);

  // Merge() for each record of a log entry; stops and returns false if the run is malformed.
  // It writes over an older record of the same size, which leaves nothing to clean; a sweep that
  // has passed there misses the write, so its reader must follow the log too.
  bool Apply(std::string_view run);

  // Merge() for a long run of records that are mostly new. The others are stored too, as garbage.
  // It takes the blocks that the run has been lent, which must have been filled.
  void MergeBulk(BulkRun& run);
  // Does nothing, and returns false, if the run is malformed.
  bool MergeBulk(std::string_view run);

  // Apply() for a store that is being loaded, of a valid run. The index grows in large steps, until
  // EndRestoring() trims it.
  void Restore(std::string_view run);
  void EndRestoring() { index_.Trim(); }

  // Forgets the key whatever its version, leaving no tombstone.
  void Erase(const Key& key);

  // Off at first. Once switched off, tombstones are no longer found or exported, and their memory
  // goes back in the background.
  void KeepTombstones(bool keep);
  // Erases some of the tombstones up to that version, kept or not, in one short slice. Returns true
  // when it has come to the first later one. One that the cleaner has moved behind that stays.
  bool EraseTombstones(Version through);
  // They are a good part of the slot, or the pool is full.
  bool AreTombstonesABurden() const;
  size_t TombstoneBytes() const { return log_.TombstoneBytes(); }

  // A hint that about this many records are coming, so that the index need not grow in steps.
  // A large index takes several calls to get ready.
  void Expect(size_t records);

  // Appends to `out` the current records (kept tombstones too) that lie at or after `cursor` and
  // are among `versions`, looking at about `bytes_max` of the log, and moves the cursor on.
  // Returns true at the end of the log. Nothing is kept between calls: new and cleaned records only
  // ever go to the end, so a sweep that ends has seen every record that is current at that moment.
  // Any cursor value is safe to pass.
  bool Export(LogCursor& cursor, size_t bytes_max, VersionRange versions, std::string& out) const;
  // The same, but it lists whole segments without reading them. It also takes the cursor of a sweep
  // by hash, whose records it lists singly. `list` must be empty.
  bool Export(LogCursor& cursor, size_t bytes_max, VersionRange versions, GatherList& list);

  // A cursor for a sweep in the order of the index, which is far cheaper for MergeBulk(), and
  // which the cleaner cannot lengthen. It sees every record that is current from its start to its
  // end, but may miss any that comes meanwhile.
  LogCursor StartOfSweepByHash() const;

  // Visits about `count` live records of users in the order of IndexHashOf(), from `hash_from`.
  // Returns where to go on, or nothing at the end. Every copy of a slot has the same order, so a
  // scan may continue at another server.
  std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                               absl::FunctionRef<void(const Record&)> visit) const;

  // The same with the pages of their collections, and with each record's hash.
  std::optional<uint32_t> ScanWithPages(
      uint32_t hash_from, size_t count,
      absl::FunctionRef<void(uint32_t hash, const Record&)> visit) const;

  // Whether VisitExpired() may find anything; cheap.
  bool MayHaveExpired(WallMs now) const { return log_.EarliestExpiry() <= now; }

  // Visits some records whose FirstExpiryIn() is by `now`, in one short slice; repeated calls go
  // round them all. Changes nothing visible: expiry is a deletion that the owner logs. `visit` must
  // not change the store.
  void VisitExpired(WallMs now, absl::FunctionRef<void(const Record&)> visit);
  // Whether the last such call stopped short of the end of the log.
  bool InRoundOfExpiry() const { return log_.InRoundOfExpiry(); }

  ReviewList& review_list() { return review_list_; }

  // Of users' keys, without tombstones.
  size_t RecordCount() const { return account_.Own().records; }
  size_t ExpiringRecordCount() const { return expiring_records_; }
  size_t KeyValueBytes() const { return key_value_bytes_; }
  // With tombstones and ONCE records: what a copy of this slot should Expect().
  size_t IndexSize() const { return index_.Size(); }
  // Segments and index.
  size_t MemoryBytes() const { return account_.Own().held_bytes; }
  // The same without the garbage, and so about what another copy would need.
  size_t NeededBytes() const { return MemoryBytes() - account_.Own().GarbageBytes(); }

  // Of users' live records, versions included, whatever their order. Reads them all.
  uint64_t Digest() const { return DigestOfPart(0, SIZE_MAX).sum; }
  // Of the records that Scan() would visit. The parts add up to the whole.
  DigestPart DigestOfPart(uint32_t hash_from, size_t count) const;

  // For Store::Leave(). No other thread may be reading its records.
  KeptSlot Describe(Slot slot);

 private:
  friend class SlotBuilder;
  friend class SlotSnapshots;
  friend class Store;

  SlotStore(Store& store, Account account, SlotLatch& latch);

  void Adopt(const KeptSlot& kept);
  bool HashesAsItsIndexDid() const;
  void RebuildIndex(const KeptSlot& kept);

  IndexEntry* Lookup(const Key& key, uint32_t hash) const;
  bool ListByHash(uint64_t& position, size_t bytes_max, GatherList& list) const;
  void TakeAsSegment(BulkRun::Piece& piece, std::span<const BulkRun::Entry> entries);
  // For a record that is in the log and counted: it, or another of its key, is retired.
  void IndexOrRetire(uint32_t hash, Location at);
  bool Replaces(const Record& record, Location old_at) const;
  // `entry` is the key's, if it has one.
  void Merge(const Record& record, uint32_t hash, SlotLog::Outlook outlook, IndexEntry* entry);
  void Retire(Location location);
  void Count(const Record& record, int sign);
  void Count(const BulkRun::Piece& piece);

  // Copies the survivors of a few wasteful segments to the end of the log, which frees those.
  // Returns what that cost, in records.
  size_t Clean(WasteBar bar);
  bool InCleaningPass() const { return log_.InCleaningPass(); }
  // The same for a few segments that make the table of descriptors too long.
  size_t Pack();
  size_t MoveSurvivors(const SlotLog::Victims& victims, SlotLog::Outlook outlook);

  // Frees one block. Returns false if there are none left.
  bool FreeSome() { return index_.FreeSome() || log_.FreeSome(); }

  Account account_;
  const HashSecret secret_;
  ReviewList review_list_;
  SlotIndex index_;
  SlotLog log_;

  SlotLatch& latch_;
  size_t key_value_bytes_ = 0;
  size_t expiring_records_ = 0;
  Store* store_;  // Null once discarded.
  // In the store's list, which does not have a slot that is still being built.
  std::optional<uint32_t> place_;
  uint32_t snapshots_ = 0;
};

}  // namespace gimbal
