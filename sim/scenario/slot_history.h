#pragma once

// The judge of recoveries, for one slot. It knows only what clients sent and got back, and what
// the servers held whenever an operator ordered a recovery. Two things must be true of every state
// that a client sees:
//
//  1. It is the result of a prefix of the slot's history, followed by the writes of later epochs.
//  2. It has every write that a present disk or member had, unless that write was salvaged.

#include <cstddef>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"

namespace gimbal::sim {

// Counts a slot's writes from 0, in the order in which they were sent.
using WriteId = size_t;

// A slot's values by name. A collection's elements are named "collection/element".
using SlotContents = std::map<std::string, std::string>;

struct Effect {
  enum class Kind : uint8_t { kSet, kAppend, kErase };

  Kind kind = Kind::kSet;
  // Erasing a collection erases its elements.
  std::string name;
  std::string value;
};

// One atomic read of a whole slot. Every write leaves a key of its own, which has its version.
struct SlotView {
  Instant asked_at;
  std::map<Version, WriteId> writes;
  SlotContents contents;
};

// What the running servers have of a slot's writes, and what the operator has saved of them.
struct Holdings {
  std::set<WriteId> held;
  // The writes of each copy that is complete.
  std::vector<std::set<WriteId>> whole_copies;
  std::set<WriteId> salvaged;
};

class SlotHistory {
 public:
  explicit SlotHistory(Slot slot) : slot_(slot) {}

  size_t size() const { return writes_.size(); }
  WriteId OnSent(std::vector<Effect> effects, Instant now);
  void OnAcknowledged(WriteId id, Instant now);
  void OnRefused(WriteId id) { writes_[id].is_refused = true; }
  // What that write set, and nothing that was sent after it has touched.
  std::vector<Effect> LastingSetsOf(WriteId id) const;
  // Throws Failure unless the view keeps both rules.
  void OnSeen(const SlotView& view, Instant now);

  // The disks have had their time for whatever clients were told in this stretch.
  void NoteSaved(Instant from, Instant to);
  // These writes have just been loaded from disks, so they are owed until a disk is lost.
  void NoteLoaded(const std::set<WriteId>& loaded);
  void NoteLostDisk();
  // An operator's order was accepted. Only here may the slot lose a write.
  void BeginEra(const Holdings& holdings);
  // That order said that the slot is whole as of then.
  void NoteWholeAsOf(Instant moment);

 private:
  // Counts the accepted orders.
  using Era = size_t;

  // Something that a client was told: that a write is done, or what the whole slot held.
  struct Answer {
    Era era = 0;
    Instant at;
    // Oldest first. A view has all that the slot had, and an acknowledgement only its own write.
    std::vector<WriteId> writes;
    bool is_view = false;
    // It must stay true until a disk is lost; or until the next order.
    bool is_saved = false;
    bool is_promised = false;
    // An order since then may have made it untrue.
    bool is_in_doubt = false;
  };

  struct Write {
    std::vector<Effect> effects;
    Era era = 0;
    Instant sent_at;
    bool is_refused = false;
    // As first seen: its version, and the writes before it.
    std::optional<std::pair<Version, std::vector<WriteId>>> place;
    // A client knows of it, and it must be served or salvaged.
    bool is_owed = false;
    bool is_on_a_disk = false;
    // One complete copy has it, so salvaging it is not enough.
    bool must_be_served = false;
    bool is_salvaged = false;
  };

  bool Keeps(const std::vector<WriteId>& state, const Answer& answer) const;
  void ExpectContents(const std::vector<WriteId>& state, const SlotContents& seen) const;
  void ExpectPrefix(const std::vector<WriteId>& state, const SlotView& view);
  void ExpectNoLoss(const std::vector<WriteId>& state, Instant asked_at) const;

  const Slot slot_;
  Era era_ = 0;
  std::vector<Write> writes_;
  std::vector<Answer> answers_;
};

}  // namespace gimbal::sim
