#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <utility>
#include <vector>

#include "tablet/fill/donor_choice.h"
#include "tablet/fill/fill.h"
#include "tablet/slots/missed_key.h"

namespace gimbal {

// Priority pulls: fetches the keys that requests are waiting for, each once, in batches.
class KeyPuller {
 public:
  // `shards` of this server pull side by side, and share one allowance of messages.
  KeyPuller(Context& context, SlotTable& slots, Fills& fills, int shards);

  enum class Use : uint8_t {
    // By a read of this key alone, which a glimpse will satisfy.
    kOnce,
    kLasting,
  };

  // The slot must have a replica. TabletEvents::OnKeyPulled() follows; a key that turns out to be
  // absent joins the table's AbsentKeys.
  void Want(Slot slot, const MissedKey& key, Use use);
  // No further request should want any. One can miss a great many, and they outlast its time-out.
  bool IsFull() const;

  void OnReply(NodeId from, const KeyReply& reply);

  // Called in every turn. Glimpses are kept longer, within a bound, while the requests that they
  // were pulled for may not have run yet.
  void EndGlimpses(bool requests_are_queued);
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
    // For this use, or for a likely next one.
    bool worth_storing = true;
    // Starts as the copy's, and falls with each donor that has seen no write to the key.
    Version since{};
    uint64_t copy = 0;
    Version shrunk_to{};
    Nodes refused;
    // Its pull has timed out, so it is not asked for again. An answer that comes late still counts.
    bool given_up = false;

    size_t MemoryBytes() const { return sizeof(Wanted) + missed.key().bytes.size(); }
  };
  struct Batch {
    uint64_t id = 0;
    NodeId donor;
    Instant sent_at;
    std::vector<Wanted> keys;
  };
  using Batches = std::list<Batch>;

  // Null once the replica is gone, or the slot is complete or has begun again: a reply would then
  // revive deletions.
  Fill* StillNeeds(const Wanted& wanted);
  // Notes that it has been now. It may err either way.
  bool WasMissedLately(const MissedKey& key);
  void Enqueue(Wanted&& wanted);
  void SendBatch(Instant now);
  // Of the batch's keys, leaves those that should go now to the donor that it chooses.
  void ChooseDonorAndKeys(Batch& batch);
  bool Suits(const Batch& batch, const Wanted& wanted, const Fill& fill) const;
  void AskAboutDoubtedSlots(Instant now);
  // Every live holder has refused a key of the slot.
  void ConfirmDoubtedLoss(Fill& fill, Slot slot);
  void NoteRoundTrip(Duration sample);
  void Settle(Wanted& wanted, NodeId donor, const KeyAnswer& answer);
  // Stores those of the pages that a pull of their own would. The others get one if they are
  // missed.
  void StorePath(Fill& fill, Slot slot, std::string_view path);
  void Finish(const Wanted& wanted);
  void Retire(Batches& from, Batches::iterator batch);

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  DonorChoice donors_;
  int batches_per_round_trip_;
  size_t absent_bytes_max_;
  // A record for which there is no room is only glimpsed. If its request may need it in a later
  // turn, the glimpses are kept for as long as a request may be held, within this bound.
  size_t glimpse_bytes_max_;
  std::optional<Instant> keep_glimpses_until_;

  absl::flat_hash_set<std::pair<Slot, uint64_t>> wanted_;
  size_t wanted_bytes_ = 0;
  // Some bits of a key's hash, at the place that others choose.
  std::vector<uint8_t> missed_lately_;
  // The oldest, up to a batch of them. Making a batch must not take longer for those behind.
  std::vector<Wanted> queued_;
  std::deque<Wanted> backlog_;
  // No donor can be asked just now; given up at the next tick, and wanted again if still needed.
  std::vector<Wanted> unanswerable_;
  // In flight, oldest first.
  Batches batches_;
  // Timed out, oldest first.
  Batches overdue_;
  // These two are kept for their memory.
  Batches retired_;
  Message pull_{KeyPull{}};
  uint64_t batches_sent_ = 0;
  Instant last_sent_at_;
  Duration round_trip_{};
  Duration patience_;
};

}  // namespace gimbal
