#pragma once

// The survey from which a recovery chooses its cuts. See "After a loss" in docs/architecture.md.

#include <vector>

#include "base/fields.h"
#include "base/ids.h"
#include "base/slot.h"
#include "base/time.h"
#include "wire/cluster_map.h"

namespace gimbal {

// One stretch of a slot's log that a shard has, the same for each of these slots: the outcome of
// every write after `since`, up to `through`, and of none later. A shard may have several.
struct Span {
  SlotRange slots;
  Epoch installed{};
  Version since{};
  Version through{};
  // The latest commit point that its pending entries can take it to.
  Version reach{};
  // The last of those entries; 0 if there is none.
  Version log_end{};
  // It has every entry that it acknowledged, which a copy that was loaded after a crash may not.
  bool has_whole_log = false;
  // It has gone past the cut of an earlier recovery.
  bool is_void = false;
  // Only of a span that is partial, void or thinned, and has records: none of them that an earlier
  // recovery has not given up is later than this.
  Version last_write{};
  // When it was at `through`, if it was loaded from a disk; otherwise 0.
  WallMs saved_at = 0;
  // Those that it was installed under, and that the shard's map lacks, since etcd lost them. Their
  // own slots are left out.
  Voids unknown_voids;
  // If the pending entries are of several epochs, the last of the first of those; otherwise 0.
  Version first_epochs_end{};
  // If set, it is whole only in a chain that goes that far; see tablet/fill/thinning.h.
  Version thinned_through{};
  GIMBAL_FIELDS(slots, installed, since, through, reach, log_end, has_whole_log, is_void,
                last_write, saved_at, unknown_voids, first_epochs_end, thinned_through)

  bool Valid() const { return AreWithin(unknown_voids, kAllSlots, installed); }
  bool operator==(const Span&) const = default;
};

// Active coordinator to every shard, while some tablet is unavailable. It is answered only by a
// shard that has this map or a later one.
struct SpanQuery {
  Instant sent_at;
  MapVersion map_version = 0;
  GIMBAL_FIELDS(sent_at, map_version)
};

struct SpanReply {
  SpanQuery query;
  // Of all its copies, in slot order. Two of them have the same slots, or none in common.
  std::vector<Span> spans;
  GIMBAL_FIELDS(query, spans)
};

}  // namespace gimbal
