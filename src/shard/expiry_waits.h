#pragma once

#include <cstddef>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "shard/waitlist.h"
#include "tablet/tablets.h"

namespace gimbal {

// The expired keys that reads have met at a backup. Only a deletion that the owner logs makes a key
// absent, so the backup asks for that and holds the reads. Sending them to the owner is the last
// resort, since stock clients take a MOVED to the owner that they know for a failover.
class ExpiryWaits {
 public:
  ExpiryWaits(Context& context, const SlotTable& slots, Waitlist& waitlist)
      : context_(context), slots_(slots), waitlist_(waitlist) {}

  // Asks for the deletions in that run of records, and returns what the read must wait for. Returns
  // nothing if the owner has not answered in time, or cannot be asked.
  std::optional<Wait> Await(Slot slot, std::string_view deletions);

  // The latest that the owner's wall clock can show, if it has just said that some key lives.
  std::optional<WallMs> TimeAt(NodeId owner) const;

  void OnAppend(const Append& append);
  void OnRefused(NodeId owner, const ExpiryRefused& refused);
  void Advance(Instant now);
  Instant NextDeadline() const { return keys_.empty() ? Instant::max() : next_round_at_; }

 private:
  struct Asked {
    std::string key;
    Instant since;
    Instant next_at;
    bool is_overdue = false;
  };
  struct Reading {
    Instant asked_at;
    WallMs time = 0;
  };
  // By slot and hash. It is ordered so that a simulation can be repeated.
  using Keys = std::map<std::pair<Slot, uint64_t>, Asked>;

  // For any other key, whose answer will make room.
  std::optional<Wait> AwaitRoom() const;
  bool Ask(Slot slot, std::string_view key);
  void Forget(Keys::iterator entry);

  Context& context_;
  const SlotTable& slots_;
  Waitlist& waitlist_;
  Keys keys_;
  size_t bytes_ = 0;
  std::map<ServerId, Reading> readings_;
  Instant next_round_at_;
};

}  // namespace gimbal
