#include "transfer/redis/follow/comparison.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "command/collection/parts.h"
#include "io/system_clock.h"
#include "transfer/file/input.h"
#include "transfer/snapshots.h"
#include "transfer/threads.h"

namespace gimbal::transfer {
namespace {

// The servers' clocks may be this far ahead of the tool's reading of them.
constexpr WallMs kClockSlackMs = 1000;

absl::string_view Lookup(std::string_view key) { return {key.data(), key.size()}; }

template <typename... Numbers>
uint64_t DigestOfAll(Numbers... numbers) {
  const std::array words{static_cast<uint64_t>(numbers)...};
  return DigestOf({reinterpret_cast<const char*>(words.data()), sizeof words});
}

absl::Status Differs(std::string_view where) {
  return absl::DataLossError(fmt::format(
      "the cluster differs from it in {}: does something else write to the cluster?", where));
}

}  // namespace

void Fingerprint::Add(const Record& record, WallMs horizon) {
  const auto outlasts = [&](WallMs deadline) {
    if (deadline != 0) first_deadline = std::min(first_deadline, deadline);
    return deadline == 0 || deadline > horizon;
  };
  std::optional<collection::Head> head = collection::HeadOf(record);
  const WallMs deadline = head ? head->deadline : record.expires_at;
  if (!outlasts(deadline)) return;
  const uint64_t of_key = DigestOfAll(DigestOf(record.key.bytes), deadline);
  if (!head) sum += DigestOfAll(of_key, DigestOf(record.value));
  while (head && !head->elements.empty()) {
    const auto [name, value, order] = collection::TakeElement(head->layout(), head->elements);
    if (head->kind == collection::Kind::kHash && !outlasts(static_cast<WallMs>(order))) continue;
    sum += DigestOfAll(of_key, head->kind, DigestOf(name), DigestOf(value), order);
  }
}

void Comparison::OnCopied(std::string_view key, const Fingerprint& read) {
  SlotState& state = slots_[SlotOfKey(key)];
  if (!state.is_read) {
    state.copied[Lookup(key)].read = read;
  } else if (suspects_.erase(Lookup(key)) > 0) {
    ++counts_.passed_over;
  }
}

absl::Status Comparison::ReadCluster(const Options& options, std::vector<Slot> slots,
                                     TargetClock& clock, Duration expected) {
  for (bool was_in_time = false; !was_in_time; expected *= 4) {
    const Instant due = SystemClock().Now() + expected;
    const absl::StatusOr<WallMs> then = clock.At(due);
    if (!then.ok()) return then.status();
    for (const Slot slot : slots) {
      SlotState& state = slots_[slot];
      state = {.copied = std::move(state.copied), .horizon = *then + kClockSlackMs};
      for (auto& [key, copied] : state.copied) copied.found = {};
    }
    const absl::StatusOr<Tally> read =
        ReadSnapshots(options, slots, std::filesystem::path(TemporaryFolder()) / "gimbal",
                      [this](auto runs) { return ReadSlot(runs); });
    if (!read.ok()) return read.status();
    if (read->left_out > 0) return absl::DataLossError(read->left_out_examples.front());
    was_in_time = SystemClock().Now() <= due;
  }
  for (const Slot slot : slots) EndSlot(slots_[slot]);
  return absl::OkStatus();
}

Tally Comparison::ReadSlot(std::span<const std::string_view> runs) {
  SlotState* state = nullptr;
  return VisitKeysOfSlot(runs, [&](const Record& record) {
    if (state == nullptr) state = &slots_[SlotOfKey(record.key.bytes)];
    if (record.type == ValueType::kCollection && collection::TagIn(record)) return;
    const auto copied = state->copied.find(Lookup(record.key.bytes));
    const bool is_copied = copied != state->copied.end();
    (is_copied ? copied->second.found : state->others).Add(record, state->horizon);
    if (record.ExpiredAt(state->horizon) ||
        (is_copied && copied->second.read.first_deadline <= state->horizon)) {
      state->counts.passed_over += collection::IsLastPartOrWhole(record) ? 1 : 0;
    } else {
      state->counts.compared.Count(record);
    }
  });
}

void Comparison::EndSlot(SlotState& state) {
  state.is_read = true;
  counts_.compared.Add(state.counts.compared);
  counts_.passed_over += state.counts.passed_over;
  for (const auto& [key, copied] : state.copied) {
    if (copied.read.first_deadline > state.horizon && copied.found.sum != copied.read.sum)
      suspects_.insert(key);
  }
}

absl::Status Comparison::CheckCopiedKeys() const {
  if (suspects_.empty()) return absl::OkStatus();
  const std::string shown = absl::Utf8SafeCHexEscape(suspects_.begin()->substr(0, 200));
  return Differs(fmt::format("the key '{}'", shown));
}

absl::StatusOr<Tally> Comparison::CheckSnapshot(Windows& snapshot, size_t threads) const {
  std::vector<Fingerprint> theirs(kSlotCount);
  const auto add = [&](const Piece& piece, Slot slot) {
    const SlotState& state = slots_[slot];
    for (std::string_view run = piece.Of(slot); const auto record = TakeRecord(run);) {
      if (!state.copied.contains(Lookup(record->key.bytes)))
        theirs[slot].Add(*record, state.horizon);
    }
  };
  Tally tally;
  const absl::Status read = snapshot.StoreEach([&](std::span<Piece> window, double /*share*/) {
    for (const Piece& piece : window) tally.Add(piece.tally);
    RunOnThreads(threads, [&](size_t thread) {
      const size_t end = kSlotCount * (thread + 1) / threads;
      for (const Piece& piece : window) {
        for (size_t slot = kSlotCount * thread / threads; slot < end; ++slot) add(piece, slot);
      }
    });
    return absl::OkStatus();
  });
  if (!read.ok()) return read;
  std::vector<Slot> differing;
  for (const Slot slot : kAllSlots.Each()) {
    if (theirs[slot].sum != slots_[slot].others.sum) differing.push_back(slot);
  }
  if (differing.empty()) return tally;
  const auto shown = std::span(differing).first(std::min<size_t>(differing.size(), 10));
  return Differs(fmt::format("{} slots ({})", differing.size(), fmt::join(shown, ", ")));
}

}  // namespace gimbal::transfer
