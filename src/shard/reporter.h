#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/time.h"
#include "migration/tablets.h"
#include "persistence/shard_disk.h"
#include "protocol/report_messages.h"
#include "scheduler/scheduler.h"
#include "shard/hot_keys.h"
#include "shard/meters.h"

namespace gimbal {

// What only the kernel knows about a shard. Call it on the shard's thread.
class KernelCounts {
 public:
  virtual ~KernelCounts() = default;

  // How long the thread has been on a CPU, in all.
  virtual Duration CpuTime() = 0;
  // Adds what the shard's connections to other servers have carried and lost since the last call.
  virtual void TakeLinkCounts(LinkCountsByServer& counts) = 0;
};

// Tells the coordinators how the shard is, and how busy its slots are.
class Reporter {
 public:
  Reporter(Context& context, Tablets& tablets, const Meters& meters, HotKeys& hot_keys,
           const Scheduler& scheduler, ShardDisk* disk, const ServerInfo& server,
           uint16_t coordinators, KernelCounts* kernel);

  void OnNews() { has_news_ = true; }
  void OnScan();
  void OnMapChanged(std::span<const Tablet> changed);
  void SayLeaving() { leaving_ = has_news_ = true; }
  void Advance(Instant now);
  Instant NextDeadline() const;

  // The share of the time between the last two latency reports that the shard spent on requests.
  double load() const { return load_; }

 private:
  Instant NextReportAt() const;
  bool IsFreeing() const;
  void SendReport(Instant now);
  void SendLoad(Instant now);
  Instant NextLatencyAt() const;
  void SendLatency(Instant now);
  void SendLinks(Instant now);
  void Broadcast(const Message& message);

  Context& context_;
  Tablets& tablets_;
  const Meters& meters_;
  HotKeys& hot_keys_;
  const Scheduler& scheduler_;
  // Null if the server has no disk.
  ShardDisk* disk_;
  const ServerInfo& server_;
  uint16_t coordinators_;
  // Null in the simulator.
  KernelCounts* kernel_;

  uint64_t sequence_ = 0;
  bool has_news_ = true;
  bool leaving_ = false;
  bool said_freeing_ = false;
  Instant reported_at_;
  Instant next_freeing_check_;
  Instant scanned_until_ = Instant::min();

  // The load is reported a stripe of slots at a time, to keep each pause short.
  std::vector<Instant> stripe_counted_since_;
  size_t next_stripe_ = 0;
  Instant next_load_at_;

  // The shard's totals as of the last latency report.
  LatencyReport latency_reported_;
  ErrorCounts errors_reported_;
  Instant next_hot_keys_at_;
  Duration busy_time_reported_{};
  double load_ = 0;
  Instant latency_reported_at_;
  // Until this time, latency is reported as often as during a move.
  Instant moving_until_ = Instant::min();

  // The remaining fields are as of the last link report.
  Instant links_reported_at_;
  Duration backlog_time_reported_{};
  Duration cpu_time_reported_{};
};

}  // namespace gimbal
