#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "coordinator/balance/plan.h"

namespace gimbal::coordination {

// How some quantity is spread over the willing servers, against each one's fair share of it.
class Levels {
 public:
  // Shares are in proportion to `capacity`. Differences within `noise` mean nothing.
  Levels(const Plan& plan, absl::FunctionRef<double(const Share&)> amount,
         absl::FunctionRef<double(const ServerInfo&)> capacity, double noise = 0);

  // Over its share, or, if negative, under. 0 for a server that is not willing.
  double Surplus(ServerId id) const;
  // Its amount, as a multiple of its share.
  double Ratio(ServerId id) const;

  // Bad enough to start moving. Transfers then go on to a narrower band, so that a cluster at the
  // edge of either does not keep starting and stopping.
  bool IsUneven() const;

  // The furthest over their share, and the furthest under, worst first.
  std::vector<ServerId> Givers() const { return Extremes(1); }
  std::vector<ServerId> Takers() const { return Extremes(-1); }

  // The part of `slots`, at one end or all of them, that had best go from one to the other, with
  // its amount. It narrows their difference by a margin, so it can never be worth moving back.
  struct Cut {
    SlotRange slots;
    double amount = 0;
  };
  std::optional<Cut> FindCut(ServerId giver, ServerId taker, SlotRange slots,
                             absl::FunctionRef<double(SlotRange)> amount_of) const;

 private:
  struct Level {
    ServerId id{};
    double amount = 0;
    double share = 0;
  };

  const Level* Find(ServerId id) const;
  std::vector<ServerId> Extremes(int sign) const;

  const double noise_;
  // In order of id.
  std::vector<Level> levels_;
};

}  // namespace gimbal::coordination
