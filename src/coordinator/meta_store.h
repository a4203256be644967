#pragma once

#include <functional>
#include <optional>
#include <string>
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

// If `guard.key` holds `guard.value` (or, when that is empty, does not exist), all of the puts and
// deletes take effect together. No key is both put and deleted.
struct MetaTxn {
  KeyValue guard;
  std::vector<KeyValue> puts;
  std::vector<KeyRange> deletes;
};

enum class TxnOutcome {
  kCommitted,
  // The guard did not hold.
  kRefused,
  // It failed or timed out. It may have been applied, and may yet be.
  kUnknown,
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
  virtual void Commit(const MetaTxn& txn, TxnDone done) = 0;
};

}  // namespace gimbal
