#pragma once

#include <optional>
#include <set>

#include "coordinator/decide/context.h"

namespace gimbal::coordination {

// How long each server may be silent, given who else is. See journal/sitting-out-silences.md.
class Silences {
 public:
  Silences(const Context& context, const Patience& patience)
      : context_(context), patience_(patience) {}

  // Brings the answers below up to date.
  void Review();

  // How long a server may go unheard while its peers accuse it.
  Duration Limit(ServerId id) const;
  // Up in the map, with nothing to show for it: it may be this coordinator that is cut off.
  bool IsMissing(ServerId id) const { return missing_.contains(id); }
  // This coordinator has heard most servers for long enough that the rest could have reconnected.
  bool IsInTouch() const;

 private:
  void WeighTheSilence();
  void CountTheHeard();
  void FindTheMissing();
  Duration Grace(ServerId id) const;

  const Context& context_;
  const Patience& patience_;
  std::set<ServerId> missing_;
  // Live servers whose reports are late, with no sign of why; and those that have not been for
  // long.
  size_t silent_ = 0;
  size_t late_ = 0;
  // Those whose present silence has had more company than two crashes could explain.
  std::set<ServerId> silent_in_company_;
  std::optional<Instant> hears_most_since_;
};

}  // namespace gimbal::coordination
