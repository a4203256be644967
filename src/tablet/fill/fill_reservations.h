#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "tablet/fill/fill.h"
#include "tablet/fill/queued_waves.h"

namespace gimbal {

// Reserves the memory for each of a shard's fills. A fill asks a holder of a complete copy how
// large the tablet is, and reserves what this shard lacks of that.
//
// - Writes cannot take the memory of a granted reservation. It lasts as long as its fill, unless
//   the map comes to say that the repair cannot end, or the server fills up before it has begun.
// - A fill whose reservation is refused stores no pulled records. It still follows the log and
//   serves requests, and the coordinator looks for a server that has the room.
// - While no holder answers, a fill goes on without a reservation. The holders may be of an older
//   format, or the data may be lost, which only pulling can show.
class FillReservations {
 public:
  FillReservations(Context& context, SlotTable& slots, Fills& fills)
      : context_(context), slots_(slots), fills_(fills) {}

  void OnQuery(NodeId from, const SizeQuery& query);
  void OnReply(const SizeReply& reply);
  // Measures the copies of these tablets that this shard keeps without being a member: as a donor,
  // or loaded from its disk.
  void OnMapChanged(std::span<const Tablet> changed);
  // The shard has been installed as a member of this tablet.
  void Begin(const TabletRef& tablet);
  void Tick(Instant now);

  // For the coordinator: the copies that this shard is filling, and those that it keeps.
  std::vector<CopySize> CopySizes() const;

 private:
  // Grants its reservation if that fits now, and asks for its size if that is due.
  void Review(Fill& fill, Instant now);
  bool HoldsRoomInVain(const Fill& fill, const Tablet& tablet) const;
  bool IsPutOff(const Fill& fill) const;
  void TryToGrant(Fill& fill, const Tablet& tablet, Instant now) const;
  void CountTheNextWave();
  void StandBy(Instant now);
  void Ask(Fill& fill, Instant now);
  size_t CountCompleteCopies(const Fill& fill) const;
  uint64_t BytesHeld(SlotRange slots) const;

  Context& context_;
  SlotTable& slots_;
  Fills& fills_;
  QueuedWaves queued_{context_};
  // By first slot.
  std::map<Slot, CopySize> kept_;
  // By first slot: what this shard is to get in the next wave of a move.
  std::map<Slot, uint64_t> coming_next_;
  size_t loaded_when_measured_ = 0;
  Instant next_measuring_at_;
  Instant next_freeing_at_;
  // Nothing until it has joined, and never once it has held anything.
  std::optional<Instant> stands_by_from_;
};

}  // namespace gimbal
