#pragma once

#include <absl/container/inlined_vector.h>

#include <memory>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "persistence/log_format.h"
#include "replication/slots/copy.h"
#include "store/store.h"

namespace gimbal {

// Rebuilds copies from the items of a stream, which may begin anywhere and have gaps.
class Replay {
 public:
  // ONCE records that have expired by `now` are left out, since their erasure is not logged.
  Replay(Store& store, WallMs now) : store_(store), now_(now), slots_(kSlotCount) {}

  // Applies the items of one block. Returns false if they are malformed, which counts as a gap.
  bool Take(std::string_view items, StreamPosition position);

  // Reports that items are missing here. The copies then stay as they are until their next images.
  void Gap();

  // Returns the incarnations that left exactly this state. There are none unless the last item
  // closed the stream and no copy is missing or behind.
  std::vector<ServerId> HeirOf() const { return closed_.value_or(item::Closed{}).incarnations; }
  std::vector<std::unique_ptr<Copy>> TakeCopies();

 private:
  using Copies = absl::InlinedVector<std::unique_ptr<Copy>, 1>;

  void PrefetchAhead() const;
  bool ReplayAhead();

  bool On(const item::Image& image);
  bool On(const item::Swept& swept);
  bool On(const item::Applied& applied);
  bool On(const item::Advanced& advanced);
  bool On(const item::Dropped& dropped);
  bool On(const item::Closed& closed);

  // Returns the copy if it has a finished image and has missed nothing since, and otherwise null.
  Copy* Following(const CopyName& name) const;
  Copy* BeingSwept(const CopyName& name) const;
  void Restore(std::string_view run, Copy& copy) const;
  void Remove(const CopyName& name);
  void RestoreTails();
  void Finish(std::unique_ptr<Copy> copy);

  Store& store_;
  WallMs now_;
  std::vector<Copies> slots_;
  std::vector<std::pair<StreamPosition, Item>> ahead_;
  // The image that is being read is one of these two. A complete copy that has missed nothing
  // already equals its next image, so only the place of that is noted, and no memory is needed.
  std::unique_ptr<Copy> sweep_;
  std::optional<std::pair<CopyName, StreamPosition>> redundant_sweep_;
  StreamPosition item_position_ = 0;
  // Counts the gaps, from 1.
  uint64_t run_ = 1;
  std::optional<item::Closed> closed_;
};

}  // namespace gimbal
