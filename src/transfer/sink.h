#pragma once

#include <absl/status/status.h>

#include "command/request_parser.h"
#include "store/record/record.h"
#include "transfer/tally.h"

namespace gimbal::transfer {

// Takes what a source has read, and copies it. Whatever concerns one slot keeps its order.
class Sink {
 public:
  virtual ~Sink() = default;

  // A string, or a collection as collection::PartWriter gives it. It replaces the key.
  virtual absl::Status Add(const Record& record) = 0;
  // A write, as a client would send it. Unimplemented if it is none that a cluster can run.
  virtual absl::Status AddCommand(Args command) = 0;

  // Both of those count in it. The source notes what it leaves out.
  Tally& tally() { return tally_; }

 private:
  Tally tally_;
};

}  // namespace gimbal::transfer
