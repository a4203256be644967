#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "coordinator/event_log.h"
#include "coordinator/health/failure_detector.h"
#include "coordinator/health/latencies.h"
#include "coordinator/health/load.h"
#include "coordinator/health/reports.h"
#include "coordinator/metadata/draft.h"

namespace gimbal::coordination {

// What every decision is made from, and the draft that it is written to.
struct Context {
  // Counts only this coordinator's running time.
  const Clock& clock;
  const Reports& reports;
  const FailureDetector& detector;
  const Load& load;
  const Latencies& latencies;
  Draft& draft;
  EventLog& events;
  // The map that map() returns. Decisions are made on the draft, and only the status is told from
  // the recorded map.
  const ClusterMap* viewed = &draft.map();

  const ClusterMap& map() const { return *viewed; }
  // Every server that a tablet mentions is in the map.
  const ServerInfo& Server(ServerId id) const { return map().servers().at(id); }
  // Returns the live incarnation with this name, or null.
  const ServerInfo* FindByName(std::string_view name) const;
  std::vector<std::string> Names(const Nodes& nodes) const;
  // Lists the nodes' servers by name, as in "s1, s2, s3".
  std::string List(const Nodes& nodes) const;

  Nodes Live(const Nodes& nodes) const;
  bool AllLive(const Nodes& nodes) const;
  // Whether the server is live, has not been told to stop, and is not known to have been restarted.
  bool IsRunning(ServerId id) const;
  // Whether the server is live, and has asked to be taken out of its tablets because it is about to
  // stop.
  bool IsLeaving(ServerId id) const;
  // Whether the server may be given new work: it is up, is not draining, and is heard.
  bool IsWilling(ServerId id) const;
  std::vector<const ServerInfo*> Willing() const;

  // Whether one of the tablet's epochs has no live node that could be asked for its log.
  bool IsStranded(const Tablet& tablet) const;
  // Whether the tablet has lost more copies than Gimbal promises to survive.
  bool IsUnavailable(const Tablet& tablet) const;
  // Whether the tablet is serving, with every member live and in touch with the others.
  bool IsSound(const Tablet& tablet) const;
  // Whether the tablet has a filling member that has the memory to go on.
  bool IsCopying(const Tablet& tablet) const;
  // Whether the tablet is sound and settled, and so fit for a change that is not urgent.
  bool IsAtRest(const Tablet& tablet) const;
};

}  // namespace gimbal::coordination
