#pragma once

#include <absl/status/status.h>

#include <optional>
#include <set>
#include <string_view>

#include "coordinator/decide/context.h"
#include "coordinator/decide/fencing.h"
#include "coordinator/ledger/schema.h"

namespace gimbal::coordination {

// A coordinator that has just started has been found by every server that runs well before this.
inline constexpr Duration kMissingAreGivenUpAfter = 5s;

// Its members that are not down are all unheard, and no peer accuses them. See GiveUpTheMissing().
bool HasOnlyTheMissing(const Context& context, const Tablet& tablet);

// Decides which servers are in the map, and which of them are up. See journal/who-is-down.md.
class Roster {
 public:
  Roster(const Context& context, const Notes& notes);

  // See Addresses::newcomers().
  static std::set<ServerId> NewcomersIn(const Notes& notes);

  void Review();

  // A drain lasts until it is cancelled, or has served its purpose: the server was told to leave.
  // After a crash or a shutdown it passes to the next process with that name.
  void SetDraining(ServerId id, bool draining);
  // The operator gives the server up, even if copies then share machines. Once it is down and holds
  // nothing it is forgotten, so that its machine is no longer missed.
  void ForceDrain(ServerId id);
  const std::set<ServerId>& forced() const { return forced_; }
  // It is handing its copies over, or has lately exited after that, and has not been started again.
  bool IsRestarting(ServerId id) const;

  // Servers that no peer accuses stay in the map while most are unheard, since the coordinator may
  // be the one that is cut off. If some of these slots have only such members, the operator's word
  // declares them all down. It gives kUnavailable while it is too early for that.
  absl::Status GiveUpTheMissing(SlotRange slots);

  const Fencing& fencing() const { return fencing_; }

  // Many servers were down and are coming back, so the rest may be about to.
  bool IsRegrouping() const { return awaits_stopped_ || context_.clock.Now() < regrouping_until_; }

 private:
  void ReviewTheUnproven();
  void AwaitTheStopped();
  // Empty if it is not, or not yet, to be declared so.
  std::string_view WhyDown(const ServerInfo& server) const;
  void RecordTheSaved();
  void RecordTheDead();
  void EjectTheSilent();
  void Eject(ServerId id, std::string_view why);
  void AdmitTheHeard();
  bool InheritDrain(const ServerInfo& heir);
  void Admit(const ServerInfo& server);
  // As NAME@HOST:PORT, and draining.
  void AdmitToGiveUpItsCopies(ServerInfo server);
  void DrainTheLeaving();
  void RemoveTheForgotten();
  void RecordTheNewcomers();

  const Context& context_;
  Fencing fencing_{context_};
  std::set<ServerId> draining_;
  std::set<ServerId> forced_;
  std::set<ServerId> recorded_newcomers_;
  // Servers whose refusal is already logged.
  std::set<ServerId> refused_;
  Instant regrouping_until_;
  bool awaits_stopped_ = false;
  // After a shutdown: when the first server was back.
  std::optional<Instant> restarting_since_;
  Instant next_removal_;
};

}  // namespace gimbal::coordination
