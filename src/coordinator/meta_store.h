#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace gimbal {

struct KeyValue {
  std::string key;
  std::string value;
};

// The keys from `first` up to, but without, `end`.
struct KeyRange {
  std::string first;
  std::string end;
};

// What etcd takes in one transaction, unless it is configured for more.
inline constexpr size_t kTxnBytesMax = size_t{1536} * 1024;
inline constexpr size_t kTxnOperationsMax = 128;

// If `guard.key` holds `guard.value` (or, when that is empty, does not exist), all of the puts and
// deletes take effect together. No key is both put and deleted.
struct MetaTxn {
  KeyValue guard;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletes;

  // A store fails any other transaction, however often it is repeated.
  bool IsWithinLimits() const {
    constexpr size_t kBytesPerOperation = 32;
    size_t bytes = guard.key.size() + guard.value.size();
    for (const auto& [key, value] : puts) bytes += kBytesPerOperation + key.size() + value.size();
    for (const auto& [first, end] : deletes)
      bytes += kBytesPerOperation + first.size() + end.size();
    return bytes <= kTxnBytesMax && puts.size() + deletes.size() <= kTxnOperationsMax;
  }
};

enum class TxnOutcome {
  kCommitted,
  // The guard did not hold.
  kRefused,
  // It failed or timed out. It may have been applied, and may yet be.
  kUnknown,
};

// By how much the index of etcd's log is ahead of its revision, within bounds. Each revision takes
// an entry of the log, so this never falls; but a restored snapshot keeps its revision, and begins
// a new log.
struct LogLead {
  int64_t low = 0;
  int64_t high = 0;

  bool operator==(const LogLead&) const = default;
};

// The linearizable store that the coordinators share: etcd, or a fake. Keys are printable and
// values are any bytes. Each callback runs once, on the coordinator's thread, never inside the call
// that was given it, and not after the coordinator is destroyed. A call should fail after about 100
// ms (longer if it carries much), and the next try another member: the coordinator does the
// retrying. It has one call in flight at a time.
class MetaStore {
 public:
  // Nothing if the read failed.
  using ReadDone = std::function<void(std::optional<std::vector<KeyValue>>)>;
  using TxnDone = std::function<void(TxnOutcome)>;

  virtual ~MetaStore() = default;

  // Every key that starts with `prefix`, in order, as of one moment.
  virtual void Read(const std::string& prefix, ReadDone done) = 0;
  // The same, but it may return megabytes, and is given the time for that.
  virtual void ReadLarge(const std::string& prefix, ReadDone done) {
    Read(prefix, std::move(done));
  }
  virtual void Commit(const MetaTxn& txn, TxnDone done) = 0;
  // The store's own words, if the last call failed for a reason that a repeat will not mend.
  virtual std::string LastRefusal() const { return ""; }
  // As of the last ReadLarge() that succeeded, or of a later Commit() that followed a failure, as a
  // restore causes one. Nothing if the store does not tell.
  virtual std::optional<LogLead> LastLogLead() const { return std::nullopt; }
};

}  // namespace gimbal
