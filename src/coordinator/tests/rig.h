#pragma once

// Real coordinators, on virtual time, among servers that only pretend: they hold no data, and
// report what an ideal server would.

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/marks.h"
#include "coordinator/coordinator.h"

namespace gimbal::coordination {

class Rig : public testing::Test, public Clock, public Outbox, public MarkListener {
 protected:
  struct Server {
    ServerInfo info;
    ClusterMap map;
    bool running = true;
    // Whether any coordinator hears it.
    bool heard = true;
    // This shard alone neither reports nor answers pings.
    std::optional<uint16_t> stalled_shard;
    bool fills = true;
    // While it does not: how far it has got in each tablet.
    size_t slots_filled = 0;
    // It does not complete the tablet that has this slot.
    std::optional<Slot> never_fills;
    // What it holds as a log member.
    uint64_t bytes_of_logs = 0;
    bool starts = true;
    bool freeing = false;
    bool worn = false;
    bool leaving = false;
    bool restarting = false;
    std::vector<ServerId> heir_of;
    bool scanned = false;
    bool flushed = false;
    // Its pings take a hundred times as long as the others'. It takes `pings_` to show that.
    bool limps = false;
    // It says that it holds its clients back for its link.
    bool link_is_full = false;
    // Of a thousand segments, on each of its links. It takes `pings_` to show that.
    uint32_t segments_lost = 0;
    // A second, at the slots that it owns.
    double reads = 0;
    double speed = 1;
    // Of each shard, apart from the reads of `clients_`.
    double load = 0;
    Duration read_latency = 100us;
    // What a miss adds to that.
    Duration pull_latency = 200us;
    uint64_t sequence = 0;
    Instant last_ran;
    Instant reported_at;
    Instant next_report;
    Instant next_load;
    Instant next_latency;
  };

  // A coordinator process, and its connection to the store.
  struct Process : MetaStore {
    void Read(const std::string& prefix, ReadDone done) override;
    void ReadLarge(const std::string& prefix, ReadDone done) override;
    void Commit(const MetaTxn& txn, TxnDone done) override;
    std::optional<LogLead> LastLogLead() const override { return log_lead; }

    Rig* rig = nullptr;
    std::unique_ptr<Coordinator> coordinator;
    std::function<void()> call;
    Instant call_ends_at;
    bool running = true;
    bool hears = true;
    std::set<std::string> deaf_to;
    std::optional<LogLead> log_lead;
    bool reaches_store = true;
    // Transactions are applied, but their answers are lost.
    int answers_to_lose = 0;
  };

  Rig() { mark_listener = this; }
  ~Rig() override { mark_listener = nullptr; }

  // Servers s1 and up, each on its own host, with the balancer off.
  void Form(size_t servers, size_t coordinators = 1);
  Process& AddCoordinator();
  Server& AddServer(const std::string& name);
  // The name's latest incarnation.
  Server& server(const std::string& name);
  void Cut(const std::string& a, const std::string& b);
  void MendCuts() { cuts_.clear(); }
  // Unlike one that just stops running, it has its connections closed.
  void Kill(const std::string& name);

  void Run(Duration duration);
  [[nodiscard]] bool RunUntil(const std::function<bool()>& condition, Duration limit = 10s);
  [[nodiscard]] bool Heals() {
    return RunUntil([&] { return Healthy(); });
  }

  Process* Active();
  Admin& admin() { return **Active()->coordinator->admin(); }
  const ClusterMap& map() { return Active()->coordinator->map(); }
  bool Healthy();
  bool ServesWithout(const std::vector<std::string>& names);
  TabletStatus TabletAt(Slot slot);
  ServerStatus StatusOf(const std::string& name);
  // A server that has no copy of the slot.
  std::string Outsider(Slot slot, size_t skip = 0);

  absl::Status Call(const std::function<void(Admin::Done)>& call);
  template <typename T>
  absl::StatusOr<T> Ask(const std::function<void(Admin::Reply<T>)>& call) {
    std::optional<absl::StatusOr<T>> result;
    call([&](absl::StatusOr<T> reply) { result = std::move(reply); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    return result.value();
  }
  absl::StatusOr<OperationId> StartMove(const MoveRequest& request);
  OperationStatus EndOf(OperationId id);

  // For the coordinators yet to be added.
  Duration grace_{};
  bool dials_servers_ = false;
  // For the servers yet to be added.
  uint16_t shards_ = 1;
  uint16_t port_ = 0;
  size_t zones_ = 0;
  // By name. Any other gets a host of its own.
  std::map<std::string, std::string> hosts_;
  uint64_t memory_budget_ = uint64_t{1} << 30;

  // A thousand copies of a large map would take gigabytes. With this, what one server is told all
  // know.
  bool share_one_map_ = false;
  // The CPU time of the coordinators' longest turn.
  Duration longest_turn_{};
  // The most of Coordinator::look_ups() in one turn, which is the same on every machine.
  uint64_t most_look_ups_ = 0;

  // Whether servers report the round trips of their links.
  bool pings_ = false;
  // As is so when every tablet is in three zones.
  bool pings_only_other_zones_ = false;
  // How many of `requests_` fill a server's link, if any do. A queue then forms in front of it.
  double reads_per_link_ = 0;
  uint64_t bytes_per_slot_ = 1000;
  // A slot has all its bytes once it has kRecordsPerSlot records. Adding one takes a write.
  static constexpr uint32_t kRecordsPerSlot = 1000;
  std::function<uint32_t(Slot)> records_ = [](Slot) { return kRecordsPerSlot; };
  std::function<uint32_t(Slot)> requests_ = [](Slot) { return 0; };
  // Those are reads.
  std::function<uint32_t(Slot)> overwrites_ = [](Slot) { return 0; };

  // Reads a second that any copy may answer. They go to the members in proportion to their `speed`.
  std::function<uint32_t(Slot)> free_reads_;

  // What the latency reports tell of. The balancer goes by `requests_` instead.
  struct Clients {
    // A second, at the slot's owner.
    double reads_per_slot = 0;
    double load_of_a_read = 0;
    bool skip_filling = false;
    // Reads a second besides, of one key in each of these slots.
    std::map<Slot, double> hot_keys;
  } clients_;

  std::map<ServerId, Server> servers_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::map<std::string, std::string> stored_;
  // How long the store takes to answer a transaction that it has applied, and to read all that it
  // has.
  Duration write_time_{};
  Duration load_time_{};
  std::multiset<std::string> marks_;
  // Slots that servers have been told to fill.
  size_t slots_copied_ = 0;

 private:
  Instant Now() const override { return now_; }
  WallMs WallNow() const override { return now_.time_since_epoch() / 1ms; }
  void Send(NodeId to, const Message& message) override;
  void OnMark(std::string_view name) override { marks_.emplace(name); }

  const ClusterMap& MapOf(const Server& server) const {
    return share_one_map_ ? shared_map_ : server.map;
  }
  std::vector<const Tablet*> TabletsOf(const Server& server);
  void Step();
  void SendReports(Server& server);
  void SendLatency(Server& server);
  void SendLinks(Server& server);
  void Deliver(const Server& server, uint16_t shard, const Message& message);
  void Describe(const Server& server, const Tablet& tablet, NodeId node, Report& report);
  bool Reaches(const Server& from, ServerId to, Duration within);

  std::vector<uint32_t> records_reported_ = std::vector(kSlotCount, kRecordsPerSlot);
  std::vector<std::pair<NodeId, SpanQuery>> span_queries_;
  ClusterMap shared_map_;
  // Of that map. Empty after it has changed.
  std::map<ServerId, std::vector<const Tablet*>> shared_tablets_;
  Instant now_{1h};
  std::set<std::pair<ServerId, ServerId>> cuts_;
};

}  // namespace gimbal::coordination
