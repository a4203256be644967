#include "coordinator/ledger/commit_record.h"

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/check.h"
#include "base/keyed_hash.h"

namespace gimbal::coordination {
namespace {

const std::string kBaseNote = "commits";
const std::string kDifferencesNote = "commits-since";

// Differences grow with the age of their base, but slowly. So bases get this small a share.
constexpr size_t kDifferenceBytesPerBaseByte = 8;

struct BaseRange {
  SlotRange slots;
  Version due{};
  WallMs noted_at = 0;
  GIMBAL_FIXED_FIELDS(slots, due, noted_at)
};

// The slots in order, as runs that differ from the base in the same way. Small numbers take one
// byte each, so a run's length and its time share one.
struct Differences {
  uint64_t base_digest = 0;
  // The few values of `noted_at` that there are.
  std::vector<WallMs> times;
  // For each run, its length * (times.size() + 1) + its time: 0 for the base's, or a place in
  // `times` counted from 1.
  std::vector<uint64_t> runs;
  // For each run, how far `due` has risen, modulo 2^64.
  std::vector<uint64_t> rises;
  GIMBAL_FIELDS(base_digest, times, runs, rises)
};

uint64_t DigestOfBase(std::string_view stored) { return HashWith({}, stored); }

std::vector<BaseRange> RangesOf(const std::vector<NotedCommit>& commits) {
  std::vector<BaseRange> ranges;
  for (const Slot slot : kAllSlots.Each()) {
    if (slot == 0 || commits[slot] != commits[slot - 1]) {
      ranges.push_back({{slot, slot}, commits[slot].due, commits[slot].noted_at});
    }
    ranges.back().slots.last = slot;
  }
  return ranges;
}

Differences Subtract(const std::vector<NotedCommit>& commits,
                     const std::vector<NotedCommit>& base) {
  Differences differences;
  std::map<WallMs, uint64_t> places;
  std::vector<uint64_t> times_of_runs;
  for (const Slot slot : kAllSlots.Each()) {
    const auto [due, noted_at] = commits[slot];
    const uint64_t rise = static_cast<uint64_t>(due) - static_cast<uint64_t>(base[slot].due);
    uint64_t time = 0;
    if (noted_at != base[slot].noted_at) {
      const auto [place, is_new] = places.try_emplace(noted_at, places.size() + 1);
      if (is_new) differences.times.push_back(noted_at);
      time = place->second;
    }
    if (slot == 0 || rise != differences.rises.back() || time != times_of_runs.back()) {
      differences.runs.push_back(0);
      differences.rises.push_back(rise);
      times_of_runs.push_back(time);
    }
    ++differences.runs.back();
  }
  for (size_t i = 0; i < times_of_runs.size(); ++i) {
    differences.runs[i] = differences.runs[i] * (places.size() + 1) + times_of_runs[i];
  }
  return differences;
}

// Nothing if the differences are malformed.
std::optional<std::vector<NotedCommit>> Add(std::vector<NotedCommit> commits,
                                            const Differences& differences) {
  if (differences.runs.size() != differences.rises.size()) return std::nullopt;
  size_t slot = 0;
  for (size_t i = 0; i < differences.runs.size(); ++i) {
    const uint64_t length = differences.runs[i] / (differences.times.size() + 1);
    const uint64_t time = differences.runs[i] % (differences.times.size() + 1);
    if (length > commits.size() - slot) return std::nullopt;
    for (const size_t end = slot + length; slot < end; ++slot) {
      NotedCommit& commit = commits[slot];
      commit.due = Version{static_cast<uint64_t>(commit.due) + differences.rises[i]};
      if (time != 0) commit.noted_at = differences.times[time - 1];
    }
  }
  return commits;
}

}  // namespace

CommitRecord::CommitRecord(const Notes& notes) : loaded_(kSlotCount) {
  const auto base = FromNote<std::vector<BaseRange>>(notes, kBaseNote);
  if (!base) return;
  for (const BaseRange& range : *base) {
    for (const Slot slot : range.slots.Each()) loaded_[slot] = {range.due, range.noted_at};
  }
  const auto differences = FromNote<Differences>(notes, kDifferencesNote);
  if (differences && differences->base_digest == DigestOfBase(notes.at(kBaseNote))) {
    loaded_ = Add(loaded_, *differences).value_or(loaded_);
  }
}

Notes CommitRecord::Write(std::vector<NotedCommit> commits) {
  CHECK(commits.size() == kSlotCount);
  if (allowance_ > 0) {
    Differences differences = Subtract(commits, base_);
    differences.base_digest = base_digest_;
    std::string stored = ToStored(differences);
    allowance_ -= std::min(allowance_, stored.size());
    return {{kDifferencesNote, std::move(stored)}};
  }
  std::string stored = ToStored(RangesOf(commits));
  base_ = std::move(commits);
  base_digest_ = DigestOfBase(stored);
  allowance_ = kDifferenceBytesPerBaseByte * stored.size();
  return {{kBaseNote, std::move(stored)}, {kDifferencesNote, ""}};
}

}  // namespace gimbal::coordination
