// The part of a session that runs commands without keys.

#include <utility>

#include "client/command_kinds.h"
#include "command/table.h"
#include "gateway/session.h"

namespace gimbal::gateway {
namespace {

bool IsOnlyForShards(const Command& command, Args args) {
  // A client that has taken the gateway's map asks for the proof of its tag.
  const bool is_of_its_map =
      command.name == "gimbal|map" || (command.name == "gimbal|cluster" && args.size() == 3);
  return command.name.starts_with("gimbal|") && !is_of_its_map && command.name != "gimbal|options";
}

}  // namespace

Duration Session::RunLocally(const Command& command, Args args, Duration budget) {
  if (IsOnlyForShards(command, args)) {
    Answer("-ERR this command is for a server's --port, and this is a proxy\r\n");
    return {};
  }
  if (IsTooLateToWatch(command, args)) return {};
  const MeteredRun run =
      services_.commands.RunOnNode(command, args, client_, local_reply_, {.time = budget});
  if (run.stopped) {
    costly_ = &command;
    costly_args_.Assign(args);
    services_.costly.push_back(this);
  } else if (client_.procedure == nullptr) {
    client_.hides_keys = false;
    Answer(local_reply_);
    ReviewTerms();
  } else if (!client_.procedure->NeedsData()) {
    GoOnSurveying();
  } else {
    client_.procedure.reset();
    // A command that leaves a procedure has found its arguments good, and needs the data.
    const Form form = command.name == "watch"  ? Form::kWatch
                      : command.name == "wait" ? Form::kWait
                                               : Form::kPlain;
    Admit(EnqueueAlone(form, args, client::KindOf(args[0]) == client::CommandKind::kFlush));
  }
  return run.work;
}

bool Session::RunCostlyCommand() {
  now_ = services_.clock.Now();
  local_reply_.clear();
  const Command& command = *std::exchange(costly_, nullptr);
  const Duration waited = now_ - input_arrival_.at - (excused_ - input_arrival_.excused_before);
  const bool runs = waited < terms_.timeouts().request;
  if (runs) {
    RunLocally(command, costly_args_.args(), kRequestWorkMax);
  } else {
    Reply reply(local_reply_, client_.protocol);
    ReplyTryAgain(reply, "too many requests are waiting");
    Answer(local_reply_);
  }
  costly_args_.Clear();
  Settle();
  link_->Wake();
  return runs;
}

void Session::GoOnSurveying() {
  local_reply_.clear();
  Commands::NextRound(client_, {}, local_reply_);
  if (!IsSurveying()) return Answer(local_reply_);
  survey_sleeps_ = client_.procedure->Sleep([this] {
    survey_sleeps_ = false;
    link_->Wake();
  });
}

void Session::ReviewTerms() {
  terms_.Review(services_.lanes, services_.timeouts, client_);
  if (requests_.empty() && !IsSpreading()) terms_.Change();
}

}  // namespace gimbal::gateway
