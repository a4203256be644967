#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <string>
#include <vector>

#include "command/transaction.h"
#include "migration/missed_key.h"
#include "replication/admission.h"
#include "replication/replica.h"
#include "replication/slots/slot_table.h"
#include "replication/slots/transient_records.h"
#include "store/deletion_counts.h"

namespace gimbal {

// One run of a command at a member, and the account of what it touched, from which the caller
// decides what its reply must wait for. Reused, so that a read allocates nothing.
class SlotTransaction final : public Transaction {
 public:
  enum class View {
    // Only an owner may read past pending entries, and only past those that it ordered itself:
    // nobody else can have seen them commit.
    kCommitted,
    kLatest,
  };

  SlotTransaction(Context& context, SlotTable& slots)
      : context_(context),
        slots_(slots),
        deletions_(slots.deletions()),
        transient_records_(slots.transient_records()) {}

  void Begin(const Replica& replica, Slot slot, const Copy& copy, View view);

  uint64_t StampOf(const Key& key) override;
  std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                               absl::FunctionRef<void(const Record&)> visit) override;
  KeyCount CountKeysToEndOfTablet() override;
  uint32_t ScanPositionOf(const Key& key) const override {
    return copy_->records->IndexHashOf(key);
  }
  void NoteExpiry(const Key& key) override {
    if (key.space == KeySpace::kUser) expired_.emplace_back(key.bytes);
  }
  bool MayStoreCollections() override;
  size_t WrittenBytes() const override { return written_bytes_; }
  void DiscardWrites() override;
  size_t Savepoint() const override { return writes_.size(); }
  void RollBackTo(size_t savepoint) override;
  Version WriteVersion() const override { return Next(replica_->last()); }
  WallMs Now() const override;
  const Clock& clock() const override { return context_.clock; }

  // The keys that were needed and have not arrived. If there are any, the run must be discarded.
  const std::vector<MissedKey>& missed() const { return missed_; }
  // The run must also be discarded if it scanned a slot that is still filling, or counted keys
  // before the epoch started.
  bool missed_slot() const { return missed_slot_; }

  // Whether the command read any key. A plain SET does not.
  bool looked_up() const { return looked_up_; }

  // The lookups of users' keys, by whether the key was there.
  uint32_t hits() const { return hits_; }
  uint32_t misses() const { return misses_; }
  // The keys that it deleted because they had expired.
  uint32_t expired_keys() const { return expired_keys_; }

  // The newest pending entry that the command read, if any.
  Version depends_on() const { return depends_on_; }

  // Reading an expired record is a write too: only a logged deletion makes it absent.
  bool wrote() const { return !writes_.empty(); }
  // What the entry would ask of each member's memory.
  Demand MemoryDemand();
  Entry TakeEntry();

 private:
  struct KeyHash {
    size_t operator()(const Key& key) const { return HashOf(key); }
  };

  std::optional<Record> DoGet(const Key& key, Version since) override;
  void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
             Growth growth) override;
  void DoDelete(const Key& key) override;

  std::optional<Record> Find(const Key& key, Version since);
  std::optional<Record> FindStored(const Key& key, Version since);
  // Returns the key's live record from before this transaction, if this shard has it.
  std::optional<Record> FindReplaced(const Key& key) const;
  // Adds the keys that only pending entries have, and whose hashes are from `from` up to `end`.
  void AddPendingKeys(uint64_t from, uint64_t end, std::vector<Key>& keys);
  void Write(const Record& record);
  void IndexWrites();

  Context& context_;
  const SlotTable& slots_;
  DeletionCounts& deletions_;
  const TransientRecords& transient_records_;
  const Replica* replica_ = nullptr;
  const Copy* copy_ = nullptr;
  Slot slot_ = 0;
  View view_ = View::kLatest;
  // The clock is read when it is first needed, and most commands never need it.
  mutable WallMs now_ = 0;

  std::vector<MissedKey> missed_;
  bool missed_slot_ = false;
  bool looked_up_ = false;
  uint32_t hits_ = 0;
  uint32_t misses_ = 0;
  uint32_t expired_keys_ = 0;
  Version depends_on_{};
  // The writes, one encoded record each. Overwritten ones stay, since views of them may be in use.
  std::vector<std::string> writes_;
  // Brought up to date only when needed, which for a plain SET is never.
  absl::flat_hash_map<Key, size_t, KeyHash> latest_write_;
  size_t writes_indexed_ = 0;
  size_t written_bytes_ = 0;
  // The keys that it deleted, or took fields from, because those had expired.
  std::vector<std::string> expired_;
  // It has put a record that may add to users' data, as a tombstone or a ONCE record does not.
  bool stored_ = false;
};

}  // namespace gimbal
