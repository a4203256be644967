// The part of a session that relays a command or a transaction whose keys span slots.

#include <algorithm>
#include <ranges>

#include "gateway/session.h"

namespace gimbal::gateway {

void Session::BeginSpreading(const Command& command, Args args) {
  SendRow();
  spread_waits_ = MustAwaitEarlierOnes(route_);
  spread_arrival_ = input_arrival_;
  Reply reply(local_reply_, client_.protocol);
  if (command.in_multi != InMulti::kExecutes) {
    if (command.split == Split::kOneForEachKey)
      Reply(array_header_, client_.protocol).Array(args.size() - 1);
    split_.Begin(command, args);
  } else if (auto cut = SplitTransaction::Cut(args, terms_.is_ordered())) {
    split_multis_.push_back(*std::move(cut));
  } else {
    reply.Error("ERR transaction too large: it may have 65536 words");
  }
  if (!local_reply_.empty()) Answer(local_reply_);
  Spread();
}

void Session::Spread() {
  while (MaySpread()) {
    spread_waits_ = false;
    if (IsSpreadingKeys()) {
      SpreadKeys();
    } else {
      split_.HasMore() ? SpreadCommand() : SpreadTransaction();
    }
  }
  if (!split_.HasMore()) split_.Clear();
}

// A crowd's keys wait here, since in rows they cost far less than as requests that wait.
bool Session::MaySpread() const {
  if (!IsSpreading() || !HasRoom() || (spread_waits_ && !requests_.empty())) return false;
  return !IsSpreadingKeys() || MaySend() || !MayUseRows();
}

void Session::SpreadCommand() {
  const Command& command = split_.command();
  const Args part = split_.TakePart();
  const Form form = split_.HasMore() ? Form::kPart : Form::kLastPart;
  RelayedRequest& request = Enqueue(form, part, command.access == Access::kRead);
  request.may_join_a_run = true;
  order_.Add(request, SlotOfKey(part[1]));
  Admit(request);
  if (form == Form::kLastPart && request.is_read) EnqueueWhole();
}

void Session::SpreadTransaction() {
  SplitTransaction& transaction = split_multis_.back();
  spread_waits_ = terms_.is_ordered();
  if (terms_.is_ordered() && transaction.HasFailedInPart()) {
    transaction.GiveUpTheRest();
    return PassOnTransactionIfWhole(client_.protocol);
  }
  const SplitTransaction::Part part = transaction.TakePart();
  RelayedRequest& request = Enqueue(Form::kExec, part.exec, /*is_read=*/false);
  request.is_of_a_split_multi = true;
  if (!route_.writes) NoteThatItOnlyReads(request);
  order_.Add(request, part.slot);
  Admit(request);
}

void Session::PassOnTransactionIfWhole(Protocol protocol) {
  if (!split_multis_.front().HasAllReplies()) return;
  split_multis_.front().WriteReply(Reply(link_->Output(), protocol));
  split_multis_.pop_front();
}

// A read that is refused in one part is repeated in all. So nothing on any of its keys may run
// until every part has ended. A write that has run in part is UNCERTAIN, and is not repeated.
void Session::EnqueueWhole() {
  // Its repeat is known by its first key.
  RelayedRequest& whole = Enqueue(Form::kWhole, split_.words().first(1), /*is_read=*/true);
  whole.may_share_result = false;
  for (const std::string_view key : split_.words()) order_.Add(whole, SlotOfKey(key));
  Admit(whole);
}

void Session::FinishWhole(RelayedRequest& whole) {
  if (!stops_.empty()) stops_.Widen(whole, now_);
  whole.state = RelayedRequest::State::kAnswered;
  --unanswered_;
  order_.Remove(whole, [&](RelayedRequest& follower) { unblocked_.push_back(&follower); });
  Recount(whole);
}

// Behind a late key, the places of the others would take far more room than their values.
void Session::JoinLastElements() {
  const auto may_join = [](const RelayedRequest& request) {
    return request.form == Form::kElement && request.row == nullptr &&
           request.state == RelayedRequest::State::kAnswered;
  };
  const auto first = std::find_if_not(requests_.rbegin(), requests_.rend(), may_join).base();
  if (requests_.end() - first < 2) return;
  for (const RelayedRequest& request : std::ranges::subrange(first + 1, requests_.end())) {
    first->reply += request.reply;
    bytes_ -= request.bytes;
  }
  Recount(*first);
  for (auto joined = requests_.end() - first - 1; joined > 0; --joined) requests_.pop_back();
}

void Session::PassOn(const RelayedRequest& request) {
  if (!request.IsPart()) {
    link_->Output() += request.reply;
    return;
  }
  if (request.is_of_a_split_multi) {
    split_multis_.front().AddReply(request.reply);
    return PassOnTransactionIfWhole(request.protocol);
  }
  part_replies_.Add(request.reply);
  if (request.form != Form::kLastPart) return;
  part_replies_.Finish(!request.is_read, Reply(link_->Output(), request.protocol));
}

}  // namespace gimbal::gateway
