#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "coordinator/event_log.h"
#include "coordinator/ledger/draft.h"
#include "coordinator/watch/failure_detector.h"
#include "coordinator/watch/latencies.h"
#include "coordinator/watch/load.h"
#include "coordinator/watch/reports.h"

namespace gimbal::coordination {

class CommitNotes;
class Operations;
class Roster;
class Survey;

// What every decision is made from, and where it goes.
struct Context {
  // Counts only this coordinator's running time.
  const Clock& clock;
  const Reports& reports;
  const FailureDetector& detector;
  const Load& load;
  const Latencies& latencies;
  Draft& draft;
  EventLog& events;
  const Survey* survey = nullptr;
  const CommitNotes* commit_notes = nullptr;
  // Every change of tablets goes through it.
  Operations* operations = nullptr;
  const Roster* roster = nullptr;
  // Decisions are made on the draft; only the status is told from what is recorded.
  const ClusterMap* viewed = &draft.map();

  const ClusterMap& map() const { return *viewed; }
  // Every server that a tablet mentions is in the map.
  const ServerInfo& Server(ServerId id) const { return map().servers().at(id); }
  // The live incarnation, if there is one.
  const ServerInfo* FindByName(std::string_view name) const;
  std::vector<std::string> Names(const Nodes& nodes) const;
  // As "s1, s2, s3".
  std::string List(const Nodes& nodes) const;

  Nodes Live(const Nodes& nodes) const;
  bool AllLive(const Nodes& nodes) const;
  bool AnyLimps(const Nodes& nodes) const;
  // Live, not told to stop, and not known to have been restarted.
  bool IsRunning(ServerId id) const;
  // Live, and has asked to be taken out of its tablets because it is about to stop.
  bool IsLeaving(ServerId id) const;
  // It is leaving, and only saves its disk now. To its peers it looks like the end of a broken
  // link.
  bool HasStopped(ServerId id) const;
  // It has closed its disk, with everything saved.
  bool HasSaved(ServerId id) const;
  Fitness FitnessOf(ServerId id) const;
  bool IsFull(ServerId id) const { return detector.paces().Of(id) == Pace::kFull; }
  bool IsWilling(ServerId id) const { return FitnessOf(id).is_willing; }
  std::vector<const ServerInfo*> Willing() const;

  // In slot order: at least the tablets that are unsettled, or have a member down or a link broken.
  SomeTablets Troubled() const;

  // Nobody who could be asked for the log of one of its epochs is live.
  bool IsStranded(const Tablet& tablet) const;
  // More copies are lost than the promise covers.
  bool IsUnavailable(const Tablet& tablet) const;
  // It may be, and its members have yet to find out: they are all filling, and too many holders are
  // down.
  bool MayBeLost(const Tablet& tablet) const;
  // Serving, with every member live and in touch with the others.
  bool IsSound(const Tablet& tablet) const;
  // It has a filling member that is no stand-in, and does not lack the memory to go on.
  bool IsCopying(const Tablet& tablet) const;
  // Sound, settled and in no move: fit for a change that could wait.
  bool IsAtRest(const Tablet& tablet) const;
};

}  // namespace gimbal::coordination
