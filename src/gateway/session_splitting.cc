// The part of a session that relays a command whose keys span slots.

#include <algorithm>
#include <ranges>

#include "gateway/session.h"

namespace gimbal::gateway {

void Session::BeginSpreading(const Command& command, Args args) {
  if (command.split == Split::kOneForEachKey) {
    Reply(local_reply_, client_.protocol).Array(args.size() - 1);
    Answer(local_reply_);
  }
  split_.Begin(command, args);
  spread_arrival_ = input_arrival_;
  Spread();
}

void Session::Spread() {
  while (IsSpreading() && HasRoom()) {
    const Command& command = split_.command();
    const Args part = split_.TakePart();
    const Form form = command.split == Split::kOneForEachKey ? Form::kElement
                      : split_.HasMore()                     ? Form::kPart
                                                             : Form::kLastPart;
    RelayedRequest& request = Enqueue(form, part, command.access == Access::kRead);
    request.may_join_a_run = true;
    order_.Add(request, SlotOfKey(part[1]));
    Admit(request);
    if (form == Form::kLastPart && request.is_read) EnqueueWhole();
  }
  if (!IsSpreading()) split_.Clear();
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
    return request.form == Form::kElement && request.state == RelayedRequest::State::kAnswered;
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
  part_replies_.Add(request.reply);
  if (request.form != Form::kLastPart) return;
  part_replies_.Finish(!request.is_read, Reply(link_->Output(), request.protocol));
}

}  // namespace gimbal::gateway
