#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <string>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

// Records that are at hand by slot. It is called as an Errand is, from several threads.
class RecordSource {
 public:
  virtual ~RecordSource() = default;

  // Appends some of the slot's next records, or nothing at its end. The parts of a collection must
  // come in their order. No request has records of two calls.
  virtual absl::Status NextRun(Slot slot, std::string& run) = 0;
  // Some have been stored, which took so many bytes of a run.
  virtual void OnStored(const Tally& /*stored*/, size_t /*run_bytes*/) {}
};

// Has records stored in the cluster. Each request is a SLOTLOAD, and one entry in a tablet's log.
class RecordLoader final : private Errand {
 public:
  explicit RecordLoader(const Options& options);
  // Has the cluster drop the collections of which it has only some parts, if it can be reached.
  // They are hidden, and would keep their memory for minutes.
  ~RecordLoader() override;

  // A collection may go on in a later call. After a failure the loader is of no more use.
  absl::Status Load(std::span<const Slot> slots, RecordSource& source);
  Courier& courier() { return courier_; }

 private:
  struct SlotState {
    std::string run;
    size_t stored_bytes = 0;
    // What the job in flight has of the run.
    size_t sent_bytes = 0;
    Tally sent;
    // By key, how many parts are stored of each collection that has more to come.
    std::map<std::string, uint32_t, std::less<>> unfinished;
  };

  absl::StatusOr<bool> MakeJob(Slot slot, size_t cost, Job& job) override;
  absl::Status OnReply(Slot slot, const RespValue& reply) override;
  void MakeJobOfPart(Slot slot, const Record& part, Job& job);

  const Keep keep_;
  const client::Repeats repeats_;
  // Tells the parts of collections that this sends from those of any other load.
  const uint64_t load_id_;
  Courier courier_;
  std::vector<SlotState> slots_{kSlotCount};
  RecordSource* source_ = nullptr;
};

}  // namespace gimbal::transfer
