#include "node/monitor/server_checkup.h"

#include <algorithm>

namespace gimbal {
namespace {

absl::StatusOr<std::string> WhetherServing(std::span<const Vitals> shards) {
  if (shards.empty()) return absl::UnavailableError("loading its disk");
  if (std::ranges::all_of(shards, &Vitals::admitted)) return "serving";
  return absl::UnavailableError("not a live member of a cluster");
}

absl::StatusOr<std::string> WhetherReady(std::span<const Vitals> shards) {
  absl::StatusOr<std::string> serving = WhetherServing(shards);
  if (!serving.ok()) return serving;
  if (std::ranges::any_of(shards, &Vitals::leaving)) return absl::UnavailableError("leaving");
  if (std::ranges::all_of(shards, &Vitals::ready)) return serving;
  return absl::UnavailableError(
      "serving, but some tablets do not have three complete copies yet, or have two on one "
      "machine, or no coordinator has reached this server at its --host");
}

// Summed over the shards, since each histogram is some thirty series.
void AddHistograms(Metrics& out, std::span<const Vitals> shards) {
  const auto sum = [&](LatencyCounts Meters::*which) {
    LatencyCounts all;
    for (const Vitals& shard : shards) all.Add(shard.meters.*which);
    return all;
  };
  for (const auto& [path, which] : {std::pair("immediate", &Meters::immediate),
                                    {"replicated", &Meters::replicated},
                                    {"held", &Meters::held}}) {
    out.Add("request_duration_seconds", "Time from a request's arrival to its reply.", sum(which),
            {{"path", path}});
  }
  out.Add("background_slice_duration_seconds", "Time that background work held a shard.",
          sum(&Meters::slices));
}

void AddShard(Metrics& out, size_t index, const Vitals& shard) {
  const auto add = [&](const char* name, const char* help, auto value) {
    out.Add(name, help, value, {{"shard", std::to_string(index)}});
  };
  add("requests_total", "Requests read.", shard.requests);
  for (size_t work = 0; work < kWorkClassNames.size(); ++work) {
    out.Add("class_requests_total", "Clients' requests, by their class of work.",
            shard.input.requests[work],
            {{"shard", std::to_string(index)}, {"class", kWorkClassNames[work]}});
  }
  add("requests_shed_total", "Short requests that an overload left unread for over 10 ms.",
      shard.input.requests_shed);
  add("overloaded_seconds_total", "Time in which it had to choose among its clients.",
      shard.input.overloaded_time);
  add("requests_passed_on_total", "Requests for other servers' slots that got no MOVED.",
      shard.meters.passed_on);
  add("requests_waiting", "Requests that have been read and not answered.", shard.requests_waiting);
  add("change_log_bytes", "Memory of the writes that it keeps for the change feed.",
      shard.change_log_bytes);
  add("keyspace_hits_total", "Keys that reads have found.", shard.key_counts.hits);
  add("keyspace_misses_total", "Keys that reads have not found.", shard.key_counts.misses);
  add("expired_keys_total", "Keys deleted because they had expired.", shard.key_counts.expired);
  RequestCounts::Errors errors = shard.errors;
  // A series that begins at 1 shows no increase.
  for (const char* code : {"MOVED", "TRYAGAIN", "UNCERTAIN", "OOM", "CLUSTERDOWN"})
    errors.try_emplace(code);
  for (const auto& [code, count] : errors) {
    out.Add("error_replies_total", "Errors and redirections, by their first word.", count,
            {{"shard", std::to_string(index)}, {"code", code}});
  }
  add("clients", "Client connections.", shard.clients);
  const ClientMemory::Usage& memory = shard.client_memory;
  add("client_connection_bytes", "Memory that its connections take when idle.", memory.fixed_bytes);
  add("client_buffer_bytes", "Memory of their requests, replies and transactions.",
      memory.buffered_bytes);
  add("clients_evicted_total", "Connections closed for the memory that they held.", memory.evicted);
  add("clients_refused_total", "Connections refused for lack of memory.", memory.refused);
  add("records", "Records in every copy held.", shard.records);
  add("map_version", "The version of the map that it follows.", shard.map_version);
  add("stalls_total", "Background slices that took over 100 microseconds.", shard.meters.stalls);
  add("longest_slice_seconds", "The longest background slice yet.", shard.meters.longest_slice);
  add("standby_lag_seconds", "A standby has every write that its source took longer ago.",
      shard.standby_lag.value_or(0));
  add("slots_incomplete", "Slots that it is still filling.", shard.slots_incomplete);
  add("filled_bytes_total", "Key and value bytes of the slots filled.", shard.filled.bytes);
  add("priority_pulls_total", "Batches of keys that requests awaited.",
      shard.filled.priority_pulls);
  add("priority_keys_total", "Keys in those batches.", shard.filled.priority_keys);
  add("busy_seconds_total", "Time spent on requests and peers' messages.", shard.busy_time);
  add("busy_polling", "1 while the shard polls instead of sleeping.", shard.polling ? 1 : 0);
  add("bulk_share", "The share of the shard's time that bulk data may take.", shard.bulk_share);
  add("pacer_window_bytes", "Bulk bytes that may be in flight.", shard.bulk_window_bytes);
}

}  // namespace

Checkup CheckUpServer(const std::string& name, const MemoryPool& pool,
                      std::span<const Vitals> shards) {
  Checkup checkup{WhetherServing(shards), WhetherReady(shards), {"server", name}};
  Metrics& out = checkup.metrics;
  out.Add("memory_used_bytes", "Memory taken by records and indexes.", pool.Used());
  out.Add("memory_overhead_bytes", "Other resident memory that counts against the budget.",
          pool.Overhead());
  out.Add("memory_budget_bytes", "Its --memory.", pool.Budget());
  out.Add("memory_room_bytes", "What may be written before writes are refused.", pool.Room());
  out.Add("memory_client_limit_bytes", "What all client connections may hold at present.",
          pool.ClientLimit());
  AddHistograms(out, shards);
  for (size_t i = 0; i < shards.size(); ++i) AddShard(out, i, shards[i]);
  return checkup;
}

}  // namespace gimbal
