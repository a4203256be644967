#pragma once

#include <cstdint>

#include "io/net/stream.h"
#include "io/net/tcp_counts.h"
#include "scheduler/link_budget.h"

namespace gimbal {

// Asks the kernel how one connection's output has fared since the last time.
class OutputWatch {
 public:
  // Adds that to `outputs`, if the last look was number `look - 1`. `written` is all its output
  // so far, with what has yet to reach the stream.
  void Look(uint64_t look, Stream& stream, uint64_t written, LinkBudget::Outputs& outputs);

 private:
  uint64_t look_ = 0;
  uint64_t written_ = 0;
  TcpCounts counts_;
};

}  // namespace gimbal
