#include "coordinator/move/waves.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>
#include <utility>

#include "base/marks.h"
#include "coordinator/decide/operations.h"
#include "coordinator/decide/proposal.h"
#include "coordinator/decide/third_machine.h"
#include "coordinator/move/move_plan.h"

namespace gimbal::coordination {
namespace {

// Each wave costs a stock client a MOVED and a new map, so it is to last half a second or more.
constexpr double kWaveSecondsMin = 0.5;
// With a sixteenth of the misses, p99 hardly rises.
constexpr uint32_t kWavesForFewMisses = 16;
// In bytes a second. The least bounds the tablets that a small move with a low cap is cut into.
constexpr double kRateExpected = 1e9;
constexpr double kRateExpectedMin = 64e6;
// A wave begins when no more than this share of its size is left of the one before, so that its
// handover is over before the data stops.
constexpr double kOverlap = 0.125;

// A slot counts for something even if its size is not known yet.
double SizeOf(const Context& context, SlotRange slots) {
  return static_cast<double>(context.load.Of(slots).key_value_bytes + slots.Size());
}

// The slots of a tablet that is in the middle of a copy cannot wait for a wave.
bool MayWait(const Context& context, const Leg& leg) {
  return HasOnlyCompleteCopies(*context.map().FindTablet(leg.slots.first));
}

bool Copies(const Context& context, const Leg& leg) {
  return MayWait(context, leg) && !NotIn(leg.from, leg.to).empty();
}

// Whoever names a way gets it for the whole range at once, unless they ask for waves too.
uint32_t ChooseWaves(const Context& context, const std::vector<Leg>& legs,
                     const MoveRequest& wishes, Cause cause) {
  if (wishes.waves || wishes.way != Way::kAuto) return wishes.waves.value_or(1);
  double bytes = 0;
  double slots = 0;
  for (const Leg& leg : legs) {
    // No read misses at an owner that is complete, and each wave would cost it a handover.
    const bool may_miss = !Includes(leg.from, leg.to.front());
    if (!Copies(context, leg) || (!may_miss && cause != Cause::kOperator)) continue;
    bytes += SizeOf(context, leg.slots);
    slots += leg.slots.Size();
  }
  const double rate = wishes.rate_max == 0
                          ? kRateExpected
                          : std::clamp<double>(wishes.rate_max, kRateExpectedMin, kRateExpected);
  const double waves = std::min(slots, bytes / rate / kWaveSecondsMin);
  return static_cast<uint32_t>(std::clamp<double>(waves, 1, kWavesForFewMisses));
}

// Into pieces of about that size.
void CutLeg(const Context& context, const Leg& leg, double piece_size, std::vector<Leg>& pieces) {
  const double size = SizeOf(context, leg.slots);
  const double each = size / std::max(1.0, std::round(size / piece_size));
  double before = 0;
  std::optional<size_t> last;
  for (const Slot slot : leg.slots.Each()) {
    const double own = SizeOf(context, {slot, slot});
    const auto index = static_cast<size_t>((before + own / 2) / each);
    if (std::exchange(last, index) != index) pieces.emplace_back(leg).slots.first = slot;
    pieces.back().slots.last = slot;
    before += own;
  }
}

// Each wave has a piece for each shard that is to own some, so that they all fill at once. The
// pieces of one shard stay neighbours, which are merged afterwards.
std::vector<Leg> CutIntoWaves(const Context& context, std::vector<Leg> legs, uint32_t waves) {
  std::vector<Leg> cut;
  std::map<NodeId, std::vector<Leg>> by_owner;
  for (Leg& leg : legs) {
    leg.wave = 0;
    (Copies(context, leg) ? by_owner[leg.to.front()] : cut).push_back(std::move(leg));
  }
  // Several steps can begin in one round, so each takes only a part of the map's room.
  const size_t most = TabletsMax(context.map()) * 7 / 8;
  const size_t room = most - std::min(most, context.map().tablets().size());
  waves = std::clamp<size_t>(room / 8 / std::max<size_t>(1, by_owner.size()), 1, waves);

  size_t shard = 0;
  for (const std::vector<Leg>& own : by_owner | std::views::values) {
    double size = 0;
    for (const Leg& leg : own) size += SizeOf(context, leg.slots);
    const size_t first = cut.size();
    for (const Leg& leg : own) CutLeg(context, leg, size / waves, cut);
    // Shards with fewer pieces than there are waves take different ones.
    const size_t places = (cut.size() - first) * by_owner.size();
    for (size_t i = first; i < cut.size(); ++i) {
      cut[i].wave = ((i - first) * by_owner.size() + shard) * waves / places;
    }
    ++shard;
  }
  return cut;
}

// False if the operation is paused.
bool TakeAWave(Operation& operation) {
  if (!operation.waves_allowed) return true;
  if (*operation.waves_allowed == 0) return false;
  --*operation.waves_allowed;
  return true;
}

double CopiesLeft(const Context& context, const Tablet& tablet) {
  auto copies = static_cast<double>(NotIn(tablet.members, FinalMembers(tablet)).size());
  for (const NodeId member : tablet.filling) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    copies += status == nullptr ? 1 : 1.0 * status->slots_incomplete / tablet.slots.Size();
  }
  return copies;
}

// The tablets of one step.
struct Line {
  double slots_left = 0;
  double bytes_left = 0;
  // By wave.
  std::map<uint32_t, std::vector<Leg>> queued;
  // The waves with a tablet that cannot change now, as just after its split. A wave begins whole.
  std::set<uint32_t> unready;
};

// Those that are awaited form a line of their own, so that no others are ahead of them.
std::map<std::pair<uint32_t, bool>, Line> LinesOf(const Context& context,
                                                  const Operation& operation,
                                                  const std::set<Slot>& held) {
  std::map<std::pair<uint32_t, bool>, Line> lines;
  const bool is_restrained = operation.waves_allowed || operation.request.rate_max > 0;
  for (const Tablet* tablet : context.operations->TabletsOf(operation)) {
    const Leg* leg = operation.LegAt(tablet->slots.first);
    if (leg == nullptr || context.IsUnavailable(*tablet) || !context.AllLive(tablet->members)) {
      continue;
    }
    Line& line = lines[{leg->step, is_restrained && IsAwaited(context, *tablet)}];
    if (!tablet->IsQueued()) {
      line.slots_left += CopiesLeft(context, *tablet) * tablet->slots.Size();
      line.bytes_left += BytesLeft(context, *tablet);
    } else if (!held.contains(tablet->slots.first)) {
      if (!MayChange(context, *tablet, Urgency::kOrdinary)) line.unready.insert(leg->wave);
      line.queued[leg->wave].emplace_back(*leg).slots = tablet->slots;
    }
  }
  return lines;
}

bool IsDue(const Context& context, const Operation& operation, const Line& line) {
  if (line.queued.empty() || line.unready.contains(line.queued.begin()->first)) return false;
  if (line.slots_left == 0) return true;
  if (operation.request.rate_max > 0) return false;
  // By both measures: slots can be uneven, and their sizes unknown.
  double slots = 0;
  double bytes = 0;
  for (const Leg& leg : line.queued.begin()->second) {
    slots += leg.slots.Size();
    bytes += SizeOf(context, leg.slots);
  }
  return line.slots_left <= kOverlap * slots && line.bytes_left <= kOverlap * bytes;
}

}  // namespace

void AddStep(const Context& context, std::vector<Leg> legs, const MoveRequest& wishes,
             Operation& operation, Departures& departures) {
  ChooseWay(context, wishes.way, legs, operation);
  if (legs.empty()) return;
  const uint32_t waves = ChooseWaves(context, legs, wishes, operation.cause);
  legs = CutIntoWaves(context, std::move(legs), waves);
  std::ranges::sort(legs, {}, &Leg::slots);
  // It may have moved some of these slots before.
  std::erase_if(operation.legs, [&](const Leg& earlier) {
    const auto next = std::ranges::partition_point(
        legs, [&](const Leg& leg) { return leg.slots.last < earlier.slots.first; });
    return next != legs.end() && next->slots.Overlaps(earlier.slots);
  });

  std::map<uint32_t, uint32_t> places;
  for (const Leg& leg : legs) places.try_emplace(leg.wave);
  uint32_t count = 0;
  for (uint32_t& place : places | std::views::values) place = count++;

  const uint32_t begun = TakeAWave(operation) ? 1 : 0;
  for (Leg& leg : legs) {
    const uint32_t place = places[leg.wave];
    leg.step = operation.steps;
    leg.wave = operation.waves + place;
    const Turn queued = place == begun ? Turn::kNext : Turn::kLater;
    departures.Add(operation, leg, place < begun || !MayWait(context, leg) ? Turn::kNow : queued);
    operation.legs.push_back(std::move(leg));
  }
  std::ranges::sort(operation.legs, {}, &Leg::slots);
  ++operation.steps;
  operation.waves += count;
}

std::vector<Tablet> BeginWaves(const Context& context, Operation& operation,
                               const std::set<Slot>& held) {
  Departures departures(context);
  for (const auto& [key, line] : LinesOf(context, operation, held)) {
    const bool is_awaited = key.second;
    if (!IsDue(context, operation, line) || !(is_awaited || TakeAWave(operation))) continue;
    Mark("move.began_a_wave");
    Turn turn = Turn::kNow;
    for (const std::vector<Leg>& wave : line.queued | std::views::values | std::views::take(2)) {
      for (const Leg& leg : wave) departures.Add(operation, leg, turn);
      turn = Turn::kNext;
    }
  }
  return departures.Proposals();
}

double BytesLeft(const Context& context, const Tablet& tablet) {
  return CopiesLeft(context, tablet) *
         static_cast<double>(context.load.Of(tablet.slots).key_value_bytes);
}

bool IsFilling(const Context& context, const Tablet& tablet) {
  return std::ranges::any_of(tablet.filling, [&](NodeId member) {
    const ReplicaStatus* status = context.reports.StatusOf(member, tablet);
    return status == nullptr || status->slots_incomplete > 0;
  });
}

bool IsAwaited(const Context& context, const Tablet& tablet) {
  if (Planted("coordinator.ignores_priorities")) return false;
  if (CouldBeParted(context, tablet)) return true;
  const auto waits = [&](NodeId holder) {
    if (context.Server(holder.server).state != ServerState::kDraining) return false;
    const Cause cause = context.IsLeaving(holder.server) ? Cause::kDeparture : Cause::kDrain;
    if (cause != Cause::kDrain || tablet.cause != Cause::kDrain) return cause > tablet.cause;
    // The pause of one drain does not hold up another.
    const Operation* own = context.operations->FindStanding(cause, holder.server);
    return own != nullptr && own->id != tablet.operation && own->waves_allowed != 0U;
  };
  return std::ranges::any_of(tablet.members, waits) || std::ranges::any_of(tablet.donors, waits);
}

}  // namespace gimbal::coordination
