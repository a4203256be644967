#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "store/memory/account.h"
#include "store/record/record.h"

namespace gimbal {

// The records that one step of a sweep found in a slot, by their addresses. Listing a record is far
// cheaper than reading it, so a shard makes the list and another thread gathers the records.
//
// The addresses are good until the store next changes or, after Store::PinRecords(), until the pin
// is released. See journal/bulk-data-off-the-shard.md.
class GatherList {
 public:
  // Appends the records as they were when they were listed. For any thread.
  void AppendTo(std::string& out) const;

  size_t RecordCount() const { return records_.size(); }
  // An estimate, made without reading the records.
  size_t Bytes() const { return estimated_bytes_ + copied_.size(); }

 private:
  friend class SlotStore;
  friend class Store;

  // A sweep along the log has to read the records to find them, so it copies them at once.
  std::string copied_;
  std::vector<const char*> records_;
  // Listed records of other versions are left out.
  VersionRange versions_;
  size_t estimated_bytes_ = 0;
  // That of the slot, if any record is listed.
  Account* account_ = nullptr;
};

}  // namespace gimbal
