#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "coordinator/decide/context.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// Decides which servers are in the map, and which of them are up. See journal/who-is-down.md.
class Roster {
 public:
  Roster(const Context& context, const Notes& notes, const Patience& patience);

  void Review();

  // A drain lasts through a pause or a cut, but not through a restart.
  void SetDraining(ServerId id, bool draining);

  // Many servers were down and are coming back, so the rest may be about to.
  bool IsRegrouping() const { return awaits_stopped_ || context_.clock.Now() < regrouping_until_; }
  // Up in the map, with nothing to show for it: it may be this coordinator that is cut off.
  bool IsMissing(ServerId id) const { return missing_.contains(id); }

 private:
  void WeighTheSilence();
  void FindTheMissing();
  void AwaitTheStopped();
  Duration Grace(ServerId id) const;
  // How long a server may go unheard while its peers accuse it.
  Duration SilenceMax(ServerId id) const;
  void EjectTheSilent();
  void Eject(ServerId id, std::string_view why);
  void AdmitTheHeard();
  void Admit(const ServerInfo& server);
  void DrainTheLeaving();
  void RemoveTheForgotten();

  const Context& context_;
  const Patience& patience_;
  std::set<ServerId> draining_;
  std::set<ServerId> missing_;
  // Live servers whose reports are late, with no sign of why; and those that have not been for
  // long.
  size_t silent_ = 0;
  size_t late_ = 0;
  // Those whose present silence has had more company than two crashes could explain.
  std::set<ServerId> silent_in_company_;
  // Servers whose refusal is already logged.
  std::set<ServerId> refused_;
  std::optional<Instant> hears_most_since_;
  Instant regrouping_until_;
  bool awaits_stopped_ = false;
  // After a shutdown: when the first server was back.
  std::optional<Instant> restarting_since_;
  Instant next_removal_;
};

}  // namespace gimbal::coordination
