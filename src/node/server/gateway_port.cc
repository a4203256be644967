#include "node/server/gateway_port.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <functional>
#include <utility>

#include "node/monitor/monitor.h"
#include "node/monitor/process_usage.h"
#include "node/server/callers.h"
#include "node/server/cpus.h"

namespace gimbal {
namespace {

using gateway::Worker;

// What the library and a session hold for one small request, at most.
constexpr size_t kBytesPerRequest = 8192;

void AddVitals(const Worker::Vitals& vitals, std::string_view prefix, const Metrics::Labels& thread,
               Metrics& metrics) {
  const auto add = [&](const char* name, const char* help, const auto& value) {
    metrics.Add(fmt::format("{}_{}", prefix, name), help, value, thread);
  };
  add("connections", "Open connections of clients.", vitals.connections);
  add("commands_total", "Commands that clients have sent.", vitals.traffic.commands);
  add("read_seconds",
      "From a read's arrival to its result, for each key of an MGET that spans slots.",
      vitals.traffic.reads);
  add("write_seconds", "The same for every other request to the cluster.", vitals.traffic.writes);
  add("late_total", "Requests and keys that were given up with TRYAGAIN.", vitals.traffic.late);
  add("uncertain_total", "Writes that were given up with UNCERTAIN.", vitals.traffic.uncertain);
  add("requests_in_flight", "Requests that the cluster has yet to answer.", vitals.unfinished);
  add("redirects_total", "MOVED replies that were followed.", vitals.cluster.redirects);
  add("retries_total", "Attempts that failed and were repeated.", vitals.cluster.retries);
  add("hedges_total", "Late requests that were also sent to another server.",
      vitals.cluster.hedges);
  add("map_loads_total", "Times that the cluster's map was asked for.", vitals.cluster.map_loads);
  add("client_bytes", "Memory that clients' connections hold.",
      vitals.memory.fixed_bytes + vitals.memory.buffered_bytes);
  add("clients_evicted_total", "Connections that were closed for the memory that they held.",
      vitals.memory.evicted);
  add("clients_refused_total", "Connections for which there was no memory.", vitals.memory.refused);
}

}  // namespace

Worker::Setup GatewayPort::SetupFor(ServerInfo self, size_t threads, size_t memory_bytes,
                                    const gateway::Timeouts& timeouts) {
  Worker::Setup setup{.self = std::move(self),
                      .cluster = {.timeout = timeouts.request,
                                  .requests_max = memory_bytes / threads / kBytesPerRequest,
                                  .large_apart = true,
                                  .looks_up_ahead = true,
                                  .carries_many = true},
                      .timeouts = timeouts,
                      .workers = threads,
                      .memory_shares = threads};
  setup.cpu_wait = [] {
    static thread_local const CpuWaitClock waits;
    return waits.Read();
  };
  setup.shared->measure_process = MeasureProcess;
  return setup;
}

GatewayPort::GatewayPort(Worker::Setup setup, MemoryPool& pool, Handshaker& handshaker)
    : handshaker_(handshaker) {
  while (workers_.size() < setup.workers) {
    workers_.push_back(std::make_unique<Worker>(setup, workers_, pool));
  }
  if (setup.are_guests) return;
  for (const auto& worker : workers_) worker->Start();
}

GatewayPort::~GatewayPort() { Stop(); }

void GatewayPort::Stop() {
  for (const auto& worker : workers_) worker->Stop();
}

void GatewayPort::AcceptFrom(Socket listener, bool is_unix) {
  workers_.front()->AcceptFrom(std::move(listener), [this, is_unix](Socket socket) {
    if (is_unix) return Deal({std::move(socket), nullptr, SystemClock().Now()});
    socket.GiveUpAfter(kClientSilenceMax);
    handshaker_.Add(std::move(socket), std::bind_front(&GatewayPort::Deal, this));
  });
}

void GatewayPort::Deal(Newcomer newcomer) {
  workers_[next_worker_++ % workers_.size()]->Adopt({std::move(newcomer)});
}

void GatewayPort::SetUsers(const Users& users) {
  for (const auto& worker : workers_) worker->SetUsers(users);
}

void GatewayPort::SetPeers(const gateway::Peers& peers) {
  for (const auto& worker : workers_) worker->SetPeers(peers);
}

absl::Status GatewayPort::AddMetrics(std::string_view prefix, Metrics& metrics,
                                     std::optional<std::string>& trouble) const {
  const auto deadline = std::chrono::steady_clock::now() + kCheckupWaitMax;
  for (size_t i = 0; i < workers_.size(); ++i) {
    std::future<Worker::Vitals> answer = workers_[i]->AskForVitals();
    if (answer.wait_until(deadline) != std::future_status::ready) {
      return absl::UnavailableError(fmt::format("{} thread {} does not answer", prefix, i));
    }
    const Worker::Vitals vitals = answer.get();
    AddVitals(vitals, prefix, {{"thread", std::to_string(i)}}, metrics);
    if (vitals.trouble) trouble = vitals.trouble;
  }
  return absl::OkStatus();
}

std::optional<std::string> GatewayPort::Trouble() const {
  return workers_.front()->AskForVitals().get().trouble;
}

void GatewayPort::Leave() {
  for (const auto& worker : workers_) worker->Leave();
}

void GatewayPort::HandOver() {
  for (const auto& worker : workers_) worker->HandOver();
}

bool GatewayPort::HasLeft() const { return std::ranges::all_of(workers_, &Worker::HasLeft); }

}  // namespace gimbal
