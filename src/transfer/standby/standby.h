#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "transfer/transfer.h"

namespace gimbal::transfer {

struct StandbyOrder {
  std::vector<Endpoint> sources;
  client::Login login;
  // The cluster may have keys. Those that the source lacks are deleted.
  bool overwrite = false;
  // Whether the operator has asked for the switch, and how to.
  std::function<bool()> wants_a_switch;
  std::string how_to_switch;
  // Gets sentences for the operator.
  std::function<void(const std::string&)> on_notice;
};

// Makes the cluster a standby of another, or goes on from where it is. At the switch the source
// becomes the standby, and it returns when the cluster takes writes. See docs/data.md.
absl::StatusOr<Tally> RunStandby(const Options& options, const StandbyOrder& order);

struct Promotion {
  bool was_standby = false;
  // It has every write that its source acknowledged longer ago than this, if that is known.
  std::optional<Duration> lag;
};

// Has a standby take writes, with what it has got.
absl::StatusOr<Promotion> Promote(const CourierOptions& options, bool force);

}  // namespace gimbal::transfer
