#include "coordinator/decide/recovery_checks.h"

#include <algorithm>
#include <map>
#include <set>

#include "base/marks.h"
#include "coordinator/decide/commit_notes.h"
#include "coordinator/decide/refusal.h"
#include "coordinator/decide/roster.h"
#include "coordinator/decide/survey.h"

namespace gimbal::coordination {
namespace {

// The last epoch that is known to have started.
Membership LastStarted(const Tablet& tablet) {
  return tablet.history.empty() ? Membership{tablet.slots, tablet.epoch, tablet.members}
                                : tablet.history.back();
}

// Those whose disks may have the newest state. The donors are among them until the cuts are of the
// last epoch that is known to have started.
Nodes LastHolders(const Tablet& tablet, std::span<const Cut> cuts) {
  Nodes last = tablet.members;
  for (const Membership& earlier : tablet.history) {
    last.insert(last.end(), earlier.members.begin(), earlier.members.end());
  }
  const auto is_older = [&](const Cut& cut) {
    return cut.installed < LastStarted(tablet).epoch || !cut.fragments.empty();
  };
  if (std::ranges::any_of(cuts, is_older) && !Planted("recover.awaits_no_donors")) {
    last.insert(last.end(), tablet.donors.begin(), tablet.donors.end());
  }
  return last;
}

// Those that may have served, since the last that is known to have.
std::vector<Membership> RecentEpochs(const Tablet& tablet) {
  std::vector<Membership> epochs = tablet.history;
  if (!tablet.frozen) epochs.push_back({tablet.slots, tablet.epoch, tablet.members});
  return epochs;
}

// If the epoch has served, such a member still has its writes.
bool HasARunningMember(const Context& context, const Membership& epoch) {
  return std::ranges::any_of(epoch.members, [&](NodeId member) {
    return context.map().IsLive(member.server) && context.reports.Hears(member.server);
  });
}

// A server that has restarted has another id, so only its name tells that it is the same.
ServerId Successor(const Context& context, NodeId node) {
  return context.FindByName(context.Server(node.server).name)->id;
}

bool IsAway(const Context& context, NodeId node) {
  return !context.reports.Hears(Successor(context, node));
}

// The server is away, or is back without its files.
bool BringsNothing(const Context& context, NodeId node) {
  if (IsAway(context, node)) return true;
  const ServerId now = Successor(context, node);
  return std::ranges::none_of(context.reports.Find(now)->shards, [&](const Reports::Shard& shard) {
    return shard.report.disk.cluster == context.map().cluster();
  });
}

// What the survey says of those who hold a tablet. Every slot may have its own cut, and its own
// span at every holder, so the spans are read once, and never for each cut.
class Holders {
 public:
  Holders(const Context& context, const Tablet& tablet, std::span<const HeldSpan> spans)
      : context_(context) {
    for (const auto& [node, span] : spans) {
      with_a_copy_.insert(node.server);
      const Report* report = context.reports.Latest(node);
      was_outlived_.try_emplace({node, span.installed}, true).first->second &=
          span.saved_at != 0 && report != nullptr && span.saved_at <= report->disk.failed_after;
    }
    const auto overlaps = [&](const Holding& held) { return held.slots.Overlaps(tablet.slots); };
    const auto has_loaded = [&](const Reports::Shard& shard) {
      return std::ranges::any_of(shard.report.disk.holdings, overlaps);
    };
    for (const auto& [id, server] : context.reports.servers()) {
      if (std::ranges::any_of(server.shards, has_loaded)) with_a_copy_.insert(id);
    }
  }
  Holders(const Context& context, const Tablet& tablet)
      : Holders(context, tablet, context.survey->SpansOf(tablet)) {}

  // That a folder has files of the cluster proves little: a start on an empty one writes some.
  bool BringsNoCopy(NodeId node) const {
    if (BringsNothing(context_, node)) return true;
    if (Planted("recover.takes_any_files_for_the_disk")) return false;
    return !with_a_copy_.contains(Successor(context_, node));
  }

  // Disks that end where the notes end pass for a power cut at that moment. But their servers may
  // have served on for hours, with etcd down.
  bool WereOutlivedByTheirServers(const Cut& cut) const {
    bool any = false;
    for (const NodeId node : cut.sources) {
      const auto found = was_outlived_.find({node, cut.installed});
      if (found == was_outlived_.end()) continue;
      if (!found->second) return false;
      any = true;
    }
    return any;
  }

 private:
  const Context& context_;
  std::set<ServerId> with_a_copy_;
  // All that the shard has of that epoch was saved before its disk failed.
  std::map<std::pair<NodeId, Epoch>, bool> was_outlived_;
};

// An epoch after the cut may have served for hours while no coordinator took notes. The disks that
// are here prove nothing, since they may have hung. Most proposals that a power cut leaves never
// served, so one of those counts only if a member is away, or none has its files.
bool MayLackAnEpoch(const Context& context, const Tablet& tablet, const Holders& holders,
                    const Cut& cut) {
  const auto brings_nothing = [&](NodeId member) { return BringsNothing(context, member); };
  const auto brings_no_copy = [&](NodeId member) { return holders.BringsNoCopy(member); };
  return std::ranges::any_of(RecentEpochs(tablet), [&](const Membership& later) {
    if (later.epoch <= cut.installed || !later.slots.Overlaps(cut.slots) ||
        HasARunningMember(context, later)) {
      return false;
    }
    const bool has_started =
        tablet.recovery != RecoveryStage::kAtCut && later.epoch <= LastStarted(tablet).epoch;
    const auto is_away = [&](NodeId member) { return IsAway(context, member); };
    if (std::ranges::any_of(later.members, is_away)) return true;
    if (later.epoch <= tablet.settled && std::ranges::all_of(later.members, brings_no_copy))
      return true;
    return has_started ? std::ranges::any_of(later.members, brings_nothing)
                       : std::ranges::all_of(later.members, brings_nothing);
  });
}

// Empty if the cut loses no more than the last moments.
std::string_view WhyInsufficient(const Context& context, const Tablet& tablet,
                                 const Holders& holders, const Cut& cut) {
  if (!cut.has_copy) return "only old or partial copies of {}, or none";
  if (cut.is_behind && !Planted("recover.takes_stale_disks")) {
    Mark("coordinator.found_disks_behind");
    return "only old copies of {}, which lack more than the last few seconds of writes";
  }
  if (cut.was_closed && cut.installed < tablet.settled) {
    return "only old copies of {}, from a clean stop after which they were served again";
  }
  if ((cut.has_gap || !cut.fragments.empty()) && !Planted("recover.drops_fragments")) {
    return "only old or partial copies of {}: some writes are missing, and later ones are not";
  }
  if (MayLackAnEpoch(context, tablet, holders, cut) && !Planted("recover.forgets_an_epoch")) {
    return "only old copies of {}, from before its last members, whose disks are not all here";
  }
  if (cut.noted_at == 0 && holders.WereOutlivedByTheirServers(cut)) {
    return "only old copies of {}: they were failing while their servers went on";
  }
  return "";
}

}  // namespace

std::vector<Cut> MeasuredCutsOf(const Context& context, const Tablet& tablet) {
  const std::vector<HeldSpan> spans = context.survey->SpansOf(tablet);
  std::vector<Cut> cuts = ChooseCuts(tablet, spans);
  const std::vector<Membership> epochs = RecentEpochs(tablet);
  const Holders holders(context, tablet, spans);
  for (Cut& cut : cuts) {
    context.commit_notes->Measure(cut);
    if (!cut.is_behind && holders.WereOutlivedByTheirServers(cut)) cut.noted_at = 0;
    const auto is_lost = [&](const Membership& later) {
      return later.epoch > cut.installed && later.slots.Overlaps(cut.slots) &&
             (later.epoch <= LastStarted(tablet).epoch || !HasARunningMember(context, later));
    };
    cut.is_intact =
        cut.has_copy && cut.saved_at == 0 && !cut.has_gap && std::ranges::none_of(epochs, is_lost);
  }
  return cuts;
}

absl::Status CheckDisksSuffice(const Context& context, const Tablet& tablet,
                               std::span<const Cut> cuts) {
  const Holders holders(context, tablet);
  for (const Cut& cut : cuts) {
    const std::string_view why = WhyInsufficient(context, tablet, holders, cut);
    if (why.empty()) continue;
    return Refusal(
        "the disks have {}. Bring better ones, or see what there is by `gimbal accept-loss 0-16383 "
        "--dry-run`",
        fmt::format(fmt::runtime(why), Describe(cut.slots)));
  }
  return absl::OkStatus();
}

absl::Status CheckHoldersAreBack(const Context& context, const Tablet& tablet,
                                 std::span<const Cut> cuts) {
  for (const NodeId node : LastHolders(tablet, cuts)) {
    if (!IsAway(context, node)) continue;
    return Refusal(
        "{} is not back, and its disk may have the newest state of {}. Start it, or go on without "
        "it by `gimbal accept-loss`",
        context.Server(node.server).name, Describe(tablet.slots));
  }
  return absl::OkStatus();
}

absl::Status CheckNothingIsLeftToJudge(const Context& context, const Tablet& tablet,
                                       std::span<const Cut> cuts) {
  // Twice as far as the notes are behind while a coordinator takes them.
  constexpr WallMs kNotesLagMax = 10'000;
  const Holders holders(context, tablet);
  for (const NodeId node : LastHolders(tablet, cuts)) {
    const bool lacks_files = Includes(LastStarted(tablet).members, node)
                                 ? holders.BringsNoCopy(node)
                                 : BringsNothing(context, node);
    if (context.map().IsLive(node.server) || !lacks_files) continue;
    return Refusal("{} is back without its files. Bring them, or run `gimbal recover`",
                   context.Server(node.server).name);
  }
  for (const Cut& cut : cuts) {
    if (cut.noted_at != 0 && cut.saved_at <= cut.noted_at + kNotesLagMax) continue;
    return Refusal("no coordinator saw how far {} were written. See `gimbal recover --dry-run`",
                   Describe(cut.slots));
  }
  return absl::OkStatus();
}

absl::Status CheckNobodyIsLoading(const Context& context) {
  for (const auto& [name, id] : context.reports.Loaders()) {
    const ServerInfo* joined = context.map().FindServer(id);
    if ((joined != nullptr && joined->name == name) || Planted("loss.awaits_no_load")) continue;
    return absl::UnavailableError(
        name + " is loading its disk, which may have the newest state. Try again when it is up");
  }
  return absl::OkStatus();
}

absl::Status CheckNobodyIsInDoubt(const Context& context) {
  for (const auto& [id, server] : context.map().servers()) {
    if (server.state == ServerState::kDown || context.reports.Hears(id)) continue;
    const bool is_missing = server.state != ServerState::kStopping &&
                            context.detector.VerdictOn(id) == ServerVerdict::kMissing &&
                            context.reports.Unheard(id) >= kMissingAreGivenUpAfter;
    return Refusal("{} is not back, nor known to be down yet{}", server.name,
                   is_missing ? ". If half of the servers or more stay away, go on without them by "
                                "`gimbal accept-loss`"
                              : "");
  }
  return absl::OkStatus();
}

}  // namespace gimbal::coordination
