#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "command/table.h"
#include "transfer/cluster/slot_batches.h"
#include "transfer/cluster/slot_queues.h"
#include "transfer/sink.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

// How much is read ahead of the cluster at first, and of any one slot.
inline constexpr size_t kReadAheadBytes = 8 * 1024 * 1024;

// Gathers records and commands by slot, and has them stored in the cluster. After a failure to
// store, it is of no more use.
class RecordSink final : public Sink {
 public:
  enum class Sends : uint8_t {
    kWhenFull,
    // What does not fit in memory waits in a ScratchFile.
    kOnlyWhenFlushed,
  };

  explicit RecordSink(const Options& options, Sends sends = Sends::kWhenFull);
  // Has the cluster drop the collections of which it has only some parts, if it can be reached.
  // They are hidden, and would keep their memory for minutes.
  ~RecordSink() override;

  // The parts of a collection must come in their order.
  absl::Status Add(const Record& record) override;
  // MSET, DEL and UNLINK may have keys in several slots.
  absl::Status AddCommand(Args args) override;
  // The same, after IdentifyWrite(). If a server refuses it, the error names the line.
  absl::Status AddWrite(const Command& command, Args args, uint64_t line);
  // Of the commands that `add` adds, those of one slot run as one transaction, unless they are more
  // than a server takes in one.
  absl::Status AddTogether(absl::FunctionRef<absl::Status()> add);

  const CourierOptions& cluster() const { return cluster_; }
  // What a flush would send, once nothing more is to be added.
  std::vector<Slot> WaitingSlots() { return queues_.Seal(); }
  absl::StatusOr<std::string> WaitingItems(Slot slot) const {
    std::string items;
    if (absl::Status read = queues_.Copy(slot, items); !read.ok()) return read;
    return items;
  }

  // Returns when all that was added is stored. `on_progress` gets the share of it that is.
  absl::Status Flush(std::function<void(double done)> on_progress = nullptr);

 private:
  // A slot that is being sent.
  struct Sending {
    std::string items;
    size_t stored = 0;
    // Commands go one at a time up to here.
    size_t alone_until = 0;
    Batch batch;
  };

  absl::Status AddForEachKey(const Command& command, Args args, uint64_t line);
  // Queues `item_`.
  absl::Status Push(Slot slot);
  absl::Status MakeRoom();
  absl::StatusOr<std::optional<Courier::Job>> NextJob(Slot slot, size_t cost);
  absl::Status OnReply(Slot slot, const RespValue& reply);

  const CourierOptions cluster_;
  const Keep keep_;
  const Sends sends_;
  // Tells the parts of collections that this sends from those of any other load.
  const uint64_t load_id_;
  Courier courier_;

  SlotQueues queues_;
  std::string item_;
  size_t memory_max_;
  bool has_a_full_slot_ = false;
  // Within AddTogether(), the slots that have a command.
  std::optional<absl::flat_hash_set<Slot>> together_;

  std::map<Slot, Sending> sending_;
  absl::Status failure_;
  uint64_t requests_ = 0;
  // The keys of the collections that have begun to arrive, and have not ended.
  std::set<std::string> unfinished_;
  // Since the last flush.
  uint64_t added_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  std::function<void(double)> on_progress_;
};

}  // namespace gimbal::transfer
