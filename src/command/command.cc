#include "command/command.h"

#include <fmt/format.h>

#include <algorithm>

#include "command/confinement.h"
#include "command/multi/multi.h"
#include "command/multi/watch_guard.h"
#include "command/node/gimbal_map.h"
#include "command/node/handlers.h"
#include "command/node/libraries.h"
#include "command/request_check.h"
#include "command/table.h"
#include "wire/log_messages.h"

namespace gimbal {
namespace {

// Calls `run` with a metered reply. If the meter stops it, calls `undo` and discards what it
// replied. `cost_max_ms` is as in Route.
template <typename Run, typename Undo>
MeteredRun RunMetered(WorkMeter& meter, WorkBudget budget, uint8_t cost_max_ms, const Reply& reply,
                      Run run, Undo undo) {
  const Duration work_max = WorkMax(cost_max_ms);
  budget.time = std::min(budget.time, work_max);
  meter = WorkMeter(budget);
  Reply own = reply.Continued(nullptr);
  try {
    run(reply.Continued(&meter));
    return {meter.used()};
  } catch (const WorkMeter::Exhausted& exhausted) {
    undo();
    own.Discard();
    if (exhausted.reply_too_large && budget.is_congested) {
      if (!budget.waits_for_room) ReplyTryAgain(own, "too many replies are unread");
      return {meter.used(), budget.waits_for_room};
    }
    if (budget.small_only) {
      own.Error("LARGE the request needs more than this connection allows");
      return {std::min(meter.used(), budget.time)};
    }
    if (budget.time < work_max) return {std::min(meter.used(), budget.time), true};
    if (!exhausted.reply_too_large) {
      ReplyTooMuchWork(cost_max_ms, own);
    } else if (budget.reply_bytes < kReplyBytesMax) {
      own.Error("OOM the reply would exceed the memory that is left for it: split the request up");
    } else {
      own.Error("ERR the reply would exceed 16 MiB");
    }
    return {.work = meter.used(), .too_costly = !exhausted.reply_too_large};
  }
}

}  // namespace

void ReplyTryAgain(Reply& reply, std::string_view why) {
  constexpr int kRetryHintMs = 50;
  reply.Error(fmt::format("TRYAGAIN {} {}", kRetryHintMs, why));
}

int64_t InMicros(WallMs now, const Clock& clock) {
  return std::clamp<int64_t>(clock.WallMicros(), now * 1000, now * 1000 + 999);
}

void ReplyTime(int64_t micros, Reply& reply) {
  reply.Array(2);
  reply.Bulk(std::to_string(micros / 1'000'000));
  reply.Bulk(std::to_string(micros % 1'000'000));
}

std::string_view NameOf(const Command& command) { return command.name; }

bool MayShareAKey(const Route& one, Args one_args, const Route& other, Args other_args) {
  constexpr size_t kComparisonsMax = 64;
  if (one.command == nullptr || other.command == nullptr) return true;
  if (one.command->reads_whole_slot || other.command->reads_whole_slot) return true;
  const KeyPositions ones = one.command->keys;
  const KeyPositions others = other.command->keys;
  if (ones.first == 0 || others.first == 0) return true;
  size_t comparisons = 0;
  for (size_t i = ones.first; i <= ones.LastOf(one_args); i = ones.After(i)) {
    for (size_t j = others.first; j <= others.LastOf(other_args); j = others.After(j)) {
      if (++comparisons > kComparisonsMax || one_args[i] == other_args[j]) return true;
    }
  }
  return false;
}

Commands::Commands(NodeView& node, Users users, std::shared_ptr<SharedNodeState> shared)
    : node_(node),
      users_(std::move(users)),
      gimbal_map_(std::make_unique<GimbalMapReplies>(node)),
      shared_(std::move(shared)) {}

Commands::~Commands() = default;

const MapReplies& Commands::map_replies() {
  if (map_replies_ == nullptr || map_replies_->IsOlderThan(node_.Map())) {
    map_replies_ = shared_->map_replies.For(node_.Map(), node_.Server());
  }
  return *map_replies_;
}

void Commands::SetUsers(Users users) {
  users_ = std::move(users);
  ++users_version_;
}

void Commands::CheckLogin(ClientState& client) const {
  client.users_version = users_version_;
  if (client.user == nullptr || std::ranges::count(users_, *client.user) > 0) return;
  client.rights = Rights::kNone;
  client.quit = true;
}

Route Commands::Resolve(Args& args, ClientState& client, Reply& reply) {
  if (client.users_version != users_version_) [[unlikely]]
    CheckLogin(client);
  const Caller caller{client.rights, client.user.get(), scripts_are_off_,
                      client.may_span_slots && (!client.multi.open || client.gateway.splits_multi)};
  Route route = CheckRequest(args, caller, reply, client.matching_work);
  ++client.requests;
  client.last_command = route.counted_as;
  if (client.opening == Opening::kNoneYet && route.command != nullptr) [[unlikely]] {
    NoteOpening(*route.command, args, client);
  }
  if (route.command != nullptr && route.command->carries != Carries::kNothing) {
    route.command = script_resolver_.Resolve(*route.command, args, client.user.get(), reply);
    if (route.command == nullptr) route = {};
  }
  if (route.command == nullptr) {
    NoteBadRequest(args, client.multi);
  } else if (client.multi.open || route.command->in_multi == InMulti::kExecutes) {
    route = ResolveForTransaction(route, args, client, reply);
  } else if (route.command->on_node == handlers::GimbalDeadline ||
             route.command->on_node == handlers::GimbalClock ||
             route.command->on_node == handlers::GimbalGap) {
    // It applies to the very next request, so it must be neither held nor turned away.
    WorkMeter meter;
    NodeCall call{
        args,  node_, users_, client, *gimbal_map_, shared_->slow_log, sweeps_, shared_->scripts,
        meter, reply, *this};
    route.command->on_node(call);
    return {};
  }
  route.cost_max_ms = client.CostMaxMs();
  route.deadline = client.writes_deadline;
  route.clock_doubted_at = client.clock_doubted_at;
  return route;
}

Route Commands::ResolveRelayed(Args& args, Slot slot, Reply& reply) {
  ClientState reader{.rights = Rights::kRead};
  const Command* command = FindCommand(args[0]);
  if (command == nullptr || command->in_multi != InMulti::kExecutes) {
    return Resolve(args, reader, reply);
  }
  return CheckRelayedExec(*command, args, slot, {reader.rights, nullptr, scripts_are_off_}, reply);
}

Route Commands::ResolveForTransaction(const Route& route, Args& args, ClientState& client,
                                      Reply& reply) {
  const Command& command = *route.command;
  const bool lacks_keys = command.in_multi == InMulti::kQueued && !route.slot;
  switch (lacks_keys ? InMulti::kRefused : command.in_multi) {
    case InMulti::kRunsAtOnce:
      return route;
    case InMulti::kExecutes: {
      const Route exec =
          PrepareExec(command, client.multi, client.may_span_slots && client.gateway.splits_multi,
                      exec_request_, reply);
      exec_args_.assign(exec_request_.begin(), exec_request_.end());
      args = exec_args_;
      return exec;
    }
    case InMulti::kQueued:
      QueueRequest(route, args, client.multi, reply);
      break;
    case InMulti::kAnsweredAhead: {
      std::string result;
      RunOnNode(command, args, client, result);
      QueueResult(result, client.multi, reply);
      break;
    }
    case InMulti::kRefused:
      client.multi.refused = true;
      reply.Error("ERR Command not allowed inside a transaction");
      break;
  }
  return {};
}

MeteredRun Commands::RunOnSlot(const Route& route, Args args, Transaction& transaction,
                               Reply& reply, WorkBudget budget) {
  WorkMeter& meter = transaction.meter();
  return RunMetered(
      meter, budget, route.cost_max_ms, reply,
      [&](Reply metered) {
        meter.ChargeArguments(args.size());
        if (route.procedure != nullptr) {
          route.procedure->RunStep(*route.slot, transaction);
        } else {
          route.command->on_slot(args, transaction, metered);
        }
        // It becomes one log entry, which every peer must accept.
        if (transaction.WrittenBytes() > kEntryBytesMax) throw WorkMeter::Exhausted{};
      },
      [&] { transaction.DiscardWrites(); });
}

MeteredRun Commands::RunOnNode(const Command& command, Args args, ClientState& client,
                               std::string& out, WorkBudget budget) {
  WorkMeter meter;
  // The cost of the others, such as the map's, is not the client's choice.
  const bool is_limited = command.needs_right_to_scripts;
  return RunMetered(
      meter, budget, is_limited ? client.CostMaxMs() : 0, Reply(out, client.protocol),
      [&](Reply metered) {
        NodeCall call{args,         node_,
                      users_,       client,
                      *gimbal_map_, shared_->slow_log,
                      sweeps_,      shared_->scripts,
                      meter,        metered,
                      *this};
        command.on_node(call);
        client.hides_keys =
            command.reach == Reach::kListedKeys && client.user && client.user->IsConfined();
      },
      [] {});
}

std::vector<Slot> Commands::NextRound(ClientState& client, const Procedure::RoundOutcome& last,
                                      std::string& out) {
  WorkMeter meter;
  std::vector<Slot> slots;
  Reply reply(out, client.protocol);
  RunMetered(
      meter, {}, 0, reply,
      [&](Reply metered) { slots = client.procedure->NextRound(last, metered); }, [] {});
  if (reply.Written().empty()) return slots;
  client.procedure.reset();
  if (client.hides_keys) client.matching_work = HideForeignKeys(*client.user, reply);
  return slots;
}

}  // namespace gimbal
