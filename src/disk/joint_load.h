#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <latch>
#include <memory>
#include <mutex>
#include <vector>

#include "store/store.h"
#include "tablet/slots/copy.h"

namespace gimbal {

// A server's shards load side by side, each on its own thread, into one pool. So what one finds in
// the pool says little: the data does not fit only if a shard fails when it loads alone, with all
// the stores cleaned.
class JointLoad {
 public:
  using Copies = std::vector<std::unique_ptr<Copy>>;

  explicit JointLoad(ptrdiff_t shards) : first_tries_(shards), second_tries_(shards) {}

  // What a full server held must load again, although it is laid out differently and the files are
  // read through buffers. So a load may pass the budget by a little, and writes are refused
  // meanwhile.
  static bool IsOverLimit(const MemoryPool& pool);

  // Cleans the caller's store, and those of the shards that wait in Finish(), until the pool is
  // within its limit. False if that is not enough.
  bool MakeRoom(Store& own);

  // Each shard calls this after its first try, and waits for all the others. Their `second_try`s
  // run one at a time, until one returns false. Only that may change `copies` meanwhile.
  void Finish(Store& store, const Copies& copies, absl::FunctionRef<bool()> second_try);

 private:
  struct Waiting {
    Store* store;
    const Copies* copies;
  };

  std::latch first_tries_;
  std::latch second_tries_;
  std::mutex cleaning_;
  std::vector<Waiting> waiting_;
  std::mutex turn_;
  bool fits_ = true;
};

}  // namespace gimbal
