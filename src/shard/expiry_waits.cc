#include "shard/expiry_waits.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal {
namespace {

// The owner may have had to pull the key first, or have been too busy to log the deletion. The
// time between two requests doubles from the one bound to the other.
constexpr Duration kAskIntervalMin = 2ms;
constexpr Duration kAskIntervalMax = 20ms;
// The repeats of one round, which keeps them to about 16 Mbit/s.
constexpr size_t kRepeatBytesMax = 4096;
constexpr size_t kBytesPerRequest = 48;
constexpr Duration kWaitMax = 500ms;
// Until then, reads of a key that the owner did not answer for go to the owner without waiting.
constexpr Duration kOverdueUntil = 2s;
// These allow for 4,096 short keys. They bound the work of a round too.
constexpr size_t kHeldMax = size_t{1} << 20;
constexpr size_t kBytesPerKey = 256;
// The owner's clock may be stepped, so a reading of it is not used for long.
constexpr Duration kReadingLifetime = 500ms;

}  // namespace

std::optional<Wait> ExpiryWaits::Await(Slot slot, std::string_view deletions) {
  const Instant now = context_.clock.Now();
  if (keys_.empty()) next_round_at_ = now + kAskIntervalMin;
  std::optional<Wait> wait;
  while (const std::optional<Record> record = TakeRecord(deletions)) {
    const std::string_view key = record->key.bytes;
    const uint64_t hash = HashOf(record->key);
    if (const auto found = keys_.find({slot, hash}); found == keys_.end()) {
      if (bytes_ + key.size() + kBytesPerKey > kHeldMax) return wait ? wait : AwaitRoom();
      if (!Ask(slot, key)) return std::nullopt;
      bytes_ += key.size() + kBytesPerKey;
      keys_[{slot, hash}] = {std::string(key), now, now + kAskIntervalMin};
    } else if (found->second.is_overdue) {
      return std::nullopt;
    }
    wait = {Wait::For::kKey, slot, hash};
  }
  return wait;
}

std::optional<Wait> ExpiryWaits::AwaitRoom() const {
  for (const auto& [place, asked] : keys_) {
    if (!asked.is_overdue) return Wait{Wait::For::kKey, place.first, place.second};
  }
  return std::nullopt;
}

std::optional<WallMs> ExpiryWaits::TimeAt(NodeId owner) const {
  const auto found = readings_.find(owner.server);
  if (found == readings_.end()) return std::nullopt;
  const Duration age = context_.clock.Now() - found->second.asked_at;
  if (age < Duration{} || age > kReadingLifetime) return std::nullopt;
  if (context_.time.HasForgotten(found->second.asked_at) &&
      !Planted("clock.the_owners_time_outlives_a_standstill")) {
    return std::nullopt;
  }
  return found->second.time + age / 1ms;
}

void ExpiryWaits::OnRefused(NodeId owner, const ExpiryRefused& refused) {
  const ExpiryWanted& wanted = refused.wanted;
  const Instant oldest = context_.clock.Now() - kReadingLifetime;
  std::erase_if(readings_, [&](const auto& entry) { return entry.second.asked_at < oldest; });
  if (wanted.sent_at < oldest) return;
  readings_[owner.server] = {wanted.sent_at, refused.owners_time};
  const auto found = keys_.find({wanted.slot, HashOf(Key{wanted.key})});
  if (found != keys_.end()) Forget(found);
}

bool ExpiryWaits::Ask(Slot slot, std::string_view key) {
  const Replica* replica = slots_[slot].replica;
  if (replica == nullptr || replica->IsOwner()) return false;
  const NodeId owner = replica->members().front();
  context_.outbox.Send(owner, ExpiryWanted{slot, key, context_.clock.Now()});
  return true;
}

void ExpiryWaits::OnAppend(const Append& append) {
  for (const EntryView& entry : append.entries) {
    std::string_view records = entry.records;
    while (!keys_.empty()) {
      const std::optional<Record> record = TakeRecord(records);
      if (!record) break;
      const auto found = keys_.find({entry.slot, HashOf(record->key)});
      if (found == keys_.end()) continue;
      Mark("read.waited_for_an_expiry");
      Forget(found);
    }
  }
}

void ExpiryWaits::Advance(Instant now) {
  if (now < NextDeadline()) return;
  next_round_at_ = now + kAskIntervalMin;
  size_t repeat_bytes = 0;
  for (auto next = keys_.begin(); next != keys_.end();) {
    const auto entry = next++;
    const auto [slot, hash] = entry->first;
    Asked& asked = entry->second;
    if (now >= asked.since + kOverdueUntil) {
      Forget(entry);
      continue;
    }
    if (asked.is_overdue) continue;
    asked.is_overdue = now >= asked.since + kWaitMax;
    if (!asked.is_overdue && now >= asked.next_at && repeat_bytes < kRepeatBytesMax) {
      repeat_bytes += asked.key.size() + kBytesPerRequest;
      asked.next_at = now + std::min(now - asked.since, kAskIntervalMax);
      asked.is_overdue = !Ask(slot, asked.key);
    }
    if (asked.is_overdue) waitlist_.OnKeyPulled(slot, hash);
  }
}

void ExpiryWaits::Forget(Keys::iterator entry) {
  const auto [slot, hash] = entry->first;
  bytes_ -= entry->second.key.size() + kBytesPerKey;
  keys_.erase(entry);
  waitlist_.OnKeyPulled(slot, hash);
}

}  // namespace gimbal
