#include "coordinator/decide/coverage_keeper.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/marks.h"

namespace gimbal::coordination {
namespace {

const std::string kCoverageNote = "coverage";

// A node that has not reported a change by then is taken to be gone.
constexpr Duration kJudgedWithin = 5s;

// It has no times. The next coordinator takes all of it to have just happened.
struct CoverageNote {
  BySweep<bool> swept_lately;
  // Only their servers count.
  std::vector<NodeId> new_primaries;
  GIMBAL_FIELDS(swept_lately, new_primaries)
};

}  // namespace

CoverageKeeper::CoverageKeeper(const Context& context, const Notes& notes)
    : context_(context), shown_(ListShown()), shown_as_of_(context.map().version()) {
  const Instant now = context_.clock.Now();
  if (const auto found = notes.find(kCoverageNote); found != notes.end()) note_ = found->second;
  const CoverageNote note = FromStored<CoverageNote>(note_).value_or(CoverageNote{});
  for (const NodeId node : note.new_primaries) new_primaries_[node.server] = now;
  for (const Sweep sweep : kSweeps) {
    if (note.swept_lately[sweep]) swept_before_term_[sweep] = now;
    for (const auto& [address, slots] : context_.map().coverage()) {
      if (!slots[sweep].empty()) kept_[sweep][address] = {slots[sweep], now};
    }
  }
}

std::vector<CoverageKeeper::Shown> CoverageKeeper::ListShown() const {
  const ClusterMap& map = context_.map();
  const std::vector<ServerId> primaries = map.Primaries();
  std::vector<Shown> shown;
  for (size_t i = 0; i < primaries.size(); ++i) {
    shown.push_back({map.tablets()[i].slots, primaries[i], map.AddressOf(primaries[i])});
  }
  return shown;
}

void CoverageKeeper::NoteLosses() {
  if (shown_as_of_ == context_.map().version()) return;
  std::vector<Shown> shown = ListShown();
  NoteNewPrimaries(shown);
  std::set<ClientAddress> changed;
  for (const Shown& before : shown_) {
    auto after = std::ranges::partition_point(
        shown, [&](const Shown& any) { return any.slots.last < before.slots.first; });
    for (; after != shown.end() && after->slots.Overlaps(before.slots); ++after) {
      if (after->address == before.address) continue;
      const Shown lost{before.slots.Intersect(after->slots), before.server, before.address};
      for (const Sweep sweep : kSweeps) {
        unjudged_.push_back({sweep, lost, after->server, !new_primaries_.contains(after->server),
                             context_.draft.version(), context_.clock.Now()});
      }
      changed.insert(before.address);
    }
  }
  shown_ = std::move(shown);
  PutCoverage(changed);
  PutNote();
  shown_as_of_ = context_.map().version();
}

void CoverageKeeper::NoteNewPrimaries(const std::vector<Shown>& shown) {
  // No client has a map from before `gimbal init`.
  if (shown_.empty() && !shown.empty() && context_.map().former_cluster() == 0) return;
  std::set<ServerId> before;
  for (const Shown& any : shown_) before.insert(any.server);
  std::map<ServerId, Instant> still_new;
  for (const Shown& any : shown) {
    if (!before.contains(any.server)) still_new[any.server] = context_.clock.Now();
    still_new.insert(new_primaries_.extract(any.server));
  }
  new_primaries_ = std::move(still_new);
}

Instant CoverageKeeper::SweptAt(Sweep sweep) const {
  return std::max(swept_before_term_[sweep], context_.reports.SweptAt(sweep));
}

// A report that has the loss's map also tells of every sweep that its shard began without that map.
// Any shard of a server may have begun one.
CoverageKeeper::Verdict CoverageKeeper::Judge(const UnjudgedLoss& loss) const {
  const auto has_reported = [&](ServerId id) {
    const ServerInfo* server = context_.map().FindServer(id);
    if (server == nullptr) return false;
    const uint16_t shards = Planted("coverage.awaits_one_shard") ? 1 : server->shards;
    for (uint16_t shard = 0; shard < shards; ++shard) {
      const Report* report = context_.reports.Latest({id, shard});
      if (report == nullptr || report->map_version < loss.version) return false;
    }
    return true;
  };
  if (IsRecent(SweptAt(loss.sweep)) && !Planted("coverage.ignores_sweeps")) return Verdict::kKept;
  if (!loss.gainer_is_known && !Planted("coverage.trusts_a_new_primary")) return Verdict::kKept;
  if (Planted("coverage.awaits_no_report")) return Verdict::kHarmless;
  // A scan that has begun at the loser owes its client the slots. A flush is over at once.
  if (!has_reported(loss.gainer) ||
      (loss.sweep == Sweep::kScan && !has_reported(loss.lost.server))) {
    return context_.clock.Now() - loss.at < kJudgedWithin ? Verdict::kUnjudged : Verdict::kKept;
  }
  // It then ends in the change that records the start, and costs a handover no map of its own.
  return std::ranges::all_of(context_.map().Overlapping(loss.lost.slots), &Tablet::started)
             ? Verdict::kHarmless
             : Verdict::kUnjudged;
}

void CoverageKeeper::Review() {
  std::set<ClientAddress> changed;
  std::erase_if(unjudged_, [&](const UnjudgedLoss& loss) {
    const Verdict verdict = Judge(loss);
    if (verdict == Verdict::kHarmless) changed.insert(loss.lost.address);
    if (verdict == Verdict::kKept) {
      Kept& kept = kept_[loss.sweep][loss.lost.address];
      kept.slots.Add(loss.lost.slots);
      kept.last_loss_at = context_.clock.Now();
    }
    return verdict != Verdict::kUnjudged;
  });
  for (const Sweep sweep : kSweeps) {
    if (IsRecent(SweptAt(sweep))) continue;
    std::erase_if(kept_[sweep], [&](const auto& entry) {
      if (IsRecent(entry.second.last_loss_at)) return false;
      changed.insert(entry.first);
      return true;
    });
  }
  std::erase_if(new_primaries_, [&](const auto& entry) { return !IsRecent(entry.second); });
  PutCoverage(changed);
  PutNote();
}

void CoverageKeeper::PutCoverage(const std::set<ClientAddress>& changed) {
  if (changed.empty()) return;
  std::map<ClientAddress, BySweep<SlotSet>> covered;
  for (const ClientAddress& address : changed) {
    for (const Sweep sweep : kSweeps) {
      const auto kept = kept_[sweep].find(address);
      covered[address][sweep] = kept == kept_[sweep].end() ? SlotSet{} : kept->second.slots;
    }
  }
  for (const UnjudgedLoss& loss : unjudged_) {
    const auto found = covered.find(loss.lost.address);
    if (found != covered.end()) found->second[loss.sweep].Add(loss.lost.slots);
  }
  for (auto& [address, slots] : covered) {
    if (slots != context_.map().CoverageOf(address)) {
      context_.draft.PutCoverage({address, std::move(slots)});
    }
  }
}

void CoverageKeeper::PutNote() {
  CoverageNote note{{IsRecent(SweptAt(Sweep::kScan)), IsRecent(SweptAt(Sweep::kFlush))}};
  for (const ServerId id : new_primaries_ | std::views::keys) note.new_primaries.push_back({id, 0});
  const bool is_empty = note.swept_lately == BySweep<bool>{} && note.new_primaries.empty();
  std::string stored = is_empty ? "" : ToStored(note);
  if (stored != std::exchange(note_, stored)) context_.draft.PutNote(kCoverageNote, note_);
}

}  // namespace gimbal::coordination
