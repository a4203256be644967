#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>
#include <pthread.h>

#include <memory>
#include <span>
#include <vector>

#include "base/ids.h"
#include "io/descriptor.h"
#include "io/net/address.h"
#include "node/credentials.h"

namespace gimbal {

// A small process beside the server, which tells the coordinators that it has died. Nobody then
// waits for its silence or its leases. See journal/a-witness-proves-a-death.md.
//
// Each thread that can answer a client holds a robust mutex, which the kernel marks when the thread
// dies. The witness speaks only if all of them have. If it dies too, the timeouts apply.
class Witness {
 public:
  // Call it while the process has one thread, and before it opens a port or a folder.
  // `coordinators` are their peer ports. The witness calls `close_files` for any that are open.
  static absl::StatusOr<std::shared_ptr<Witness>> Start(uint16_t threads,
                                                        const std::vector<Endpoint>& coordinators,
                                                        const Credentials& credentials,
                                                        absl::FunctionRef<void()> close_files);

  Witness(ServerId server, std::span<pthread_mutex_t> lives, Descriptor channel)
      : server_(server), lives_(lives), channel_(std::move(channel)) {}

  // The incarnation of which it speaks.
  ServerId server() const { return server_; }

  // Each thread calls these itself, before it first serves and after it last has.
  void Enter(uint16_t thread);
  void Leave(uint16_t thread);

 private:
  const ServerId server_;
  // Shared with the witness, and never unmapped.
  const std::span<pthread_mutex_t> lives_;
  // Carries a byte for each thread that holds its mutex.
  const Descriptor channel_;
};

}  // namespace gimbal
