#include "check/judge/timeline.h"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace gimbal::check {
namespace {

// Replaces every value that nobody read, since nothing tells those apart.
constexpr ValueId kUnread = ~ValueId{0};

}  // namespace

bool SameEffect(const Operation& a, const Operation& b) {
  return a.IsPut() == b.IsPut() && a.IsDelete() == b.IsDelete() && a.value == b.value &&
         a.condition == b.condition && a.if_version == b.if_version &&
         (a.ttl_ms == 0) == (b.ttl_ms == 0);
}

Timeline::Timeline(std::span<const Operation> history) {
  // INCR both makes and shows values, so none can be traced to its write.
  const bool traceable = std::ranges::count(history, Verb::kIncr, &Operation::verb) == 0;
  ValueUses values = FindValueUses(history);

  entries_.reserve(history.size());
  for (const Operation& op : history) {
    if (op.Refused() || (op.IsRead() && op.Unknown())) continue;
    if (traceable && op.IsPut() && op.Changes()) {
      AddPut(op, values[op.value]);
    } else {
      Add(op);
    }
  }
  std::ranges::sort(entries_, {}, [](const Entry& entry) { return entry.op.completed; });
  for (Alike& alike : unknowns_) std::ranges::sort(alike, {}, &Operation::invoked);
  AssignLanes();
  LinkConnections();
  if (traceable) LinkReadsToWriters(values);
}

Timeline::ValueUses Timeline::FindValueUses(std::span<const Operation> history) {
  ValueUses values;
  for (const Operation& op : history) {
    if (op.IsPut() && (op.outcome == Outcome::kOk || op.Unknown())) ++values[op.value].writers;
    if (op.IsRead() && op.Answered() && op.value != kAbsent) {
      Instant& first_read = values[op.value].first_read;
      first_read = std::min(first_read, op.completed);
    }
  }
  return values;
}

void Timeline::AddPut(Operation op, const ValueUse& use) {
  if (use.first_read == Instant::max()) {
    op.value = kUnread;
  } else if (op.Unknown() && use.writers == 1 && use.first_read >= op.invoked) {
    // Somebody read it, so it did take effect, before that read ended.
    op.completed = use.first_read;
    return entries_.push_back({op});
  }
  Add(op);
}

void Timeline::LinkReadsToWriters(ValueUses& values) {
  for (uint32_t i = 0; i < entries_.size(); ++i) {
    const Operation& op = entries_[i].op;
    if (op.IsPut() && op.Changes()) values[op.value].entry = i;
  }
  for (Entry& entry : entries_) {
    if (!entry.op.IsRead() || entry.op.value == kAbsent) continue;
    const ValueUse& use = values[entry.op.value];
    if (use.writers != 1 || use.entry == kNoEntry) continue;
    entry.writer = use.entry;
    entries_[use.entry].last_read = std::max(entries_[use.entry].last_read, entry.op.invoked);
  }
}

// A write whose outcome is unknown may take effect at any later time, so it is left out.
void Timeline::LinkConnections() {
  std::vector<std::tuple<uint16_t, uint32_t, uint32_t, uint32_t>> sent;
  for (uint32_t i = 0; i < entries_.size(); ++i) {
    const Operation& op = entries_[i].op;
    if (op.connection == 0 || !op.Answered()) continue;
    sent.emplace_back(op.recorder, op.connection, op.position, i);
  }
  std::ranges::sort(sent);
  for (size_t i = 1; i < sent.size(); ++i) {
    const auto [recorder, connection, position, index] = sent[i];
    const auto [last_recorder, last_connection, last_position, last_index] = sent[i - 1];
    if (recorder == last_recorder && connection == last_connection) {
      entries_[index].previous = last_index;
    }
  }
}

void Timeline::Add(const Operation& op) {
  if (!op.Unknown()) return entries_.push_back({op});
  const auto alike = std::ranges::find_if(
      unknowns_, [&](const Alike& a) { return op.ttl_ms == 0 && SameEffect(a.front(), op); });
  (alike == unknowns_.end() ? unknowns_.emplace_back() : *alike).push_back(op);
}

void Timeline::AssignLanes() {
  std::vector<uint32_t> by_invocation(entries_.size());
  std::iota(by_invocation.begin(), by_invocation.end(), 0);
  std::ranges::sort(by_invocation, {}, [&](uint32_t i) { return entries_[i].op.invoked; });

  auto next = by_invocation.begin();
  std::vector<uint32_t> open;
  Lanes free_lanes = ~Lanes{0};
  open_starts_.push_back(0);
  for (const Entry& ending : entries_) {
    for (; next != by_invocation.end() && entries_[*next].op.invoked <= ending.op.completed;
         ++next) {
      fits_ = free_lanes != 0;
      if (!fits_) return;
      entries_[*next].lane = free_lanes & -free_lanes;
      free_lanes &= free_lanes - 1;
      open.insert(std::ranges::lower_bound(open, *next), *next);
    }
    open_.insert(open_.end(), open.begin(), open.end());
    open_starts_.push_back(open_.size());
    open.erase(open.begin());
    free_lanes |= ending.lane;
  }
}

}  // namespace gimbal::check
