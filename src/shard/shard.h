#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "base/ids.h"
#include "base/time.h"
#include "command/feed/change_log.h"
#include "disk/shard_disk.h"
#include "scheduler/scheduler.h"
#include "shard/client_memory.h"
#include "shard/departure.h"
#include "shard/executor.h"
#include "shard/expirer.h"
#include "shard/forwarder.h"
#include "shard/lobby.h"
#include "shard/map_confirmer.h"
#include "shard/map_follower.h"
#include "shard/overdue_reads.h"
#include "shard/read_relay.h"
#include "shard/reporter.h"
#include "shard/request_runner.h"
#include "shard/run_queue.h"
#include "shard/salvage.h"
#include "shard/session.h"
#include "shard/shard_group.h"
#include "shard/shared_reader.h"
#include "shard/standstill_watch.h"
#include "shard/sweep_responder.h"
#include "shard/vitals.h"
#include "shard/waitlist.h"
#include "store/memory/memory_pool.h"
#include "tablet/disk_counts.h"
#include "tablet/tablets.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal {

struct ShardOptions {
  ServerInfo server;
  uint16_t index = 0;
  // Reports go to NodeId::Coordinator(0) and up.
  uint16_t coordinators = 1;
  // Small enough to make or merge in one slice.
  ChunkBytes chunk_bytes{.records = 32 * 1024, .segments = 32 * 1024};
  Users users;
  bool scripts_are_off = false;
  BusyPoll busy_poll = BusyPoll::kOff;
  // The same for all the shards of a server. If null, the shard can reach no other.
  std::shared_ptr<ShardGroup> group;
  // Optional. It must outlive the shard.
  KernelCounts* kernel = nullptr;
  // It is assured of one of this many parts of the memory for clients; by default, the shards.
  std::optional<size_t> client_memory_shares;
  // What the last process left to this shard, if anything.
  KeptPages kept;
  // If it is restarted, the driver will pass on what LeaveInMemory() returns.
  bool keeps_memory = false;
};

// Everything that one thread of a server does, without the I/O. A turn of its loop is
// RunQueuedRequests(), any number of OnMessage() and Session::Receive() calls, and FinishTurn().
// Unless the scheduler stays awake, the thread may then sleep until there is input, or until
// NextDeadline(). Other threads may read its records at any time: see SharedReader.
class Shard : private TabletEvents, private NodeView {
 public:
  // This adopts the memory that was kept, or else loads the disk if there is one.
  Shard(const ShardOptions& options, Clock& clock, Outbox& outbox, MemoryPool& pool,
        const ShardDisk::Setup* disk = nullptr);
  Shard(const Shard&) = delete;
  Shard& operator=(const Shard&) = delete;
  ~Shard() override { group_->SetSlots(options_.index, nullptr); }

  // The session must not outlive the shard.
  std::unique_ptr<Session> Connect(ClientLink& link, PortOffset port = kPrimaryPort);
  void OnMessage(NodeId from, const Message& message);

  // Runs some of the requests that did not fit in earlier turns, which can take as long as
  // kRequestWorkMax. Returns whether there were any.
  bool RunQueuedRequests();
  // See RunQueue.
  bool HasQueuedRequests() const { return run_queue_.HasAny(); }
  void ExpectMoreInput() { run_queue_.ExpectMoreInput(); }
  // Runs timers and the requests that can go on, and then whatever background work the scheduler
  // chooses. After each it calls `send`, which should send what is in the outbox and the sessions'
  // replies. `input_found_at` is as for Scheduler::BeginTurn().
  void FinishTurn(std::optional<Instant> input_found_at, absl::FunctionRef<void()> send);
  Instant NextDeadline() const;
  // What other shards have forwarded. The driver opens it, and must not sleep while it has mail.
  Inbox& inbox() { return group_->inbox(options_.index); }
  Scheduler& scheduler() { return scheduler_; }

  void SetUsers(Users users) { commands_.SetUsers(std::move(users)); }

  // Asks the coordinator to take the server out of its tablets. The shard goes on serving, and its
  // departure() tells when it may stop.
  void AskToLeave(bool to_restart = false);
  // Stops, once the departures of all the server's shards allow that. They then tell when the
  // process may exit. The shard takes both steps by itself when the map says so.
  void StopToLeave();
  const std::optional<Departure>& departure() const { return departure_; }
  // Seals everything and falls silent to its peers, for good.
  // Turns should go on until the disk, if there is one, is closed.
  void Stop();
  bool stopped() const { return stopped_; }
  // The map says that the whole cluster is being stopped.
  bool IsShuttingDown() const;
  // The map says so. It leaves by itself then, and its process should start again.
  bool IsToldToRestart() const { return is_told_to_restart_; }
  // Takes back ShardOptions::keeps_memory, so its departure may no longer let it stop.
  void ForgoMemory();
  bool keeps_memory() const { return options_.keeps_memory; }
  // Once it has stopped, and its disk is closed. Afterwards it may only be destroyed.
  KeptPages LeaveInMemory();
  Inheritance& inheritance() { return disk_ != nullptr ? disk_->inheritance() : *inheritance_; }
  // Null without one.
  ShardDisk* disk() { return disk_.get(); }

  void SetChunkBytes(ChunkBytes bytes) { context_.chunk_bytes = bytes; }
  // To borrow blocks from, for bulk data on its way in.
  Store& store() { return store_; }

  // The transport opens an account there for each connection, and reclaims memory in each turn.
  ClientMemory& client_memory() { return client_memory_; }

  // The transport tells these how long input has waited for the shard.
  Meters& meters() { return meters_; }
  Vitals TakeVitals() const;

  NodeId id() const { return context_.self; }
  const ServerInfo& server() const { return options_.server; }
  const ClusterMap& map() const { return map_follower_.map(); }
  const Tablets& tablets() const { return tablets_; }

 private:
  bool IsReady() const;
  bool TakesPart() const {
    return !stopped_ && !(disk_ != nullptr ? disk_->AwaitsMap() : inheritance_->AwaitsMap());
  }
  // It has stopped for good, but its disk has failed. Others may still copy from it.
  bool CannotSave() const;
  bool FollowsTheMap() const;
  KeyCounts CountKeyLookups() const;
  std::optional<double> StandbyLag() const;
  void AddBackgroundTasks();
  void Advance();
  void RunPostedTasks();
  void CloseIdlePassages(Instant now);
  bool IsInALoss(const MapUpdate& update) const;
  void NoteOrderToRestart();

  void On(NodeId from, const MapUpdate& update);
  void On(NodeId from, const MapWanted& wanted) { map_follower_.OnWanted(from, wanted); }
  void On(NodeId from, const MapCheck& check);
  void On(NodeId from, const MapChecked& checked);
  void On(NodeId from, const SweepRequest& request) { sweep_responder_.OnRequest(from, request); }
  void On(NodeId /*from*/, const SweepReply& reply) { commands_.sweep_relay().OnReply(reply); }
  void On(NodeId from, const RelayedRead& read) { read_relay_.OnRead(from, read); }
  void On(NodeId from, const RelayedReply& reply) { read_relay_.OnReply(from, reply); }
  void On(NodeId from, const StopAnyway& order);
  void On(NodeId from, const Append& append);
  void On(NodeId from, const CommitReply& reply) { overdue_reads_.OnReply(from, reply); }
  void On(NodeId from, const ExpiryWanted& wanted);
  void On(NodeId from, const ExpiryRefused& refused) { expiry_waits_.OnRefused(from, refused); }
  void On(NodeId from, const Outcome& outcome);
  void On(NodeId from, const Ping& ping);
  void On(NodeId from, const Pong& pong);
  void On(NodeId from, const SyncQuery& query);
  void On(NodeId from, const SyncReply& reply);
  void On(NodeId from, const Seal& seal);

  void OnCommitted(Slot slot, Version version, ProvenCommit at) override {
    waitlist_.OnCommitted(slot, version, at);
  }
  void OnApplying(const Copy& copy, std::span<const Entry> entries, Version commit) override {
    if (change_log_.IsOn()) change_log_.OnApplying(copy, entries, commit);
  }
  void OnCopyEnding(const Copy& copy) override {
    if (change_log_.IsOn()) change_log_.OnCopyEnding(copy);
  }
  void OnKeyPulled(Slot slot, uint64_t hash) override { waitlist_.OnKeyPulled(slot, hash); }
  void OnChanged(SlotRange slots) override { waitlist_.OnChanged(slots); }
  void OnMembership(SlotRange slots, bool is_member) override {
    group_->directory().NoteMember(options_.index, slots, is_member);
    OnChanged(slots);
  }
  void OnNews() override { reporter_.OnNews(); }

  NodeId Self() const override { return context_.self; }
  const ServerInfo& Server() const override { return options_.server; }
  const ClusterMap& Map() const override { return map(); }
  NodeFacts Facts() const override;
  DiskCounts* disk_counts() override { return &disk_counts_; }
  feed::ChangeLog* change_log() override { return &change_log_; }
  const Clock& clock() const override { return context_.clock; }
  Instant MonotonicNow() const override { return context_.clock.Now(); }
  Instant DeadlineNow() const override {
    return MonotonicNow() + group_->node_state()->stood_still.Get();
  }
  std::optional<ClusterClock::Time> ClusterTime() const override { return context_.time.Now(); }
  std::optional<DigestPart> DigestOf(Slot slot, uint32_t hash_from) const override;
  std::optional<SalvageStep> Salvage(Slot slot, Version after,
                                     SalvageCursor cursor) const override {
    return SalvageSome(tablets_.slots()[slot], after, cursor);
  }
  bool PostTo(uint16_t shard, Inbox::Task task) override {
    return group_->inbox(shard).PostTask(std::move(task));
  }
  void OnSweep(Sweep sweep) override { reporter_.OnSweep(sweep); }
  bool HasEveryMapShownBy(Instant time) override { return map_confirmer_.HasEveryMapShownBy(time); }
  void Send(NodeId to, const Message& message) override { context_.outbox.Send(to, message); }

  ShardOptions options_;
  const std::shared_ptr<ShardGroup> group_;
  Instant started_at_;
  MapFollower map_follower_;
  Lobby lobby_{options_.server.id, map()};
  Store store_;
  Context context_;
  ClientMemory client_memory_;
  RequestRunner runner_{services_};
  Waitlist waitlist_;
  RunQueue run_queue_;
  Tablets tablets_;
  feed::ChangeLog change_log_{context_, tablets_.slots(), options_.server.shards};
  std::unique_ptr<ShardDisk> disk_;
  // Null with a disk, which has its own.
  std::unique_ptr<Inheritance> inheritance_;
  DiskCounts disk_counts_;
  Meters meters_;
  Scheduler scheduler_;
  Reporter reporter_;
  StandstillWatch standstills_;
  Expirer expirer_;
  ExpiryWaits expiry_waits_;
  Commands commands_;
  Executor executor_;
  SharedReader reader_{context_, map_follower_.lease(), *group_};
  SessionServices services_;
  Forwarder forwarder_;
  ReadRelay read_relay_{services_, map(), context_.outbox};
  OverdueReads overdue_reads_{services_, tablets_, context_.outbox};
  MapConfirmer map_confirmer_{context_, options_.coordinators};
  SweepResponder sweep_responder_{services_, *this, context_.outbox};
  uint64_t requests_noted_ = 0;
  std::optional<Departure> departure_;
  Instant passages_reviewed_at_;
  // See Vitals::ready.
  bool has_seen_full_replication_ = false;
  // Finding out looks at every tablet, so it is done only when asked, and once for each map.
  mutable bool shares_machines_ = false;
  mutable MapVersion machines_checked_in_ = 0;
  // In this turn a peer or a sibling has sent something that a client is waiting for.
  bool served_a_peer_ = false;
  // When this turn began, if it had queued requests.
  std::optional<Instant> found_queued_at_;
  bool stopped_ = false;
  bool is_told_to_restart_ = false;
};

}  // namespace gimbal
