#include "coordinator/decide/memory_account.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>
#include <string_view>

#include "coordinator/decide/proposal.h"

namespace gimbal::coordination {
namespace {

// Slots cannot be dealt out exactly, so servers may go this far over the even level.
constexpr double kUnevenness = 0.05;
constexpr double kLevelStep = 0.005;
// A copy is not split into parts smaller than this share of a server's budget.
constexpr double kPartShareMin = 1.0 / 256;
// Until a filler has asked for it, a copy's size is only estimated, and may be this many times
// more.
constexpr double kUnderestimateMax = 1.25;

// A report may be from before a split, so the range that was measured can be larger than `slots`.
const CopySize* FindContaining(const std::map<Slot, CopySize>& sizes, SlotRange slots) {
  const auto after = sizes.upper_bound(slots.first);
  if (after == sizes.begin()) return nullptr;
  const CopySize& size = std::prev(after)->second;
  return size.tablet.slots.Contains(slots) ? &size : nullptr;
}

// A little more than the lowest level at which the copies fit, and at least `level`.
double LevelAbove(double level, const auto& fit) {
  while (level < kFullnessWithSlack && !fit(level - kUnevenness)) level += kLevelStep;
  return std::min(level, kFullnessWithSlack);
}

}  // namespace

MemoryAccount::MemoryAccount(const Context& context) : context_(context) {
  double held_by_donors = 0;
  double overhead = 0;
  for (const auto& [id, info] : context.map().servers()) {
    Server& server = servers_[id];
    server.budget = static_cast<double>(info.memory_budget);
    const Reports::Server* heard = context.reports.Find(id);
    if (heard == nullptr || info.state == ServerState::kDown) continue;
    server.committed = static_cast<double>(heard->memory_committed);
    overhead += static_cast<double>(heard->memory_overhead);
    bool has_stalled = false;
    for (const Reports::Shard& shard : heard->shards) {
      for (const CopySize& size : shard.report.copy_sizes) {
        server.copies[size.tablet.slots.first] = size;
        has_stalled |= size.lacks_memory && size.bytes_held > size.bytes_whole / 2;
        if (size.bytes_whole > 0) {
          measured_[size.tablet.slots.first] = size;
        } else {
          held_by_donors += static_cast<double>(size.bytes_held);
        }
      }
    }
    // Or a fill that fits by the figures, and yet cannot end, would be left where it is for ever.
    // Once it has gone, the garbage that stopped it still counts, or it would be sent back.
    const auto used = static_cast<double>(heard->memory_used);
    if (has_stalled) {
      server.committed += kUnusableShare * server.budget;
    } else if (used > kFullnessWithSlack * server.budget) {
      server.committed += std::clamp(used - server.committed, 0.0, kUnusableShare * server.budget);
    }
  }
  for (const Tablet& tablet : context.map().tablets()) Count(tablet, 1);

  // The servers' own figures are the more exact, but they leave out a copy that has no seat.
  double promised = -held_by_donors;
  double live_budgets = 0;
  for (const auto& [id, info] : context.map().servers()) {
    if (info.state == ServerState::kDown) continue;
    const Server& server = servers_.at(id);
    promised += server.committed + server.incoming;
    live_budgets += server.budget;
  }
  const auto by_owners = static_cast<double>(kCopies * context.load.Of(kAllSlots).memory_bytes);
  bytes_needed_ = std::max(promised, by_owners);
  surely_lacks_memory_ = std::min(promised, by_owners + overhead) > live_budgets;
  const std::vector<double> budgets = Budgets();
  has_memory_for_all_copies_ = AllCopiesFit(budgets, 1);
  // Donors free nothing until the repairs have ended, so those must fit beside them.
  const double margin = kUnevenness + held_by_donors / std::max(1.0, live_budgets);
  while (has_memory_for_all_copies_ && repair_level_ < kFullnessToFinish &&
         !AllCopiesFit(budgets, repair_level_ - margin)) {
    repair_level_ = std::min(repair_level_ + kLevelStep, kFullnessToFinish);
  }
}

void MemoryAccount::Count(const Tablet& tablet, int sign) {
  if (tablet.IsQueued()) {
    for (const NodeId newcomer : NotIn(tablet.members, tablet.next_members)) {
      servers_.at(newcomer.server).queued += sign * SizeOf(tablet.slots);
    }
  }
  for (const NodeId filler : tablet.filling) {
    Server& server = servers_.at(filler.server);
    const double bytes = sign * Lacking(filler.server, tablet.slots);
    server.incoming += bytes;
    const CopySize* size = FindContaining(server.copies, tablet.slots);
    if (size != nullptr && size->lacks_memory) server.awaited += bytes;
  }
}

double MemoryAccount::ShareOf(SlotRange part, SlotRange whole) const {
  if (part == whole) return 1;
  const auto bytes = static_cast<double>(context_.load.Of(whole).memory_bytes);
  return bytes > 0 ? static_cast<double>(context_.load.Of(part).memory_bytes) / bytes
                   : static_cast<double>(part.Size()) / static_cast<double>(whole.Size());
}

double MemoryAccount::SizeOf(SlotRange slots) const {
  const CopySize* size = FindContaining(measured_, slots);
  if (size == nullptr) return static_cast<double>(context_.load.Of(slots).memory_bytes);
  return static_cast<double>(size->bytes_whole) * ShareOf(slots, size->tablet.slots);
}

double MemoryAccount::Lacking(ServerId id, SlotRange slots, double size) const {
  const CopySize* copy = FindContaining(servers_.at(id).copies, slots);
  if (copy == nullptr) return size;
  const double held = static_cast<double>(copy->bytes_held) * ShareOf(slots, copy->tablet.slots);
  return std::max(0.0, size - held);
}

std::optional<SlotRange> MemoryAccount::FirstHalf(SlotRange slots, ServerId id) const {
  if (slots.Size() == 1 || SizeOf(slots) < 2 * kPartShareMin * servers_.at(id).budget) {
    return std::nullopt;
  }
  const uint64_t half = context_.load.Of(slots).memory_bytes / 2;
  Slot last = slots.first;
  for (uint64_t bytes = 0; last + 1 < slots.last; ++last) {
    bytes += context_.load.Of({last, last}).memory_bytes;
    if (bytes >= half) break;
  }
  return SlotRange{slots.first, last};
}

double MemoryAccount::Room(ServerId id) const {
  const Server& server = servers_.at(id);
  return kFullnessForAnyCopy * server.budget - server.committed - server.incoming - server.queued;
}

bool MemoryAccount::WouldAccept(ServerId id, SlotRange slots, size_t complete_copies) const {
  const Server& server = servers_.at(id);
  const double size = SizeOf(slots);
  const double lacking = Lacking(id, slots, size);
  const double with_all = server.committed + server.incoming + lacking;
  const double limit = FullnessForOneCopy(lacking, size, complete_copies);
  // Fills that wait are overlooked only for a copy that is nearly all there. Other copies would
  // pile up behind them, if their sizes were a little underestimated.
  const double overlooked = limit == kFullnessToFinish ? server.awaited : 0;
  return with_all - overlooked <= std::max(limit, repair_level_) * server.budget;
}

double MemoryAccount::LevelForParting() const {
  struct Machine {
    std::vector<const Server*> servers;
    // The bytes of the tablets that share a machine, and have a copy on this one.
    double has_already = 0;
  };
  std::map<std::string_view, Machine> machines;
  for (const ServerInfo* server : context_.Willing()) {
    machines[server->host].servers.push_back(&servers_.at(server->id));
  }
  double sharing = 0;
  double needed = 0;
  // What each server is rid of once the copies are apart. Two full machines may each have twice
  // what the other lacks, and can then swap it piece by piece through the little room they have.
  absl::flat_hash_map<const Server*, double> leaving;
  for (const Tablet& tablet : context_.map().tablets()) {
    const Nodes& members = FinalMembers(tablet);
    const auto parts = [&](NodeId filler) { return PartsCopies(context_.map(), tablet, filler); };
    if (std::ranges::any_of(tablet.filling, parts)) {
      for (const Nodes& leavers : {tablet.donors, NotIn(members, tablet.members)}) {
        for (const NodeId node : leavers)
          leaving[&servers_.at(node.server)] += SizeOf(tablet.slots);
      }
    }
    const size_t used = context_.map().CountMachines(members);
    if (used >= kCopies) continue;
    const double size = SizeOf(tablet.slots);
    sharing += size;
    needed += size * static_cast<double>(kCopies - used);
    std::set<std::string_view> hosts;
    for (const NodeId member : members) {
      const bool shares = !hosts.insert(context_.Server(member.server).host).second;
      if (shares) leaving[&servers_.at(member.server)] += size;
    }
    for (const std::string_view host : hosts) machines[host].has_already += size;
  }
  const auto all_fit = [&](double level) {
    // The byte allows for rounding.
    double usable = 1;
    for (const auto& [host, machine] : machines) {
      double room = 0;
      for (const Server* server : machine.servers) {
        const double staying = server->committed + server->incoming - leaving[server];
        room += std::max(0.0, level * server->budget - staying);
      }
      usable += std::min(room, sharing - machine.has_already);
    }
    return usable >= needed;
  };
  if (all_fit(kFullnessWithSlack)) return LevelAbove(kFullnessForAnyCopy, all_fit);

  // With a fourth machine, other copies can move out of the way, so the room may be anywhere.
  std::vector<double> budgets;
  for (const auto& [host, machine] : machines) {
    double& budget = budgets.emplace_back();
    for (const Server* server : machine.servers) budget += server->budget;
  }
  const auto fit_somehow = [&](double level) { return AllCopiesFit(budgets, level); };
  if (machines.size() <= kCopies || !fit_somehow(kFullnessWithSlack)) return kFullnessForAnyCopy;
  return LevelAbove(kFullnessForAnyCopy + kUnevenness, fit_somehow);
}

bool MemoryAccount::FitsWithin(double level, ServerId id, SlotRange slots) const {
  const Server& server = servers_.at(id);
  const double promised = server.committed + server.incoming;
  const double lacking = Lacking(id, slots);
  return promised + lacking <= level * server.budget &&
         promised + kUnderestimateMax * lacking <= kFullnessToFinish * server.budget;
}

bool MemoryAccount::FitsAllItsFills(ServerId id) const {
  const Server& server = servers_.at(id);
  return server.committed + server.incoming <= kFullnessToFinish * server.budget;
}

bool MemoryAccount::IsOverfilled(ServerId id) const {
  const Server& server = servers_.at(id);
  return server.committed + server.incoming > repair_level_ * server.budget;
}

double MemoryAccount::Excess(ServerId id) const {
  const Server& server = servers_.at(id);
  const double level = std::min(repair_level_, kFullnessWithSlack);
  return server.committed + server.incoming - level * server.budget;
}

std::vector<double> MemoryAccount::Budgets(std::optional<std::string_view> without_zone) const {
  std::vector<double> budgets;
  for (const auto& [id, info] : context_.map().servers()) {
    if (info.state != ServerState::kUp || info.zone == without_zone) continue;
    budgets.push_back(servers_.at(id).budget);
  }
  std::ranges::sort(budgets);
  return budgets;
}

bool MemoryAccount::AllCopiesFit(std::span<const double> budgets, double level) const {
  // However large a server is, it holds only one of the three copies. The byte allows for rounding.
  double usable = 1;
  for (const double budget : budgets) usable += std::min(level * budget, bytes_needed_ / kCopies);
  return budgets.size() >= kCopies && usable >= bytes_needed_;
}

bool MemoryAccount::CouldMakeRoomFor(SlotRange slots, bool apart) const {
  uint64_t largest = 0;
  for (const Slot slot : slots.Each()) {
    largest = std::max(largest, context_.load.Of({slot, slot}).memory_bytes);
  }
  return AllCopiesFit(Rooms(apart, kFullnessForAnyCopy, static_cast<double>(largest)), 1);
}

bool MemoryAccount::AllCopiesFitApartWithSlack() const {
  return AllCopiesFit(Rooms(/*apart=*/true, kFullnessWithSlack, 0), 1);
}

std::vector<double> MemoryAccount::Rooms(bool apart, double level, double kept_free) const {
  absl::flat_hash_map<std::string_view, size_t> places;
  std::vector<double> rooms;
  for (const auto& [id, info] : context_.map().servers()) {
    if (info.state != ServerState::kUp) continue;
    const auto [place, is_new] = places.try_emplace(apart ? info.host : info.name, rooms.size());
    if (is_new) rooms.emplace_back();
    rooms[place->second] += std::max(0.0, level * servers_.at(id).budget - kept_free);
  }
  return rooms;
}

bool MemoryAccount::CouldRepairWithout(std::string_view zone) const {
  return AllCopiesFit(Budgets(zone), kFullnessForAnyCopy);
}

size_t MemoryAccount::RepairableCrashes() const {
  const std::vector<double> budgets = Budgets();
  const auto crashes = std::views::iota(size_t{1}, budgets.size() + 1);
  const auto can_repair = [&](size_t lost) {
    return AllCopiesFit(std::span(budgets).first(budgets.size() - lost), kFullnessForAnyCopy);
  };
  return std::ranges::partition_point(crashes, can_repair) - crashes.begin();
}

}  // namespace gimbal::coordination
