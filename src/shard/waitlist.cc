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

}  // namespace

Request& Waitlist::Enter(std::unique_ptr<Request> request) {
  request->at_shard.serial = ++arrivals_;
  request->at_shard.index = waiting_.size();
  const Instant deadline = request->deadline;
  next_search_ = std::min(next_search_, deadline);
  waiting_.push_back({deadline, std::move(request)});
  return *waiting_.back().request;
}

std::unique_ptr<Request> Waitlist::Leave(Request& request) {
  Await(request, {});
  bytes_ -= request.at_shard.bytes;
  waiting_.back().request->at_shard.index = request.at_shard.index;
  std::swap(waiting_[request.at_shard.index], waiting_.back());
  std::unique_ptr<Request> left = std::move(waiting_.back().request);
  waiting_.pop_back();
  return left;
}

void Waitlist::Recount(Request& request) {
  const size_t bytes = request.args.MemoryBytes() + request.reply.capacity();
  bytes_ += bytes - std::exchange(request.at_shard.bytes, bytes);
}

std::vector<Request*> Waitlist::OfClosedConnections() const {
  std::vector<Request*> found;
  for (const auto& [deadline, request] : waiting_) {
    if (request->from->closed) found.push_back(request.get());
  }
  return found;
}

void Waitlist::Await(Request& request, const Wait& wait) {
  if (request.at_shard.wait.what != Wait::For::kNothing)
    TableFor(request.at_shard.wait).Remove(request);
  request.at_shard.wait = wait;
  if (wait.what != Wait::For::kNothing) TableFor(wait).Add(request);
}

bool Waitlist::IsFull() const {
  return waiting_.size() >= kRequestsMax || bytes_ >= kBytesMax ||
         (bytes_ >= kRequestBytesMax && bytes_ >= memory_.BurstBytesMax());
}

void Waitlist::Wake(Request& request) {
  Await(request, {});
  waiter_.OnWaitEnded(request, Waiter::End::kWoken);
}

void Waitlist::OnCommitted(Slot slot, Version version, ProvenCommit at) {
  const Wait wait{Wait::For::kCommit, slot, static_cast<uint64_t>(version)};
  while (Request* request = by_commit_.First(wait)) EndAsCommitted(*request, at);
}

void Waitlist::EndAsCommitted(Request& request, ProvenCommit at) {
  request.at_shard.committed_at = at;
  waiter_.OnWaitEnded(request, Waiter::End::kCommitted);
}

void Waitlist::OnKeyPulled(Slot slot, uint64_t key_hash) {
  while (Request* request = by_hindrance_.First({Wait::For::kKey, slot, key_hash})) Wake(*request);
}

void Waitlist::OnRoomForReplies() {
  while (Request* request = by_hindrance_.First({Wait::For::kRoomForReplies})) Wake(*request);
}

void Waitlist::OnChanged(SlotRange slots) {
  for (Request* request : by_hindrance_.In(slots)) Wake(*request);
}

std::vector<Slot> Waitlist::OnOutcome(const Outcome& outcome) {
  std::vector<Version> inherited = outcome.inherited;
  std::ranges::sort(inherited);
  std::vector<Slot> older;
  for (Request* request : by_commit_.In(outcome.tablet.slots)) {
    const Version version{request->at_shard.wait.value};
    // It speaks of the epochs from that of its commit point up to its own.
    const Epoch epoch = EpochOf(version);
    if (epoch < EpochOf(outcome.commit)) older.push_back(request->at_shard.wait.slot);
    if (epoch < EpochOf(outcome.commit) || epoch >= outcome.tablet.epoch) continue;
    const ProvenCommit at =
        ProvenCommit::OfEntry(version, version <= outcome.commit ? epoch : outcome.tablet.epoch);
    if (version <= outcome.commit || std::ranges::binary_search(inherited, version)) {
      Mark("request.answered_after_handover");
      EndAsCommitted(*request, at);
    } else if (Planted("outcome.assumes_commit")) {
      EndAsCommitted(*request, at);
    } else {
      Mark("request.entry_was_abandoned");
      waiter_.OnWaitEnded(*request, Waiter::End::kAbandoned);
    }
  }
  return older;
}

void Waitlist::Expire(Instant now) {
  if (now < next_search_) return;
  std::vector<Request*> overdue;
  Instant earliest = Instant::max();
  for (const auto& [deadline, request] : waiting_) {
    if (deadline <= now) {
      overdue.push_back(request.get());
    } else {
      earliest = std::min(earliest, deadline);
    }
  }
  next_search_ = std::max(earliest, now + kSearchInterval);
  std::ranges::sort(overdue, {}, [](const Request* one) { return one->at_shard.serial; });
  for (Request* request : overdue) {
    Mark("request.timed_out");
    waiter_.OnWaitEnded(*request, Waiter::End::kTimedOut);
  }
}

}  // namespace gimbal
