#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "coordinator/event_log.h"
#include "coordinator/watch/link_quality.h"
#include "coordinator/watch/reports.h"
#include "coordinator/watch/verdict.h"

namespace gimbal::coordination {

// The pairs of machines between which so many packets are lost that links break. Such a link seems
// whole most of the time, but stalls the writes that depend on it. The servers of a machine are
// judged together, since those that have lost their tablets ping only a few others.
class LossyPaths {
 public:
  LossyPaths(const Reports& reports, EventLog& events) : reports_(reports), events_(events) {}

  // `shaky` are the servers that have lately had broken links.
  void EndPeriod(const LinkQuality::Counts& links, const std::map<ServerId, Instant>& shaky);

  bool Joins(ServerId a, ServerId b) const;
  bool AnyEndsAt(ServerId id) const { return HostsApartFrom(id) != nullptr; }
  std::vector<ServerId> OtherEnds(ServerId id) const;

 private:
  // Two hosts, in order.
  using Path = std::pair<std::string, std::string>;

  // Nothing within one machine.
  std::optional<Path> PathOf(ServerId a, ServerId b) const;
  const std::set<std::string>* HostsApartFrom(ServerId id) const;

  const Reports& reports_;
  EventLog& events_;
  std::map<Path, PathEvidence> paths_;
  // Those that are lossy, from each of their ends.
  std::map<std::string, std::set<std::string>> ends_;
};

}  // namespace gimbal::coordination
