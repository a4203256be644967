#include "gateway/run.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/marks.h"
#include "command/arguments.h"

namespace gimbal::gateway {
namespace {

// Well below what the library sends apart as large.
constexpr size_t kBytesMax = 32 * kKiB;
// Each later write is compared with them all.
constexpr size_t kKeysShownMax = 32;

bool ShowsAVersion(Args request) {
  return IsWord(request[0], "getv") || IsWord(request[0], "setv") || IsWord(request[0], "delv");
}

// A deadline for writes, or a name that may be a repeat, would bind the whole run.
bool MayJoin(const RelayedRequest& request) {
  return request.may_join_a_run && request.refusal == Refusal::kNone &&
         request.too_old_at == Instant::max() && request.repeat_by == Instant::max();
}

}  // namespace

bool Run::MayCarry(const Command& command) {
  return command.in_multi == InMulti::kQueued && command.carries == Carries::kNothing &&
         command.routing == Routing::kAnyNode && !command.reads_whole_slot;
}

RelayedRequest* Run::Candidate() {
  if (last_->followers.size() != 1 || !MayJoin(*last_)) return nullptr;
  RelayedRequest& next = *last_->followers.front();
  if (next.blockers != 1 || !MayJoin(next)) return nullptr;
  if (next.writes && writes_ > 0 && !may_write_twice_) return nullptr;
  // It will have the first one's result.
  if (size_ == 1 && next.IsSameReadAs(first_)) return nullptr;
  bytes_ += last_->args.MemoryBytes();
  if (ShowsAVersion(last_->args.args())) keys_shown_.push_back(last_->args.args()[1]);
  if (bytes_ + next.args.MemoryBytes() > kBytesMax || keys_shown_.size() > kKeysShownMax)
    return nullptr;
  const Args words = next.args.args();
  const bool may_write_one =
      next.writes && std::ranges::find_first_of(words, keys_shown_) != words.end();
  return may_write_one && !Planted("gateway.runs_share_a_version") ? nullptr : &next;
}

void Run::Add(RelayedRequest& candidate) {
  last_ = &candidate;
  ++size_;
  writes_ += candidate.writes;
}

bool Run::Send(Duration timeout, client::Client& cluster, client::Client::Callback done) const {
  client::Transaction transaction;
  if (writes_ > 1) transaction.RunInTurn();
  for (const RelayedRequest* member = &first_;; member = member->followers.front()) {
    transaction.Add(member->args.args());
    if (member == last_) break;
  }
  if (!cluster.Execute(transaction, std::move(done), timeout, [] { return false; })) return false;
  Mark("gateway.sent_a_run");
  first_.run_size = static_cast<uint8_t>(size_);
  for (RelayedRequest* member = &first_; member != last_;) {
    member = member->followers.front();
    member->state = RelayedRequest::State::kSent;
  }
  return true;
}

client::Result Run::ResultOf(const client::Reply& element) {
  if (element.type != client::Reply::Type::kError)
    return {.outcome = client::Outcome::kOk, .reply = &element};
  return {.outcome = client::Outcome::kRefused, .error = element.text, .reply = &element};
}

}  // namespace gimbal::gateway
