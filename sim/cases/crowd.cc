// Thousands of real clients run auctions against servers that are nearly saturated. They must add
// little to an overload, and let it end when its cause has gone.

#include <algorithm>
#include <array>
#include <cmath>

#include "gimbal/client.h"
#include "sim/cases/queueing_servers.h"
#include "sim/cases/suites.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

struct CrowdShape {
  size_t clients;
  size_t servers;
  bool reads_in_zones = false;
};

class Crowd {
 public:
  // What the requests saw that began in one stretch of time, and what the servers did in it.
  struct Phase {
    uint64_t auctions = 0;
    uint64_t late_auctions = 0;
    uint64_t failures = 0;
    Duration slowest{};
    QueueingServers::Counts served;

    double Late() const {
      return static_cast<double>(late_auctions) / static_cast<double>(auctions);
    }
  };

  static constexpr size_t kKeysPerAuction = 40;

  Crowd(World& world, CrowdShape shape)
      : world_(world),
        server_count_(shape.servers),
        servers_(world, shape.servers, 8 * shape.servers) {
    for (size_t i = 0; i < shape.clients; ++i) {
      bidders_.emplace_back(world, servers_, i, shape.reads_in_zones);
      RunUntil(world.now() + 20us);
    }
    RunUntil(world.now() + 10ms);
    // Ten times a real server's, so that a tenth of the traffic saturates them.
    servers_.time_per_message = 150us;
    const Phase& sample = Offer("finding the capacity", 500, 20ms * 500 / shape.servers);
    work_per_auction_ = sample.served.busy / sample.auctions;
  }

  QueueingServers& servers() { return servers_; }

  // `load` is a share of the servers' capacity. The phase is complete after Drain().
  const Phase& Run(std::string_view name, double load, Duration length) {
    const double auctions = load * Seconds(length * server_count_) / Seconds(work_per_auction_);
    return Offer(name, static_cast<size_t>(auctions), length);
  }

  // Also demands that no request has failed or taken over 2 s, and that little was repeated.
  Tally Drain() {
    RunUntil(world_.now() + 3s);
    uint64_t reads = 0;
    uint64_t attempts = 0;
    for (const auto& [name, phase] : phases_) {
      const QueueingServers::Counts& served = phase.served;
      world_.trace.Note(
          "{}: {} auctions, {:.2f}% late, slowest request {} ms; served {} messages, {} reads ({} "
          "across zones), {} pings, {} maps of {} bytes",
          name, phase.auctions, 100 * phase.Late(), phase.slowest / 1ms, served.messages,
          served.reads, served.reads_across_zones, served.pings, served.maps, served.map_bytes);
      reads += phase.auctions * kKeysPerAuction;
      attempts += served.reads + served.pings + served.maps;
      Expect(phase.failures == 0 && phase.slowest < 2s, "{}: requests failed or took too long",
             name);
    }
    Expect(attempts <= reads + reads / 10, "{} reads took {} requests", reads, attempts);
    return {.operations = reads};
  }

 private:
  static constexpr size_t kWritesPerAuction = 5;
  static constexpr Duration kAuctionBudget = 10ms;

  struct Bidder {
    Bidder(World& world, QueueingServers& servers, size_t zone, bool reads_in_zone)
        : process(world, 0, servers.DialerIn(zone)),
          client({.seeds = {servers.AnySeed()},
                  .zone = reads_in_zone ? QueueingServers::ZoneName(zone) : ""},
                 static_cast<client::Environment&>(process)) {
      process.RunTurns([this] { client.Poll(); });
    }

    ClientProcess process;
    client::Client client;
  };

  void RunUntil(Instant end) {
    while (world_.scheduler.Step(end)) {
    }
  }

  const Phase& Offer(std::string_view name, size_t auctions, Duration length) {
    Phase& phase = phases_.emplace_back(name, Phase{}).second;
    servers_.counts = {};
    const Instant end = world_.now() + length;
    std::vector<Instant> moments(auctions * (1 + kWritesPerAuction));
    for (Instant& moment : moments) moment = end - world_.random.Between(0ns, length);
    std::ranges::sort(moments);
    for (const Instant moment : moments) {
      RunUntil(moment);
      Bidder& bidder = bidders_[world_.random.Below(bidders_.size())];
      world_.random.Below(1 + kWritesPerAuction) == 0 ? Auction(bidder, phase)
                                                      : Write(bidder, phase);
      bidder.process.Wake();
    }
    RunUntil(end);
    phase.served = servers_.counts;
    return phase;
  }

  std::string_view AnyKey() { return ShortKeyOf(world_.random.Below(kSlotCount)); }

  // It waits for its late reads, as the worst caller would.
  void Auction(Bidder& bidder, Phase& phase) {
    std::array<std::string_view, kKeysPerAuction> keys;
    for (std::string_view& key : keys) key = AnyKey();
    ++phase.auctions;
    phase.failures +=
        !bidder.client.MultiGet(keys, 2s, [this, &phase, began = world_.now()](auto results) {
          phase.late_auctions += world_.now() - began > kAuctionBudget;
          for (const client::Result& result : results) Note(phase, began, result);
        });
  }

  void Write(Bidder& bidder, Phase& phase) {
    phase.failures += !bidder.client.Set(
        AnyKey(), "v", [this, &phase, began = world_.now()](const client::Result& result) {
          Note(phase, began, result);
        });
  }

  void Note(Phase& phase, Instant began, const client::Result& result) const {
    phase.failures += result.outcome != client::Outcome::kOk;
    phase.slowest = std::max(phase.slowest, world_.now() - began);
  }

  World& world_;
  const size_t server_count_;
  QueueingServers servers_;
  std::deque<Bidder> bidders_;
  std::deque<std::pair<std::string, Phase>> phases_;
  Duration work_per_auction_{};
};

// Auctions must be on time again one second after a surge of one second.
Tally RunSurge(World& world, CrowdShape shape, double surge) {
  constexpr double kLoad = 0.85;
  Crowd crowd(world, shape);
  const Crowd::Phase& before = crowd.Run("before", kLoad, 200ms);
  const Crowd::Phase& during = crowd.Run("the surge", surge, 1s);
  crowd.Run("the next second", kLoad, 1s);
  const Crowd::Phase& after = crowd.Run("after", kLoad, 300ms);
  const Tally tally = crowd.Drain();
  Expect(before.Late() < 0.02 && during.Late() > 0.8, "the surge is not what made auctions late");
  Expect(after.Late() < 0.02, "{:.0f}% of auctions stayed late", 100 * after.Late());
  return tally;
}

// Reads must stay in their zones until a server there goes silent, and then get round it at once.
Tally RunFailoverInZones(World& world, CrowdShape shape) {
  constexpr double kLoad = 0.5;
  Crowd crowd(world, shape);
  const Crowd::Phase& before = crowd.Run("before", kLoad, 100ms);
  crowd.servers().PowerOff(0);
  const Crowd::Phase& silent = crowd.Run("a server is silent", kLoad, 400ms);
  crowd.servers().Replace(0);
  const Crowd::Phase& after = crowd.Run("it has been replaced", kLoad, 300ms);
  const Tally tally = crowd.Drain();
  Expect(before.served.reads_across_zones < before.served.reads / 20, "reads leave their zones");
  Expect(silent.Late() < 0.01 && after.Late() < 0.01, "the failover made auctions late");
  Expect(after.served.map_bytes < shape.clients * 10'000, "clients have fetched whole maps");
  return tally;
}

// Each client must leave the zone after its first auction there, though some server elsewhere is
// always a little late; and must go back once the zone answers.
Tally RunSilentZone(World& world, CrowdShape shape) {
  constexpr double kLoad = 0.4;
  Crowd crowd(world, shape);
  crowd.Run("before", kLoad, 200ms);
  for (size_t i = 0; i < shape.servers; i += QueueingServers::kZones) crowd.servers().PowerOff(i);
  const Crowd::Phase& silent = crowd.Run("a zone is silent", kLoad, 400ms);
  for (size_t i = 0; i < shape.servers; i += QueueingServers::kZones) crowd.servers().Resume(i);
  crowd.Run("it answers again", kLoad, 1200ms);
  const Crowd::Phase& after = crowd.Run("after", kLoad, 200ms);
  const Tally tally = crowd.Drain();
  Expect(silent.Late() < 0.01, "the zone made {:.1f}% of auctions late", 100 * silent.Late());
  Expect(!shape.reads_in_zones || after.served.reads_across_zones < after.served.reads / 20,
         "reads have not gone back to their zone");
  return tally;
}

}  // namespace

std::vector<Case> Crowds() {
  return {{"story/a-crowd-lets-an-overload-end",
           [](World& w) {
             return RunSurge(w, {500, 6}, 2);
           },
           300},
          {"story/a-crowd-leaves-a-silent-zone",
           [](World& w) {
             return RunSilentZone(w, {200, 60});
           },
           300},
          {"story/a-crowd-leaves-its-own-silent-zone",
           [](World& w) {
             return RunSilentZone(w, {200, 60, true});
           },
           300},
          {"crowd/surge",
           [](World& w) {
             return RunSurge(w, {4000, 60}, 1.1);
           },
           300},
          {"crowd/failover",
           [](World& w) {
             return RunFailoverInZones(w, {4000, 60, true});
           },
           300}};
}

}  // namespace gimbal::sim
