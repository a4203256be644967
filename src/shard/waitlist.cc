#include "shard/waitlist.h"

#include <algorithm>
#include <limits>

#include "base/marks.h"
#include "shard/session.h"
#include "wire/timing.h"

namespace gimbal {
namespace {

// A busy shard's requests for the length of a failover. Beyond that, waiting only adds to the
// backlog that the survivors must clear.
constexpr size_t kRequestsMax = 65536;
constexpr size_t kBytesMax = size_t{64} * 1024 * 1024;

constexpr uint64_t kAnyValue = std::numeric_limits<uint64_t>::max();

}  // namespace

void Waitlist::Enter(Request& request, Instant arrived) {
  request.serial = ++arrivals_;
  request.deadline = arrived + kHoldMax;
  by_age_.emplace_hint(by_age_.end(), std::pair(request.deadline, request.serial), &request);
}

void Waitlist::Leave(Request& request) {
  Await(request, {});
  by_age_.erase({request.deadline, request.serial});
}

void Waitlist::Await(Request& request, const Wait& wait) {
  if (request.wait.what == Wait::For::kCommit) {
    by_commit_.Remove(request);
  } else if (request.wait.what != Wait::For::kNothing) {
    by_wait_.erase({request.wait, request.serial});
  }
  request.wait = wait;
  if (wait.what == Wait::For::kCommit) {
    by_commit_.Add(request);
  } else if (wait.what != Wait::For::kNothing) {
    by_wait_.emplace(std::pair(wait, request.serial), &request);
  }
}

bool Waitlist::IsFull() const { return by_age_.size() >= kRequestsMax || bytes_ >= kBytesMax; }

const std::vector<Request*>& Waitlist::Take(const Wait& first, const Wait& last) {
  taken_.clear();
  auto at = by_wait_.lower_bound({first, 0});
  for (; at != by_wait_.end() && at->first.first <= last; at = by_wait_.erase(at)) {
    at->second->wait = {};
    taken_.push_back(at->second);
  }
  return taken_;
}

void Waitlist::OnCommitted(Slot slot, Version version) {
  while (Request* request = by_commit_.First(slot, version)) request->session->Release(*request);
}

void Waitlist::OnKeyPulled(Slot slot, uint64_t key_hash) {
  const Wait wait{Wait::For::kKey, slot, key_hash};
  for (Request* request : Take(wait, wait)) request->session->Wake();
}

void Waitlist::OnChanged(SlotRange slots) {
  for (const auto what : {Wait::For::kChange, Wait::For::kKey}) {
    for (Request* request : Take({what, slots.first, 0}, {what, slots.last, kAnyValue})) {
      request->session->Wake();
    }
  }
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
      request->session->Release(*request);
    } else if (Planted("outcome.assumes_commit")) {
      request->session->Release(*request);
    } else {
      Mark("request.entry_was_abandoned");
      request->session->GiveUp(*request, "the tablet changed hands");
    }
  }
  return older;
}

void Waitlist::Expire(Instant now) {
  while (!by_age_.empty() && by_age_.begin()->second->deadline <= now) {
    Mark("request.timed_out");
    Request& request = *by_age_.begin()->second;
    request.session->TimeOut(request);
  }
}

void Waitlist::ResumeSessions() {
  // Resuming one can schedule more.
  for (size_t i = 0; i < woken_.size(); ++i) woken_[i]->Resume();  // NOLINT(modernize-loop-convert)
  woken_.clear();
}

void Waitlist::Forget(Session& session) { std::erase(woken_, &session); }

}  // namespace gimbal
