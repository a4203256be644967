#pragma once

#include "base/time.h"
#include "wire/report_messages.h"

namespace gimbal {

// What only the kernel knows about a shard. It is asked on the shard's thread.
class KernelCounts {
 public:
  virtual ~KernelCounts() = default;

  // How long the thread has been on a CPU, in all.
  virtual Duration CpuTime() = 0;
  // Of the whole machine's CPU time, what its host has taken in about the last second.
  virtual uint8_t PercentStolen() = 0;
  // What all the threads of its process have sent, in all.
  virtual uint64_t BytesSent() = 0;
  // How many it has a connection to.
  virtual uint16_t CountCoordinators() = 0;
  // Adds what its connections to other servers have carried and lost since the last call.
  virtual void TakeLinkCounts(LinkCountsByServer& counts) = 0;
  // When a handover's log last got further on its way to a peer.
  virtual Instant LogMovedAt() = 0;
  // It is holding clients back, for its machine's link.
  virtual bool IsLinkFull() = 0;
};

}  // namespace gimbal
