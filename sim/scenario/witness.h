#pragma once

#include <map>
#include <memory>
#include <string_view>
#include <vector>

#include "sim/scenario/scenario.h"
#include "sim/scenario/slot_history.h"

namespace gimbal::sim {

// A client that writes transactions to some slots, reads each slot whole, and has a SlotHistory
// judge what it sees. The transactions set, append to and delete strings and large collections.
class Witness {
 public:
  Witness(Scenario& scenario, SlotRange slots);

  // These wait for the answer, and return whether it was a success.
  bool Write(Slot slot);
  bool Look(Slot slot);
  // Stops at the first that fails.
  void WriteSome(size_t count);
  void BeginToWrite(Slot slot) { Send(slot); }
  // Insists on each.
  void LookAtEverySlot();
  Slot AnySlot() { return scenario_.world.random.Between(slots_.first, slots_.last); }

  // The records of a salvage file.
  using Salvage = std::string_view;
  // What the running servers have of a slot: for each write, the records that are left of it.
  struct Stock {
    std::map<WriteId, std::map<std::string, Version>> records;
    // All the records of each copy or entry that has the write, with the pages of collections.
    std::map<WriteId, std::vector<std::string>> runs;
    std::vector<std::set<WriteId>> whole_copies;
  };
  using Stocks = std::map<Slot, Stock>;
  Stocks TakeStock();

  // See SlotHistory.
  void NoteSaved(Instant from, Instant to);
  void NoteLostDisk();
  // Every running server has only just started.
  void NoteLoaded();
  // `stocks` is from just before the order.
  void BeginEra(const Stocks& stocks, Salvage salvage);
  void NoteWholeAsOf(SlotRange slots, Instant moment);

 private:
  std::vector<Effect> DrawEffects(WriteId id);
  Awaited Send(Slot slot);
  // Sends MULTI, the commands and EXEC, and gives the last reply to `done`; empty if none came.
  void Transact(NodeId to, bool read_only, const std::vector<Command>& commands,
                std::function<void(std::string_view)> done);

  Scenario& scenario_;
  const SlotRange slots_;
  Client client_;
  std::map<Slot, SlotHistory> histories_;
  // What the disks last brought. An entry that a new epoch has inherited is in no copy for a while.
  Stocks loaded_;
};

}  // namespace gimbal::sim
