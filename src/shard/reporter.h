#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "command/node/delay_notes.h"
#include "disk/shard_disk.h"
#include "scheduler/scheduler.h"
#include "shard/hot_keys.h"
#include "shard/kernel_counts.h"
#include "shard/meters.h"
#include "tablet/tablets.h"
#include "wire/report_messages.h"

namespace gimbal {

// Tells the coordinators how the shard is, and how busy its slots are.
class Reporter {
 public:
  Reporter(Context& context, Tablets& tablets, const Meters& meters, const Scheduler& scheduler,
           HotKeys& hot_keys, DelayNotes& delay_notes, ShardDisk* disk, Inheritance& inheritance,
           const ServerInfo& server, uint16_t coordinators, KernelCounts* kernel);

  void OnNews() { has_news_ = true; }
  void OnSweep(Sweep sweep);
  void OnMapChanged(std::span<const Tablet> changed);
  void SayLeaving(bool to_restart) {
    restarting_ = to_restart;
    leaving_ = has_news_ = true;
  }
  void SayKeepsMemory(bool keeps) { keeps_memory_ = keeps; }
  void SayStopped() { has_stopped_ = has_news_ = true; }
  void Advance(Instant now);
  Instant NextDeadline() const;

 private:
  Instant NextReportAt() const;
  bool IsFreeing() const;
  void AddLists(Report& report) const;
  void SendReport(Instant now);
  void AddCommits(const Replica& replica, SlotRange slots, LoadReport& load) const;
  void AddSealedLogs(SlotRange slots, LoadReport& load) const;
  void SendLoad(Instant now);
  Instant NextLatencyAt() const;
  void SendLatency(Instant now);
  void SendLinks(Instant now);
  void Broadcast(const Message& message);

  Context& context_;
  Tablets& tablets_;
  const Meters& meters_;
  const Scheduler& scheduler_;
  HotKeys& hot_keys_;
  DelayNotes& delay_notes_;
  // Null without one.
  ShardDisk* disk_;
  Inheritance& inheritance_;
  const ServerInfo& server_;
  uint16_t coordinators_;
  // Null in the simulator.
  KernelCounts* kernel_;

  uint64_t sequence_ = 0;
  bool has_news_ = true;
  bool leaving_ = false;
  bool restarting_ = false;
  bool keeps_memory_ = false;
  bool has_stopped_ = false;
  bool said_freeing_ = false;
  Instant reported_at_;
  Instant next_freeing_check_;
  BySweep<Instant> swept_at_{Instant::min(), Instant::min()};
  // The last report that had the lists, and when the next may have them.
  uint64_t lists_as_of_ = 0;
  Instant next_lists_at_ = Instant::min();

  // The load is reported a stripe of slots at a time, to keep each pause short.
  std::vector<Instant> stripe_counted_since_;
  size_t next_stripe_ = 0;
  Instant next_load_at_;

  // The shard's totals as of the last latency report.
  LatencyReport latency_reported_;
  Duration busy_time_reported_{};
  Instant latency_reported_at_;
  // Until then the latency is reported as in a move.
  Instant moving_until_ = Instant::min();

  // As of the last link report.
  Instant links_reported_at_;
  Duration backlog_time_reported_{};
  Duration cpu_time_reported_{};
  uint64_t bytes_sent_reported_ = 0;
};

}  // namespace gimbal
