#include "sim/scenario/checks.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "command/collection/origin.h"
#include "sim/world/describe.h"
#include "store/record/page_key.h"

namespace gimbal::sim {
namespace {

bool Succeeded(const Awaited& reply) {
  return reply->has_value() && !(*reply)->empty() && !(*reply)->starts_with('-');
}

// One command, sent again and again until it succeeds.
struct Probe {
  Command command;
  std::vector<Awaited> attempts;

  bool Done() const { return std::ranges::any_of(attempts, Succeeded); }
  bool LackedMemory() const {
    return std::ranges::any_of(
        attempts, [](const Awaited& reply) { return reply->value_or("").starts_with("-OOM"); });
  }
};

// What fills have brought to each server that has room to serve.
using PulledBytes = std::map<ServerId, size_t>;

size_t BytesPulledBy(ServerProcess& server) {
  size_t bytes = 0;
  for (uint16_t index = 0; index < server.info().shards; ++index) {
    const SlotTable& slots = server.loop(index).shard().tablets().slots();
    for (const Slot slot : kAllSlots.Each()) {
      for (const Copy* copy = slots[slot].copy.get(); copy != nullptr; copy = copy->older.get()) {
        bytes += copy->pulled_bytes;
      }
    }
  }
  return bytes;
}

bool IsFull(const MemoryPool& pool) { return pool.Room() < pool.Budget() / 64; }

PulledBytes NoteServersWithRoom(Scenario& scenario) {
  PulledBytes pulled;
  for (ServerProcess& server : scenario.cluster.servers()) {
    if (server.alive() && !IsFull(server.pool())) pulled[server.info().id] = BytesPulledBy(server);
  }
  return pulled;
}

// It had room then, and no copy has taken or reserved any since.
bool OnlyWritesHaveFilled(ServerProcess& server, const PulledBytes& earlier) {
  const auto then = earlier.find(server.info().id);
  return then != earlier.end() && then->second == BytesPulledBy(server) &&
         server.pool().Incoming() + server.pool().Queued() == 0;
}

// A server may be full of clients' writes, or of the copies that finish its repairs. But repairs
// that it cannot finish must leave it room to serve.
bool HasARightlyFullMember(Scenario& scenario, const Ballast& ballast, const PulledBytes& earlier,
                           const Tablet& tablet) {
  return std::ranges::any_of(tablet.members, [&](NodeId member) {
    const MemoryPool& pool = scenario.ServerOf(member).pool();
    if (!IsFull(pool)) return false;
    if (ballast.WasNearlyFull(NumberOf(member)) || pool.Awaited() == 0) return true;
    if (OnlyWritesHaveFilled(scenario.ServerOf(member), earlier)) return true;
    // A repair that can end as a whole may fill a server with some copies, and then send it more.
    return ballast.HasAnyBeenNearlyFull() && ballast.Fullness() <= 1;
  });
}

void AddProbesOfStoredKeys(Scenario& scenario, Ballast& ballast, std::vector<Probe>& probes) {
  for (const Tablet& tablet : scenario.cluster.map().tablets()) {
    Command read = ballast.KeysIn(tablet.slots, 4);
    if (read.size() < 2) continue;
    ballast.Forget(read.front());
    probes.push_back({{"DEL", std::exchange(read.front(), "MGET")}});
    probes.push_back({read});
  }
}

std::vector<Probe> ProbesForEveryTablet(Scenario& scenario) {
  std::vector<Probe> probes;
  for (const Tablet& tablet : scenario.cluster.map().tablets()) {
    const Slot slot = scenario.world.random.Between(tablet.slots.first, tablet.slots.last);
    probes.push_back({{"SET", KeyIn(slot, "written"), "x"}});
    probes.push_back({{"GET", KeyIn(slot, "read")}});
  }
  return probes;
}

// The first tablet whose members' digests differ.
std::optional<SlotRange> FindUnequalCopies(Scenario& scenario) {
  const auto map = scenario.cluster.SharedMap();
  std::vector<std::pair<SlotRange, Awaited>> digests;
  for (const Tablet& tablet : map->tablets()) {
    const Command digest{"GIMBAL", "DIGEST", std::to_string(tablet.slots.first),
                         std::to_string(tablet.slots.last)};
    for (const NodeId member : tablet.members) {
      digests.emplace_back(tablet.slots, scenario.console.Send(Address::Of(member), digest));
    }
  }
  std::map<SlotRange, std::string> first_seen;
  for (const auto& [slots, digest] : digests) {
    const std::string reply = scenario.Await(digest);
    const bool complete = Succeeded(digest) && reply.find("$-1") == std::string::npos;
    if (!complete || first_seen.emplace(slots, reply).first->second != reply) return slots;
  }
  return std::nullopt;
}

// A scan goes on at whichever server owns the slot by then.
void ExpectOneScanOrder(Scenario& scenario) {
  const ClusterMap& map = scenario.cluster.map();
  const Key key{"any"};
  const uint32_t expected = IndexHashOf(StretchSecret(map.cluster()), key);
  for (const Tablet& tablet : map.tablets()) {
    for (const NodeId member : tablet.members) {
      const SlotState& state =
          scenario.cluster.ShardOf(member).tablets().slots()[tablet.slots.first];
      if (state.copy->records->IndexHashOf(key) == expected) continue;
      throw Failure(Describe(member) + " has another order of keys in " + Describe(tablet.slots));
    }
  }
}

// Digests are taken at slightly different moments, so one may fall on each side of an expiry.
void ExpectEqualCopies(Scenario& scenario) {
  std::optional<SlotRange> unequal;
  for (int attempt = 0; attempt < 10; ++attempt) {
    // A move that was kept waiting by a fault may have begun only now.
    scenario.AwaitSettled();
    ExpectOneScanOrder(scenario);
    unequal = FindUnequalCopies(scenario);
    if (!unequal) return;
    scenario.RunFor(100ms);
  }
  throw Failure("the copies of " + Describe(*unequal) + " differ");
}

bool HoldsOnlyCurrentCopies(const SlotTable& slots) {
  return std::ranges::all_of(kAllSlots.Each(), [&](Slot slot) {
    const SlotState& state = slots[slot];
    return state.copy == nullptr || (state.replica != nullptr && state.copy->older == nullptr);
  });
}

bool StaleCopiesAreFreed(Scenario& scenario) {
  for (ServerProcess& server : scenario.cluster.servers()) {
    // A leaver may exit this late, and then has no shards to look at.
    if (!server.alive()) continue;
    for (uint16_t index = 0; index < server.info().shards; ++index) {
      const Shard& shard = server.loop(index).shard();
      if (!HoldsOnlyCurrentCopies(shard.tablets().slots())) return false;
    }
  }
  return true;
}

bool HasOrphanedPages(const SlotStore& store) {
  const std::string records = RecordsIn(store);
  std::set<std::string> with_heads;
  std::set<std::string> with_pages;
  for (std::string_view run = records; const std::optional<Record> record = TakeRecord(run);) {
    if (const auto id = IdInHead(*record)) with_heads.emplace(id->data(), id->size());
    if (record->key.space == KeySpace::kPage && !record->IsTombstone() &&
        !collection::IsLoadNote(*record)) {
      with_pages.emplace(record->key.bytes.substr(0, sizeof(CollectionId)));
    }
  }
  return with_heads != with_pages;
}

// Runs on until every page belongs to a collection that a key holds.
void ExpectNoOrphanedPages(Scenario& scenario) {
  const Instant deadline = scenario.world.now() + 10s;
  for (const Slot slot : kAllSlots.Each()) {
    const auto is_tidy = [&] {
      const NodeId owner = scenario.cluster.TabletOf(slot).Owner();
      const auto& copy = scenario.cluster.ShardOf(owner).tablets().slots()[slot].copy;
      return copy != nullptr && !HasOrphanedPages(*copy->records);
    };
    while (!is_tidy()) {
      Expect(scenario.world.now() < deadline, "slot {} has pages that no key holds", slot);
      scenario.RunFor(200ms);
    }
  }
}

// With every fault mended, only a lack of memory may keep a move, or its repeat, from its goal.
void AwaitTheGoalsOfMoves(Scenario& scenario) {
  const auto is_due = [](const OperationStatus& move) {
    const auto says = [&](const char* words) { return absl::StrContains(move.waits_for, words); };
    const bool lacks_room =
        says("too full") || says("out of memory") || says("no two other servers");
    return !move.waits_for.empty() && !lacks_room && !says("left to a later move");
  };
  const Instant deadline = scenario.world.now() + 30s;
  for (;; scenario.RunFor(20ms)) {
    CoordinatorProcess* active = scenario.cluster.ActiveCoordinator();
    if (active == nullptr) return;
    const std::vector<OperationStatus> moves = active->admin()->Moves();
    const auto due = std::ranges::find_if(moves, is_due);
    if (due == moves.end()) return;
    Expect(scenario.world.now() < deadline, "a move still waits: {}", due->waits_for);
  }
}

}  // namespace

void ExpectPromisesKept(Scenario& scenario, Losses losses, bool ends_with_read_back) {
  const check::Verdict verdict = check::Judge(
      scenario.traffic.history(), {.expiry_slack = 2 * kWallSkewMax + 2ms,
                                   .outages = scenario.faults.outages(),
                                   .cluster_down_allowed = losses == Losses::kBeyondPromise,
                                   .ends_with_read_back = ends_with_read_back});
  Expect(!ends_with_read_back || verdict.keys_out_of_reach == 0,
         "{} keys got CLUSTERDOWN from a cluster that had settled", verdict.keys_out_of_reach);
  if (verdict.Passed()) return;
  const check::Violation& first = verdict.examples.front();
  throw Failure(fmt::format("broken promise: {}\nkey {}\n{}", check::NameOf(first.promise),
                            first.key, first.counterexample));
}

void ExpectClusterDownOnlyIn(Scenario& scenario, std::span<const Stretch> stretches) {
  for (const check::Operation& op : scenario.traffic.history()) {
    if (op.outcome != check::Outcome::kClusterDown) continue;
    const auto covers_it = [&](const Stretch& stretch) {
      return stretch.from <= op.completed && op.invoked <= stretch.to;
    };
    if (std::ranges::any_of(stretches, covers_it)) continue;
    throw Failure("CLUSTERDOWN without three losses: " + check::Describe(op, Instant{}));
  }
}

void ExpectServiceBy(Scenario& scenario, Instant deadline, Ballast* ballast) {
  constexpr Duration kStretch = 300ms;
  const PulledBytes earlier = ballast == nullptr ? PulledBytes{} : NoteServersWithRoom(scenario);
  scenario.WatchFor(deadline - kStretch - scenario.world.now());
  std::vector<Probe> probes = ProbesForEveryTablet(scenario);
  if (ballast != nullptr) AddProbesOfStoredKeys(scenario, *ballast, probes);
  const auto is_rightly_refused = [&](const Probe& probe) {
    return ballast != nullptr && probe.command[0] == "SET" && probe.LackedMemory() &&
           HasARightlyFullMember(scenario, *ballast, earlier,
                                 scenario.cluster.TabletOf(SlotOfKey(probe.command[1])));
  };
  while (!probes.empty()) {
    const Duration left = deadline - scenario.world.now();
    const Command& unserved = probes.front().command;
    Expect(left > 0ns, "no service within the bound: {} in {}", unserved[0],
           Describe(scenario.cluster.TabletOf(SlotOfKey(unserved[1]))));
    for (Probe& probe : probes) probe.attempts.push_back(scenario.console.Send(probe.command));
    scenario.RunFor(std::min<Duration>(left, 20ms));
    std::erase_if(probes,
                  [&](const Probe& probe) { return probe.Done() || is_rightly_refused(probe); });
  }
}

void ExpectNoFlapping(Scenario& scenario, Ballast* ballast) {
  // Enough to finish a move that copies first, and to merge afterwards.
  constexpr uint32_t kChangesMax = 3;
  // A move that a fault has set back may go its way once more: it sets out, and hands over.
  constexpr uint32_t kChangesOfAResumedMove = 2;
  const auto count_resumed = [&] {
    const MarkCounts& marks = scenario.world.trace.marks();
    return marks.contains("move.resumed") ? marks.at("move.resumed") : 0;
  };
  const auto before = scenario.cluster.SharedMap();
  const uint64_t resumed_before = count_resumed();
  const std::vector<OperationStatus> moves = scenario.ActiveMoves();
  ExpectServiceBy(scenario, scenario.world.now() + 5s, ballast);
  for (const Tablet& tablet : scenario.cluster.map().tablets()) {
    const auto has_it = [&](const auto& move) { return move.request.slots.Overlaps(tablet.slots); };
    const bool has_resumed = count_resumed() > resumed_before && std::ranges::any_of(moves, has_it);
    const uint32_t changes_max = kChangesMax + (has_resumed ? kChangesOfAResumedMove : 0);
    Epoch earlier{};
    for (const Tablet& old : before->Overlapping(tablet.slots)) {
      earlier = std::max(earlier, old.epoch);
    }
    Expect(static_cast<uint32_t>(tablet.epoch) <= static_cast<uint32_t>(earlier) + changes_max,
           "the membership flaps: {}", Describe(tablet));
  }
}

void ExpectWithinBudgets(Scenario& scenario) {
  for (ServerProcess& server : scenario.cluster.servers()) {
    if (!server.alive()) continue;
    // Loading from a disk may pass the budget by a sixteenth: see docs/architecture.md.
    bool has_loaded = false;
    for (uint16_t index = 0; index < server.info().shards; ++index) {
      has_loaded |= server.loop(index).shard().tablets().slots().loaded_count() > 0;
    }
    const size_t budget = server.pool().Budget();
    Expect(server.pool().Used() <= budget + (has_loaded ? budget / 16 : 0),
           "{} uses {} bytes of {}", server.name(), server.pool().Used(), budget);
  }
}

std::string RecordsIn(const SlotStore& store) {
  std::string records;
  for (LogCursor cursor{}; !store.Export(cursor, SIZE_MAX / 2, {}, records);) {
  }
  return records;
}

void ExpectNoErrorsYet(Scenario& scenario) {
  using enum check::Outcome;
  for (const check::Operation& op : scenario.traffic.history()) {
    if (op.Answered() || op.outcome == kMoved || op.outcome == kAborted) continue;
    throw Failure("an error without a fault: " + check::Describe(op, Instant{}));
  }
}

void ExpectMark(const Scenario& scenario, std::string_view mark) {
#ifdef GIMBAL_PLANTED_BUGS
  // A planted bug must be caught by the harm that it does, not by the path that it takes.
  if (!planted_bug.empty()) return;
#endif
  Expect(scenario.HasReached(mark), "the mark {} was not reached", mark);
}

Tally Conclude(Scenario& scenario, Losses losses) {
  scenario.faults.EndAll();
  scenario.AwaitSettled();
  scenario.traffic.StartReadBack();
  scenario.Await("every key to be read back", [&] { return scenario.traffic.ReadBackDone(); });
  ExpectPromisesKept(scenario, losses);

  scenario.Await("a healthy cluster", [&] {
    CoordinatorProcess* active = scenario.cluster.ActiveCoordinator();
    return active != nullptr && scenario.cluster.IsSettled() && active->admin()->Status().healthy;
  });
  AwaitTheGoalsOfMoves(scenario);
  // Until the pages of deleted collections are gone, the owner goes on changing its copy.
  if (scenario.HasReached("collection.moved_into_pages")) ExpectNoOrphanedPages(scenario);
  ExpectEqualCopies(scenario);
  scenario.Await("donors to free their copies", [&] { return StaleCopiesAreFreed(scenario); });
  return scenario.tally();
}

}  // namespace gimbal::sim
