#include "check/judge/key_judge.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>
#include "check/judge/linearizability.h"

namespace gimbal::check {
namespace {

using History = std::vector<Operation>;

class KeyJudge {
 public:
  KeyJudge(const JudgeOptions& options, Verdict& verdict) : options_(options), verdict_(verdict) {}

  void Run(std::span<const Operation> sent) {
    CheckReadBack(sent);
    History history = MergeRepeats(sent);
    for (Operation& op : history) op.completed += options_.clock_uncertainty;
    if (CheckConditionalWrites(history)) CheckOrder(std::move(history));
  }

 private:
  void CheckReadBack(std::span<const Operation> sent) {
    const Operation* attempt = nullptr;
    for (const Operation& op : sent) {
      if (!op.read_back) continue;
      if (op.Answered() || op.outcome == Outcome::kTorn) {
        ++verdict_.keys_read_back;
        return;
      }
      attempt = &op;
    }
    if (attempt == nullptr) {
      const auto write = std::ranges::find_if_not(sent, &Operation::IsRead);
      if (!options_.ends_with_read_back || write == sent.end()) return;
      return Report(Promise::kDurable, "was never read back", *write, {});
    }
    if (attempt->outcome == Outcome::kClusterDown && options_.cluster_down_allowed) {
      ++verdict_.keys_out_of_reach;
      return;
    }
    Report(Promise::kDurable, "could not be read back", *attempt, {});
  }

  // The repeats of a ONCE request are one operation, from the first that was not refused to the
  // first answer.
  History MergeRepeats(std::span<const Operation> sent) {
    History history;
    history.reserve(sent.size());
    absl::flat_hash_map<uint64_t, size_t> index_of;
    for (const Operation& op : sent) {
      if (op.Refused()) {
        const auto first = index_of.find(op.once);
        if (first != index_of.end()) CheckRefusedRepeat(history[first->second], op);
        continue;
      }
      const size_t index =
          op.once == 0 ? history.size() : index_of.emplace(op.once, history.size()).first->second;
      if (index == history.size()) {
        history.push_back(op);
        continue;
      }
      if (op.Answered()) MergeAnswer(history[index], op);
      // Any of the attempts may be the one that took effect, so it has no place on a connection.
      history[index].connection = 0;
    }
    return history;
  }

  // A repeat may be sent elsewhere or put off, but OOM would tell that the write was not applied.
  void CheckRefusedRepeat(const Operation& merged, const Operation& repeat) {
    if (repeat.outcome == Outcome::kRefused && merged.Answered() &&
        merged.completed < repeat.invoked) {
      Report(Promise::kAtMostOnce, "the repeat of an answered write was refused", repeat, {merged});
    }
  }

  void MergeAnswer(Operation& merged, const Operation& repeat) {
    if (merged.Unknown()) {
      const Instant invoked = merged.invoked;
      merged = repeat;
      merged.invoked = invoked;
    } else if (merged.outcome != repeat.outcome || merged.version != repeat.version) {
      Report(Promise::kAtMostOnce, "a repeat got another outcome", repeat, {merged});
    } else {
      merged.completed = std::min(merged.completed, repeat.completed);
    }
  }

  bool CheckConditionalWrites(const History& history) {
    absl::flat_hash_map<uint64_t, const Operation*> winners;
    for (const Operation& op : history) {
      if (op.condition != Condition::kIfVersion || op.outcome != Outcome::kOk) continue;
      if (const auto [winner, first] = winners.emplace(op.if_version, &op); !first) {
        Report(Promise::kAtMostOnce, "two writes replaced one version", op, {*winner->second});
        return false;
      }
    }
    return true;
  }

  // One search covers four promises. When it fails, narrower ones say which was broken.
  void CheckOrder(History history) {
    using enum SearchResult::Status;
    KeyModel model{.expiry_slack = options_.expiry_slack + options_.clock_uncertainty};
    const SearchResult whole = FindOrder(history, model);
    if (whole.status == kLinearizable) return;
    if (whole.status == kUndecided) {
      return Explain(Promise::kDecided, "too many orders to try", whole.stuck_at, history);
    }
    const History as_sent = history;
    for (Operation& op : history) op.connection = 0;
    if (FindOrder(history, model).status == kLinearizable) {
      return Explain(Promise::kInOrder, "a connection's commands took effect out of order",
                     whole.stuck_at, as_sent);
    }
    model.versions = false;
    const SearchResult values = FindOrder(history, model);
    if (values.status != kViolated) {
      return Explain(Promise::kVersionsRise, "no order has rising versions", whole.stuck_at,
                     history);
    }
    History writes = history;
    std::erase_if(writes, [](const Operation& op) {
      return (op.IsRead() && !op.read_back) || op.outcome == Outcome::kNoEffect;
    });
    if (const SearchResult kept = FindOrder(writes, model); kept.status == kViolated) {
      return Explain(Promise::kDurable, "the acknowledged writes do not add up to this",
                     kept.stuck_at, writes);
    }
    Explain(Promise::kLinearizable, "no order explains this answer", values.stuck_at, history);
  }

  // Shows the write that `stuck` saw, the last few writes, and the last few other operations.
  void Explain(Promise promise, std::string_view why, const Operation& stuck,
               const History& history) {
    int writes_left = 5;
    int others_left = 3;
    History shown;
    Operation culprit = stuck;
    for (const Operation& op : history | std::views::reverse) {
      if (op.invoked > stuck.completed) continue;
      if (op.invoked == stuck.invoked && op.verb == stuck.verb && op.endpoint == stuck.endpoint) {
        culprit = op;  // As it was recorded, not as the search simplified it.
        continue;
      }
      const bool seen = op.IsPut() && stuck.IsRead() && op.value == stuck.value;
      if (seen || (op.Changes() ? writes_left-- > 0 : op.Answered() && others_left-- > 0)) {
        shown.push_back(op);
      }
    }
    Report(promise, why, culprit, std::move(shown));
  }

  void Report(Promise promise, std::string_view why, const Operation& culprit, History context) {
    std::ranges::sort(context, {}, &Operation::invoked);
    std::string text = fmt::format("key {:x} in slot {}: {}\n", culprit.key, culprit.slot, why);
    for (const Operation& op : context) text += "    " + Describe(op, options_.origin) + "\n";
    text += "  > " + Describe(culprit, options_.origin) + "\n";
    verdict_.Add({promise, culprit.key, std::move(text)});
  }

  const JudgeOptions& options_;
  Verdict& verdict_;
};

}  // namespace

void JudgeKey(std::span<const Operation> history, const JudgeOptions& options, Verdict& verdict) {
  KeyJudge(options, verdict).Run(history);
}

}  // namespace gimbal::check
