#pragma once

#include <set>
#include <vector>

#include "disk/stream_writer.h"
#include "tablet/slots/slot_table.h"
#include "wire/sync_messages.h"

namespace gimbal {

// A partial copy's writes build on the earlier ones, its base, which other shards have. If the
// power failed before any of those had synced the base, the copy would lie above a gap. So it is
// logged as provisional, which a load leaves out, until one of them says that it has. This asks
// them.
class Bases {
 public:
  Bases(Context& context, SlotTable& slots, StreamWriter& stream)
      : context_(context), slots_(slots), stream_(stream) {}

  // For a partial copy that has just been started or loaded.
  void Await(const Copy& copy);
  void OnReply(NodeId from, const SyncReply& reply);
  void Advance(Instant now);
  Instant NextDeadline() const { return awaited_.empty() ? Instant::max() : next_query_at_; }
  // Some member's copy has waited so long that the other disks must be in trouble.
  bool AnyOverdue() const;

 private:
  struct Awaited {
    CopyName copy;
    Instant since;
    Instant first_asked_at = Instant::max();
    // In the round that is under way.
    bool is_asked = false;
  };

  // Null if the copy has gone, or needs no answer any more.
  Copy* Waiting(const Awaited& awaited) const;
  // Returns whether it was the last of its round.
  bool AskNextBatch();
  void Keep(Copy& copy, Copy::Base base, item::Kept& kept) const;
  void Log(const item::Kept& kept);

  Context& context_;
  SlotTable& slots_;
  StreamWriter& stream_;
  std::vector<Awaited> awaited_;
  // An answer about any of these lets the next batch go.
  std::set<LogPoint> batch_;
  size_t batch_size_ = 0;
  Instant next_query_at_;
  Duration query_interval_{};
};

}  // namespace gimbal
