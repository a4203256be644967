#include "shard/waitlist.h"

#include <algorithm>
#include <functional>

#include "base/check.h"
#include "base/marks.h"

namespace gimbal {
namespace {

// The list holds a busy shard's requests for the length of a failover. Beyond that, waiting only
// adds to the backlog that the survivors must clear.
constexpr size_t kRequestsMax = 65536;
constexpr size_t kBytesMax = size_t{64} * 1024 * 1024;

// The list is searched at most this often, so requests that are timing out do so in groups.
constexpr Duration kSearchInterval = 2ms;

// The request may not outlive this call.
void End(Request& request, Waiter::End end) { request.waiter->OnWaitEnded(request, end); }

// A table much emptier than this was for a burst, and would no longer stay in the cache.
constexpr size_t kSpareMin = 255;
constexpr size_t kSparePerEntryMax = 16;

}  // namespace

void WaitTable::Add(Request& request) {
  Request::Ring& ring = request.same_wait = {&request, &request};
  const auto [entry, alone] = first_.try_emplace(request.wait, &request);
  if (alone) {
    ++waits_in_group_[request.wait.slot / kSlotsPerGroup];
    return;
  }
  ring = {.next = entry->second, .previous = entry->second->same_wait.previous};
  ring.next->same_wait.previous = ring.previous->same_wait.next = &request;
}

void WaitTable::Remove(Request& request) {
  const auto entry = first_.find(request.wait);
  const Request::Ring ring = request.same_wait;
  if (ring.next == &request) {
    first_.erase(entry);
    --waits_in_group_[request.wait.slot / kSlotsPerGroup];
    if (first_.capacity() > kSpareMin + kSparePerEntryMax * first_.size()) first_.rehash(0);
    return;
  }
  ring.next->same_wait.previous = ring.previous;
  ring.previous->same_wait.next = ring.next;
  if (entry->second == &request) entry->second = ring.next;
}

Request* WaitTable::First(const Wait& wait) const {
  const auto entry = first_.find(wait);
  return entry == first_.end() ? nullptr : entry->second;
}

std::vector<Request*> WaitTable::In(SlotRange slots) const {
  std::vector<Request*> found;
  if (std::all_of(&waits_in_group_[slots.first / kSlotsPerGroup],
                  &waits_in_group_[slots.last / kSlotsPerGroup] + 1, std::logical_not())) {
    return found;
  }
  for (const auto& [wait, first] : first_) {
    if (!slots.Contains(wait.slot)) continue;
    found.push_back(first);
    while (found.back()->same_wait.next != first) found.push_back(found.back()->same_wait.next);
  }
  std::ranges::sort(found, {}, &Request::serial);
  return found;
}

void Waitlist::Enter(Request& request, Instant deadline) {
  request.serial = ++arrivals_;
  request.deadline = deadline;
  request.index = waiting_.size();
  waiting_.push_back({deadline, &request});
  next_search_ = std::min(next_search_, deadline);
}

void Waitlist::Leave(Request& request) {
  Await(request, {});
  waiting_.back().request->index = request.index;
  waiting_[request.index] = waiting_.back();
  waiting_.pop_back();
}

void Waitlist::Await(Request& request, const Wait& wait) {
  if (request.wait.what != Wait::For::kNothing) TableFor(request.wait).Remove(request);
  request.wait = wait;
  if (wait.what != Wait::For::kNothing) TableFor(wait).Add(request);
}

bool Waitlist::IsFull() const {
  return waiting_.size() >= kRequestsMax || bytes_ >= kBytesMax ||
         (bytes_ >= kRequestBytesMax && bytes_ >= memory_.BurstBytesMax());
}

void Waitlist::Wake(Request& request) {
  Await(request, {});
  End(request, Waiter::End::kWoken);
}

void Waitlist::OnCommitted(Slot slot, Version version) {
  const Wait wait{Wait::For::kCommit, slot, static_cast<uint64_t>(version)};
  while (Request* request = by_commit_.First(wait)) End(*request, Waiter::End::kCommitted);
}

void Waitlist::OnKeyPulled(Slot slot, uint64_t key_hash) {
  while (Request* request = by_hindrance_.First({Wait::For::kKey, slot, key_hash})) Wake(*request);
}

void Waitlist::OnChanged(SlotRange slots) {
  for (Request* request : by_hindrance_.In(slots)) Wake(*request);
}

std::vector<Slot> Waitlist::OnOutcome(const Outcome& outcome) {
  std::vector<Version> inherited = outcome.inherited;
  std::ranges::sort(inherited);
  std::vector<Slot> older;
  for (Request* request : by_commit_.In(outcome.tablet.slots)) {
    const Version version{request->wait.value};
    // An outcome covers the epochs from that of its commit point up to its own.
    const Epoch epoch = EpochOf(version);
    if (epoch < EpochOf(outcome.commit)) older.push_back(request->wait.slot);
    if (epoch < EpochOf(outcome.commit) || epoch >= outcome.tablet.epoch) continue;
    if (version <= outcome.commit || std::ranges::binary_search(inherited, version)) {
      Mark("request.answered_after_handover");
      End(*request, Waiter::End::kCommitted);
    } else if (Planted("outcome.assumes_commit")) {
      End(*request, Waiter::End::kCommitted);
    } else {
      Mark("request.entry_was_abandoned");
      End(*request, Waiter::End::kAbandoned);
    }
  }
  return older;
}

void Waitlist::Expire(Instant now) {
  if (now < next_search_) return;
  std::vector<Request*> overdue;
  Instant earliest = Instant::max();
  for (const auto [deadline, request] : waiting_) {
    if (deadline <= now) {
      overdue.push_back(request);
    } else {
      earliest = std::min(earliest, deadline);
    }
  }
  next_search_ = std::max(earliest, now + kSearchInterval);
  std::ranges::sort(overdue, {}, &Request::serial);
  for (Request* request : overdue) {
    Mark("request.timed_out");
    End(*request, Waiter::End::kTimedOut);
  }
}

void Waitlist::CheckInvariants() const {
  for (size_t index = 0; index < waiting_.size(); ++index) {
    const Request& request = *waiting_[index].request;
    CHECK(request.index == index && request.waiter != nullptr);
    const bool awaits_commit = request.wait.what == Wait::For::kCommit;
    CHECK(awaits_commit || !request.ordered);
    if (request.wait.what == Wait::For::kNothing) continue;
    CHECK((awaits_commit ? by_commit_ : by_hindrance_).First(request.wait) != nullptr);
  }
}

}  // namespace gimbal
