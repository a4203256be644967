#pragma once

#include <string>
#include <vector>

#include "transfer/cluster/link.h"

namespace gimbal::transfer {

// Keeps a Redis primary from taking writes, while reads go on. It outlasts this program, so that a
// writer which was forgotten fails, and is not left behind.
//
// It demands more replicas than there can be, so writers get NOREPLICAS at once. Where CONFIG is
// not allowed, it pauses them.
class WriteFence {
 public:
  // Finds a way that the server allows, and changes nothing.
  static absl::StatusOr<WriteFence> Plan(const Endpoint& server, const client::Login& login);

  absl::Status Raise() const { return Run(raise_); }
  absl::Status Lift() const { return Run(lift_); }
  // For an operator.
  std::string HowToLift() const;

 private:
  WriteFence(Endpoint server, client::Login login)
      : server_(std::move(server)), login_(std::move(login)) {}

  absl::Status Run(const std::vector<std::string>& command) const;

  Endpoint server_;
  client::Login login_;
  std::vector<std::string> raise_;
  std::vector<std::string> lift_;
};

}  // namespace gimbal::transfer
