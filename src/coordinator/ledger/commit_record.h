#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// What the store has of one slot; see decide/commit_notes.h.
struct NotedCommit {
  Version due{};
  WallMs noted_at = 0;

  bool operator==(const NotedCommit&) const = default;
};

// Keeps every slot's NotedCommit in two notes. etcd keeps each value that is written until it is
// compacted, and these change every 2 s, so their size decides how fast it fills. The base, of 20
// bytes a tablet, is written now and then. Between those times only the differences from it are,
// which take about three. See journal/keeping-etcd-small.md.
//
// The differences name their base, and are ignored with any other. So the two notes need not be
// recorded together, and a coordinator of format 7, which knows only the base, may replace it.
class CommitRecord {
 public:
  explicit CommitRecord(const Notes& notes);

  // What those notes held, by slot.
  const std::vector<NotedCommit>& loaded() const { return loaded_; }

  // Returns the notes to put, for a commit of every slot.
  Notes Write(std::vector<NotedCommit> commits);
  // The next Write() makes a new base.
  void StartAfresh() { allowance_ = 0; }

 private:
  std::vector<NotedCommit> loaded_;
  // The last that this object wrote.
  std::vector<NotedCommit> base_;
  uint64_t base_digest_ = 0;
  // How many more bytes of differences may be written before a new base is.
  size_t allowance_ = 0;
};

}  // namespace gimbal::coordination
