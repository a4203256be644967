#include "shard/waitlist.h"

#include <algorithm>

#include "base/marks.h"

namespace gimbal {
namespace {

// A busy shard's requests for the length of a failover. Beyond that, waiting only adds to the
// backlog that the survivors must clear.
constexpr size_t kRequestsMax = 65536;
constexpr size_t kBytesMax = size_t{64} * 1024 * 1024;

// While requests are timing out, those of this long do so together.
constexpr Duration kSearchInterval = 2ms;

// The request may not outlive this call.
void End(Request& request, Waiter::End end) { request.waiter->OnWaitEnded(request, end); }

}  // namespace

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
    // It speaks of the epochs from that of its commit point up to its own.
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

}  // namespace gimbal
