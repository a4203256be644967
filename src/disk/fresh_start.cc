#include "disk/fresh_start.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal {
namespace {

// Answers count for no longer, since those disks may fail too. The scribe tries once a second.
constexpr Duration kInquiryLasts = 2500ms;

}  // namespace

bool FreshStart::IsSafe(Instant now) {
  if (!inquiry_ || now - inquiry_->began_at > kInquiryLasts) {
    inquiry_.emplace(Inquiry{now, {}, DiskCounts(context_, /*has_a_disk=*/true)});
    for (const Replica& replica : tablets_.replicas().All()) {
      inquiry_->ends.push_back({replica.ref().slots, replica.last()});
    }
  }
  // Each is asked about, even if an earlier one has no answer yet.
  const auto unsaved = std::ranges::count_if(
      inquiry_->ends, [this](const LogPoint& end) { return !IsSavedTwice(end); });
  inquiry_->counts.Flush();
  return (unsaved == 0 && HoldsOnlyThoseTablets()) || Planted("disk.starts_afresh_unasked");
}

// DiskCounts asks this shard too, whose own word must not count.
void FreshStart::OnReply(NodeId from, const SyncReply& reply) {
  if (inquiry_ && from.server != context_.self.server) inquiry_->counts.OnReply(from, reply);
}

bool FreshStart::IsSavedTwice(const LogPoint& end) {
  const Epoch epoch = EpochOf(end.version);
  const Replica* replica = tablets_.slots()[end.slots.first].replica;
  const Tablet* tablet = context_.map.FindTablet(end.slots.first);
  if (replica == nullptr || replica->ref() != TabletRef{end.slots, epoch} || tablet == nullptr ||
      tablet->epoch != epoch || !tablet->IsSettled()) {
    return false;
  }
  // Servers of 0.2.0 take a version that they are asked about for committed.
  if (end.version > std::max(replica->commit(), StartOf(epoch))) return false;
  WrittenSlots::Range writes;
  writes.slots = end.slots;
  writes.epoch = epoch;
  writes.last = end.version;
  return inquiry_->counts.Count(writes).value_or(0) >= 2;
}

// No copy of a donor, from the disk, or of a tablet that has come since.
bool FreshStart::HoldsOnlyThoseTablets() const {
  size_t asked_about = 0;
  for (const LogPoint& end : inquiry_->ends) asked_about += end.slots.Size();
  size_t copies = 0;
  for (const Slot slot : kAllSlots.Each()) {
    const Copy* copy = tablets_.slots()[slot].copy.get();
    for (; copy != nullptr; copy = copy->older.get()) ++copies;
  }
  return copies == asked_about;
}

}  // namespace gimbal
