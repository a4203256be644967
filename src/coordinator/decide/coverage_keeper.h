#pragma once

#include <map>
#include <set>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/ledger/schema.h"
#include "wire/coverage.h"

namespace gimbal::coordination {

// Keeps the map's coverage: see wire/coverage.h, and journal/sweeps-cover-lost-slots.md.
//
// Invariant: if a map of the last kSweepRestMax has shown an address as a slot's primary, then that
// address is the primary or covers the slot, or else it has passed the slot to a node that every
// such map has shown as a primary, and that no sweep had reached by then.
//
// For each kind of sweep, a loss of slots goes through these states:
// - Unjudged: it is recorded with the change that causes it, and is covered.
// - Harmless: reports show that it hides the slots from no sweep. It is forgotten.
// - Kept: they do not. It is covered until such sweeps have rested for kSweepRestMax.
class CoverageKeeper {
 public:
  CoverageKeeper(const Context& context, const Notes& notes);

  // Must come after a batch's last decision: only recorded maps are shown to clients.
  void NoteLosses();
  void Review();

 private:
  // The primary of some slots, as of the last batch.
  struct Shown {
    SlotRange slots;
    ServerId server;
    ClientAddress address;
  };

  struct UnjudgedLoss {
    Sweep sweep{};
    Shown lost;
    ServerId gainer;
    // Every recent map has shown it as a primary.
    bool gainer_is_known = false;
    // The first map that has it.
    MapVersion version = 0;
    Instant at;
  };

  struct Kept {
    SlotSet slots;
    Instant last_loss_at;
  };

  enum class Verdict : uint8_t { kUnjudged, kHarmless, kKept };

  std::vector<Shown> ListShown() const;
  void NoteNewPrimaries(const std::vector<Shown>& shown);
  Instant SweptAt(Sweep sweep) const;
  bool IsRecent(Instant at) const { return at > context_.clock.Now() - kSweepRestMax; }
  Verdict Judge(const UnjudgedLoss& loss) const;
  void PutCoverage(const std::set<ClientAddress>& changed);
  void PutNote();

  const Context& context_;
  std::vector<Shown> shown_;
  // Of the draft's map, which counts its changes.
  MapVersion shown_as_of_;
  // Primaries that a recent map has not shown, and when they were first shown.
  std::map<ServerId, Instant> new_primaries_;
  // What an earlier coordinator had heard: servers that have died since cannot repeat it.
  BySweep<Instant> swept_before_term_{Instant::min(), Instant::min()};
  std::vector<UnjudgedLoss> unjudged_;
  BySweep<std::map<ClientAddress, Kept>> kept_;
  std::string note_;
};

}  // namespace gimbal::coordination
