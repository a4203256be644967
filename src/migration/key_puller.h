#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "migration/donor_choice.h"
#include "migration/fill.h"
#include "migration/missed_key.h"

namespace gimbal {

// Priority pulls: fetches the keys that requests are waiting for, each once, in batches.
class KeyPuller {
 public:
  // The server has `shards` shards, which share one budget of pull messages.
  KeyPuller(Context& context, SlotTable& slots, Fills& fills, int shards);

  enum class Use : uint8_t {
    // The key is wanted by a read of that key alone, which a transient record will satisfy.
    kOnce,
    kLasting,
  };

  // Asks for a key of a slot that has a replica. TabletEvents::OnKeyPulled() follows. A key that
  // turns out to be absent is added to the table's AbsentKeys.
  void Want(Slot slot, const MissedKey& key, Use use);
  // Whether so many keys are wanted that no further request should add any. One request can miss a
  // great many, and they stay queued after it times out.
  bool IsFull() const;

  void OnReply(NodeId from, const KeyReply& reply);

  // Call this in every turn. Transient records are kept longer, within a bound, while the requests
  // that they were pulled for may not have run yet.
  void DropTransientRecords(bool requests_are_queued);
  // Sends a batch if one may go now.
  void Advance();
  void Tick(Instant now);
  Instant NextDeadline() const;

 private:
  struct Wanted {
    TabletRef tablet;
    Slot slot = 0;
    MissedKey missed;
    Use use = Use::kLasting;
    // The record should be stored, either for this use or because another is likely.
    bool worth_storing = true;
    // This starts as the copy's `since`, and falls with each donor that has seen no write to the
    // key.
    Version since{};
    Nodes refused;

    size_t MemoryBytes() const { return sizeof(Wanted) + missed.key().bytes.size(); }
  };
  struct Batch {
    uint64_t id = 0;
    NodeId donor;
    Instant sent_at;
    std::vector<Wanted> keys;
  };
  using Batches = std::list<Batch>;

  // Returns the fill that still needs the key. That is null once the replica is gone or the slot is
  // complete, because a reply could then revive a deleted key.
  Fill* StillNeeds(const Wanted& wanted);
  // Returns whether the key was missed lately, and notes that it has been now. It may err either
  // way.
  bool WasMissedLately(const MissedKey& key);
  void Enqueue(Wanted&& wanted);
  void SendBatch(Instant now);
  // Chooses a donor, and leaves in the batch only the keys that should go to that donor now.
  void ChooseDonorAndKeys(Batch& batch);
  bool Suits(const Batch& batch, const Wanted& wanted, const Fill& fill) const;
  void NoteRoundTrip(Duration sample);
  void Settle(Wanted& wanted, NodeId donor, const KeyAnswer& answer);
  void Finish(const Wanted& wanted);
  void Retire(Batches::iterator batch);

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  DonorChoice donors_;
  int batches_per_round_trip_;
  size_t absent_bytes_max_;
  // A record for which there is no room is only kept transiently. If its request may need it in a
  // later turn, the transient records are kept for as long as a request may be held, within this
  // bound.
  size_t transient_bytes_max_;
  std::optional<Instant> keep_transient_until_;

  absl::flat_hash_set<std::pair<Slot, uint64_t>> wanted_;
  size_t wanted_bytes_ = 0;
  // A filter of recent misses: some bits of a key's hash, stored at the index that other bits
  // choose.
  std::vector<uint8_t> missed_lately_;
  // The oldest wanted keys, up to one batch. The others are kept apart, so that making a batch does
  // not take longer when many wait.
  std::vector<Wanted> queued_;
  std::deque<Wanted> backlog_;
  // The keys for which no donor can be asked just now. They are given up at the next tick, and a
  // request that still needs one wants it again.
  std::vector<Wanted> unanswerable_;
  // The batches in flight, oldest first.
  Batches batches_;
  // These two are kept only so that their memory is reused.
  Batches retired_;
  Message pull_{KeyPull{}};
  uint64_t batches_sent_ = 0;
  Instant last_sent_at_;
  Duration round_trip_{};
  Duration timeout_;
};

}  // namespace gimbal
