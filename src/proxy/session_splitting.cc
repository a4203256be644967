// The part of a session that relays a command whose keys span slots.

#include "proxy/request_kinds.h"
#include "proxy/session.h"

namespace gimbal::proxy {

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
    AddKeys(command, part, request, order_);
    Admit(request);
  }
  if (!IsSpreading()) split_.Clear();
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

}  // namespace gimbal::proxy
