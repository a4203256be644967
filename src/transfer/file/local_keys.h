#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdlib>
#include <memory>
#include <string>
#include <vector>

#include "command/table.h"
#include "io/system_clock.h"
#include "tablet/transaction.h"
#include "transfer/sink.h"

namespace gimbal::transfer {

// Keys in the tool's own memory, on which it runs the servers' commands. There are no slots here.
class LocalKeys final : private Transaction {
 public:
  enum class Expiry : uint8_t {
    // As in a Redis that is loading its files: a later command may put a deadline off.
    kNever,
    kByTheClock,
  };

  explicit LocalKeys(Expiry expiry = Expiry::kNever) : expiry_(expiry) {}

  static bool CanRun(const Command& command) {
    return !command.reads_whole_slot && command.carries <= Carries::kScript &&
           command.name != "evalsha";
  }
  // Returns the error, if there is one. It lasts until the next call.
  std::string_view Run(const Command& command, Args args);
  // Takes a record as a Sink does.
  std::string_view Load(const Record& record);
  void Clear();
  // A key that has been deleted goes as a record that has expired.
  absl::Status CopyTo(Sink& sink);

  // Since the last Clear().
  size_t bytes_written() const { return bytes_written_; }

 private:
  // A record's encoding.
  using Bytes = std::vector<char>;
  struct KeyHash {
    size_t operator()(const Key& key) const { return HashOf(key); }
  };

  void BeginCommand();
  std::optional<Record> DoGet(const Key& key, Version since) override;
  void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
             Growth growth) override;
  void DoDelete(const Key& key) override { DoPut(key, ValueType::kTombstone, {}, 0, {}); }

  Version WriteVersion() const override { return version_; }
  WallMs Now() const override { return expiry_ == Expiry::kNever ? 0 : LatestNow(); }
  WallMs LatestNow() const override { return clock_.WallNow(); }
  const Clock& clock() const override { return clock_; }
  size_t WrittenBytes() const override { return 0; }
  // A command that fails ends the import, so nothing is ever undone.
  void DiscardWrites() override {}
  size_t Savepoint() const override { return 0; }
  void RollBackTo(size_t /*savepoint*/) override {}
  uint64_t StampOf(const Key& /*key*/) override { return static_cast<uint64_t>(version_); }

  // Run() refuses the commands that need these.
  std::optional<uint32_t> Scan(uint32_t /*hash_from*/, size_t /*count*/,
                               absl::FunctionRef<void(const Record&)> /*visit*/) override {
    std::abort();
  }
  uint32_t ScanPositionOf(const Key& /*key*/) const override { std::abort(); }
  KeyCount CountKeysToEndOfTablet(Counted /*counted*/) override { std::abort(); }
  size_t CountKeysOfSlot() override { std::abort(); }
  DiskCount CountDisks(Slot /*last_slot*/, Version /*after*/, Version /*version*/) override {
    std::abort();
  }

  const Expiry expiry_;
  SystemClock clock_;
  Version version_{1};
  // Each key is a view of its own record.
  absl::flat_hash_map<Key, Bytes, KeyHash> records_;
  // The command may still have views of these.
  std::vector<Bytes> replaced_;
  size_t bytes_written_ = 0;
  std::string reply_;
};

}  // namespace gimbal::transfer
