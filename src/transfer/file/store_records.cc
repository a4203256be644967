#include "transfer/file/store_records.h"

#include <absl/container/flat_hash_set.h>

#include <atomic>

#include "command/collection/parts.h"
#include "transfer/cluster/record_loader.h"

namespace gimbal::transfer {
namespace {

class RecordsOfAWindow final : public RecordSource {
 public:
  RecordsOfAWindow(std::span<const Piece> window, double share, Progress& progress)
      : window_(window), progress_(progress) {
    double bytes = 0;
    for (const Piece& piece : window) bytes += static_cast<double>(piece.items.size());
    share_of_a_byte_ = share / std::max(bytes, 1.0);
  }

  uint64_t repeated_keys() const { return repeated_keys_; }

 private:
  struct SlotState {
    SlotItems unread;
    std::vector<uint64_t> key_digests;
  };

  absl::Status NextRun(Slot slot, std::string& run) override {
    SlotState& state = slots_[slot];
    constexpr size_t kRunBytes = 256 * 1024;
    while (run.size() < kRunBytes) {
      const std::string_view records = state.unread.Peek(window_, slot);
      if (records.empty()) break;
      run += records;
      state.unread.Skip(records.size());
    }
    for (std::string_view rest = run; const std::optional<Record> record = TakeRecord(rest);) {
      if (collection::IsLastPartOrWhole(*record))
        state.key_digests.push_back(DigestOf(record->key.bytes));
    }
    if (run.empty()) {
      const std::vector<uint64_t> digests = std::move(state.key_digests);
      repeated_keys_ +=
          digests.size() - absl::flat_hash_set<uint64_t>(digests.begin(), digests.end()).size();
    }
    return absl::OkStatus();
  }
  void OnStored(const Tally& stored, size_t run_bytes) override {
    progress_.Add(share_of_a_byte_ * static_cast<double>(run_bytes), stored.records, stored.bytes);
  }

  const std::span<const Piece> window_;
  Progress& progress_;
  double share_of_a_byte_ = 0;
  std::vector<SlotState> slots_{kSlotCount};
  std::atomic<uint64_t> repeated_keys_ = 0;
};

}  // namespace

absl::StatusOr<Tally> StoreRecords(const Options& options, Windows& windows, Progress& progress) {
  RecordLoader loader(options);
  Tally tally;
  absl::Status status = windows.StoreEach([&](std::span<Piece> window, double share) {
    for (const Piece& piece : window) tally.Add(piece.tally);
    RecordsOfAWindow records(window, share, progress);
    absl::Status loaded = loader.Load(SlotsIn(window), records);
    tally.repeated_keys += records.repeated_keys();
    return loaded;
  });
  if (status.ok()) status = loader.courier().CheckNoneWasUndone();
  if (status.ok()) return tally;
  return status;
}

}  // namespace gimbal::transfer
