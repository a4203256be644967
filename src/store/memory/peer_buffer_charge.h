#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "store/memory/memory_pool.h"

namespace gimbal {

// Charges a pool for the messages that one shard has queued for its peers, or has received in part.
// They take their bytes out of MemoryPool::Room(), and so from writes and from clients' buffers.
class PeerBufferCharge {
 public:
  explicit PeerBufferCharge(MemoryPool& pool) : pool_(pool) {}
  PeerBufferCharge(const PeerBufferCharge&) = delete;
  PeerBufferCharge& operator=(const PeerBufferCharge&) = delete;
  ~PeerBufferCharge() { pool_.peer_buffers_ -= bytes_; }

  void Resize(size_t bytes) {
    bytes -= bytes % kStepBytes;
    if (bytes == bytes_) return;
    pool_.peer_buffers_ += bytes - bytes_;
    if (bytes < bytes_) freed_bytes_ += bytes_ - bytes;
    bytes_ = bytes;
    if (freed_bytes_ < kFreedBytesPerTrim) return;
    freed_bytes_ = 0;
    pool_.TrimHeapIfOverBudget();
  }

 private:
  // A smaller change is not worth a write to memory that all the shards read.
  static constexpr size_t kStepBytes = 256 * kKiB;
  // Buffers that come and go leave pages in the allocator, which no account shows.
  static constexpr size_t kFreedBytesPerTrim = 4 * kMiB;

  MemoryPool& pool_;
  size_t bytes_ = 0;
  size_t freed_bytes_ = 0;
};

}  // namespace gimbal
