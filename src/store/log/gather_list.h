#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "store/log/segment_view.h"
#include "store/memory/account.h"
#include "store/record/record.h"

namespace gimbal {

// The records that one step of a sweep found in a slot: whole segments, or single records by their
// addresses. Listing is far cheaper than reading, so a shard makes the list and another thread
// gathers the records.
//
// The list is good until the store next changes or, after Store::PinRecords(), until the pin is
// released. See journal/bulk-data-off-the-shard.md.
class GatherList {
 public:
  // Appends the records as they were when they were listed. For any thread.
  void AppendTo(std::string& out) const;

  // Of those that are listed singly.
  size_t RecordCount() const { return records_.size(); }
  // An estimate, made without reading the records.
  size_t Bytes() const { return estimated_bytes_ + copied_.size(); }

 private:
  friend class SlotStore;
  friend class Store;

  // A part of a segment has to be read to find its records, so they are copied at once.
  std::string copied_;
  std::vector<SegmentView> segments_;
  std::vector<const char*> records_;
  // Listed records of other versions are left out.
  VersionRange versions_;
  size_t estimated_bytes_ = 0;
  // That of the slot, if anything may be listed.
  Account* account_ = nullptr;
};

}  // namespace gimbal
