#include "coordinator/health/recent_requests.h"

#include <algorithm>
#include <functional>

namespace gimbal::coordination {
namespace {

// Rates are averages over this many whole seconds.
constexpr int64_t kSeconds = 5;
constexpr size_t kKeysShown = 10;
// Of one second. It is more than a thousand shards report.
constexpr size_t kKeysKeptMax = 8192;

double RateOf(uint64_t count) { return static_cast<double>(count) / kSeconds; }

}  // namespace

void RecentRequests::Take(ServerId from, const LatencyReport& report) {
  const int64_t now = PresentSecond();
  if (seconds_.empty() || seconds_.back().number != now) seconds_.push_back({now});
  while (seconds_.front().number < now - kSeconds) seconds_.pop_front();
  Second& second = seconds_.back();
  Counts& counts = second.servers[from];
  counts.latency.Add(report.requests);
  counts.errors += report.errors;
  counts.redirects += report.redirects;
  for (const HotKey& hot : report.hot_keys) {
    if (second.keys.size() < kKeysKeptMax) second.keys[{hot.slot, hot.key}] += hot.requests;
  }
}

RequestSummary RecentRequests::Summarize(const ClusterMap& map) const {
  const int64_t now = PresentSecond();
  std::map<std::string, RequestSummary::Server> servers;
  KeyCounts keys;
  for (const Second& second : seconds_) {
    if (second.number < now - kSeconds || second.number == now) continue;
    for (const auto& [key, requests] : second.keys) keys[key] += requests;
    for (const auto& [id, counts] : second.servers) {
      const ServerInfo* info = map.FindServer(id);
      if (info == nullptr) continue;
      RequestSummary::Server& server = servers[info->name];
      server.name = info->name;
      server.latency.Add(counts.latency);
      server.requests += RateOf(counts.latency.Count());
      server.errors += RateOf(counts.errors);
      server.redirects += RateOf(counts.redirects);
    }
  }
  RequestSummary summary;
  for (auto& [name, server] : servers) summary.servers.push_back(std::move(server));
  for (const auto& [key, requests] : keys) {
    summary.hot_keys.push_back({key.first, key.second, RateOf(requests)});
  }
  std::ranges::stable_sort(summary.hot_keys, std::greater{}, &RequestSummary::Key::requests);
  summary.hot_keys.resize(std::min(summary.hot_keys.size(), kKeysShown));
  return summary;
}

}  // namespace gimbal::coordination
