#include "command/command.h"

#include <fmt/format.h>

#include <algorithm>

#include "command/arguments.h"
#include "command/confinement.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/node/gimbal_map.h"
#include "command/node/handlers.h"
#include "command/table.h"
#include "command/unsupported.h"
#include "wire/log_messages.h"

namespace gimbal {
namespace {

// Clients match on the start of these texts.
void ReplyUnknownCommand(Args args, Reply& reply) {
  constexpr size_t kQuotedBytesMax = 128;
  std::string quoted;
  for (const std::string_view argument : args.subspan(1)) {
    if (quoted.size() >= kQuotedBytesMax) break;
    quoted += fmt::format("'{}' ", Excerpt(argument, kQuotedBytesMax - quoted.size()));
  }
  const std::string_view feature = MissingFeatureOf(args[0]);
  reply.Error(fmt::format("ERR unknown command '{}', {}", Excerpt(args[0]),
                          feature.empty() ? "with args beginning with: " + quoted
                                          : fmt::format("unsupported: Gimbal has no {}", feature)));
}

const Command* Identify(Args args, Reply& reply) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr) {
    ReplyUnknownCommand(args, reply);
    return nullptr;
  }
  if (command->on_slot == nullptr && args.size() > 1 && !SubcommandsOf(*command).empty()) {
    const Command& parent = *command;
    command = FindSubcommand(parent, args[1]);
    if (command == nullptr) {
      reply.Error(fmt::format("ERR unknown subcommand '{}', unsupported in Gimbal's '{}'",
                              Excerpt(args[1]), parent.name));
      return nullptr;
    }
  }
  if (!command->Accepts(args.size())) {
    ReplyWrongArity(command->name, reply);
    return nullptr;
  }
  return command;
}

// Who has sent a request.
struct Caller {
  Rights rights = Rights::kReadWrite;
  // Null if there are no users.
  const User* user = nullptr;
  bool scripts_are_off = false;
  bool may_span_slots = false;

  bool IsConfined() const { return user != nullptr && user->IsConfined(); }
};

// Sets the route's slot. Returns the error, if there is one.
std::string_view CheckKeys(KeyPositions keys, Args args, bool may_span_slots, Route& route) {
  const size_t last = keys.LastOf(args);
  for (size_t i = keys.first; i <= last; i = keys.After(i)) {
    if (args[i].size() > kKeyBytesMax) return "ERR key is too large: the limit is 64 KiB";
    const Slot slot = SlotOfKey(args[i]);
    if (!route.slot) {
      route.slot = slot;
    } else if (*route.slot != slot) {
      if (!may_span_slots) return kCrossSlot;
      route.must_be_split = true;
    }
  }
  return {};
}

bool NamesAForeignKey(KeyPositions keys, Args args, const Caller& caller) {
  if (!caller.IsConfined()) [[likely]] {
    return false;
  }
  for (size_t i = keys.first; i <= keys.LastOf(args); i = keys.After(i)) {
    if (!MayUseKey(*caller.user, args[i])) return true;
  }
  return false;
}

bool MayRun(const Command& command, const Caller& caller) {
  if (caller.rights < command.needs) return false;
  if (command.needs_right_to_scripts &&
      (caller.scripts_are_off || (caller.user != nullptr && !caller.user->may_run_scripts))) {
    return false;
  }
  return command.reach != Reach::kEverything || !caller.IsConfined();
}

void ReplyForbidden(const Command& command, const Caller& caller, Reply& reply) {
  if (caller.rights == Rights::kNone) return reply.Error("NOAUTH Authentication required.");
  if (command.needs_right_to_scripts && caller.scripts_are_off) {
    return reply.Error("ERR scripts are turned off here, by --no-scripts");
  }
  reply.Error(
      fmt::format("NOPERM this user has no permissions to run the '{}' command", command.name));
}

// Checks one request, but not those that it carries.
Route CheckOne(Args args, const Caller& caller, Reply& reply) {
  const Command* command = Identify(args, reply);
  if (command == nullptr) return {};
  if (!MayRun(*command, caller)) {
    ReplyForbidden(*command, caller, reply);
    return {};
  }
  Route route{.command = command,
              .writes = command->access == Access::kWrite,
              .spans_slots = command->spans_slots,
              .counted_as = command};
  const KeyPositions keys = command->keys;
  if (keys.count_at != 0) {
    if (!CheckKeyCount(keys, args, reply)) return {};
    if (command->on_node == nullptr && args[keys.count_at] == "0") {
      reply.Error(
          fmt::format("ERR at least 1 input key is needed for '{}' command", command->name));
      return {};
    }
  }
  // ONCE has the slot of the request that it carries.
  if (keys.first != 0 && command->carries != Carries::kOneRequest) {
    const bool may_span_slots = caller.may_span_slots && command->split != Split::kNever;
    const bool is_foreign =
        command->reach == Reach::kNamedKeys && NamesAForeignKey(keys, args, caller);
    const std::string_view error =
        is_foreign ? kForeignKey : CheckKeys(keys, args, may_span_slots, route);
    if (!error.empty()) {
      reply.Error(error);
      return {};
    }
  }
  if (route.must_be_split && (args.size() - keys.first) % keys.step != 0) {
    ReplyWrongArity(command->name, reply);
    return {};
  }
  for (const std::string_view argument : args) {
    if (argument.size() > kValueBytesMax) {
      reply.Error(kValueTooLarge);
      return {};
    }
  }
  if (command->on_slot == nullptr) route.slot.reset();
  if (route.slot) route.key_at = keys.first;
  return route;
}

Route Check(Args args, Caller caller, Reply& reply, const Route* carrier);

Route CheckTransaction(Route route, Args args, const Caller& caller, Reply& reply) {
  const std::optional<TransactArguments> transact = TransactArguments::Of(args);
  if (!transact) {
    reply.Error(kSyntaxError);
    return {};
  }
  if (!transact->watched.empty()) {
    // Stamps mean something only at the owner, against its whole log.
    route.writes = true;
    constexpr KeyPositions kWatched{0, -1, 2};
    const std::string_view error = NamesAForeignKey(kWatched, transact->watched, caller)
                                       ? kForeignKey
                                       : CheckKeys(kWatched, transact->watched, false, route);
    if (!error.empty()) {
      reply.Error(error);
      return {};
    }
  }
  for (const Args request : transact->requests) {
    const Route carried = Check(request, caller, reply, &route);
    if (carried.command == nullptr) return {};
    route.writes |= carried.writes;
  }
  return route;
}

// `carrier` is the request that this one is a part of, if any.
Route Check(Args args, Caller caller, Reply& reply, const Route* carrier) {
  caller.may_span_slots &= carrier == nullptr;
  Route route = CheckOne(args, caller, reply);
  if (route.command == nullptr) return {};
  if (carrier != nullptr) {
    if (!route.slot || route.command->carries >= carrier->command->carries ||
        (route.command->sweeps && carrier->command->carries == Carries::kTransaction)) {
      reply.Error(fmt::format("ERR '{}' is not allowed inside '{}'", route.command->name,
                              carrier->command->name));
      return {};
    }
    if (carrier->slot && route.slot != carrier->slot) {
      reply.Error(kCrossSlot);
      return {};
    }
  }
  if (route.command->carries <= Carries::kScript) [[likely]] {
    return route;
  }
  if (route.command->carries == Carries::kTransaction) {
    return CheckTransaction(route, args, caller, reply);
  }
  const Route carried = Check(args.subspan(kOnceWords), caller, reply, &route);
  route.slot = carried.slot;
  route.counted_as = carried.command;
  route.key_at = kOnceWords + carried.key_at;
  return route.slot ? route : Route{};
}

// Calls `run` with a metered reply. If the meter stops it, calls `undo` and discards what it
// replied. `cost_max_ms` is as in Route.
template <typename Run, typename Undo>
MeteredRun RunMetered(WorkMeter& meter, WorkBudget budget, uint8_t cost_max_ms, const Reply& reply,
                      Run run, Undo undo) {
  const Duration work_max = cost_max_ms == 0 ? kRequestWorkMax : cost_max_ms * 1ms;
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
      own.Error(
          cost_max_ms == 0
              ? kTooMuchWork
              : "ERR the request would take longer than this user's max-cost-ms: split it up");
    } else if (budget.reply_bytes < kReplyBytesMax) {
      own.Error("OOM the reply would exceed the memory that is left for it: split the request up");
    } else {
      own.Error("ERR the reply would exceed 16 MiB");
    }
    return {meter.used()};
  }
}

}  // namespace

void ReplyTryAgain(Reply& reply, std::string_view why) {
  constexpr int kRetryHintMs = 50;
  reply.Error(fmt::format("TRYAGAIN {} {}", kRetryHintMs, why));
}

bool CheckKeyCount(KeyPositions keys, Args args, Reply& reply) {
  const std::optional<int64_t> count = IntegerArgument(args[keys.count_at], reply);
  if (!count) return false;
  if (*count >= 0 && *count < std::ssize(args) - keys.count_at) return true;
  reply.Error(*count < 0 ? "ERR Number of keys can't be negative"
                         : "ERR Number of keys can't be greater than number of args");
  return false;
}

Route CheckScriptsRequest(Args args, Reply& reply) {
  const Command* command = FindCommand(args[0]);
  if (command == nullptr) {
    reply.Error("ERR Unknown Redis command called from script");
  } else if (command->in_multi != InMulti::kQueued || command->reads_whole_slot) {
    reply.Error("ERR This Redis command is not allowed from script");
  } else if (!command->Accepts(args.size())) {
    reply.Error("ERR Wrong number of args calling Redis command from script");
  } else {
    return CheckOne(args, {}, reply);
  }
  return {};
}

void ReplyTime(WallMs now, const Clock& clock, Reply& reply) {
  const int64_t micros = std::clamp<int64_t>(clock.WallMicros() - now * 1000, 0, 999);
  reply.Array(2);
  reply.Bulk(std::to_string(now / 1000));
  reply.Bulk(std::to_string(now % 1000 * 1000 + micros));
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
                      client.may_span_slots && !client.multi.open};
  Route route = Check(args, caller, reply, nullptr);
  ++client.requests;
  client.last_command = route.counted_as;
  if (route.command != nullptr && route.command->carries != Carries::kNothing) {
    route.command = script_resolver_.Resolve(*route.command, args, client.user.get(), reply);
    if (route.command == nullptr) route = {};
  }
  if (route.command == nullptr) {
    client.multi.refused |= client.multi.open;
  } else if (client.multi.open || route.command->in_multi == InMulti::kExecutes) {
    route = ResolveForTransaction(route, args, client, reply);
  } else if (route.command->on_node == handlers::GimbalDeadline ||
             route.command->on_node == handlers::GimbalClock) {
    // It applies to the very next request, so it must be neither held nor turned away.
    WorkMeter meter;
    NodeCall call{
        args,  node_, users_, client, *gimbal_map_, shared_->slow_log, sweeps_, shared_->scripts,
        meter, reply, *this};
    route.command->on_node(call);
    return {};
  }
  if (client.user != nullptr) route.cost_max_ms = client.user->cost_max_ms;
  route.deadline = client.writes_deadline;
  route.clock_doubted_at = client.clock_doubted_at;
  return route;
}

Route Commands::ResolveForTransaction(const Route& route, Args& args, ClientState& client,
                                      Reply& reply) {
  const Command& command = *route.command;
  const bool lacks_keys = command.in_multi == InMulti::kQueued && !route.slot;
  switch (lacks_keys ? InMulti::kRefused : command.in_multi) {
    case InMulti::kRunsAtOnce:
      return route;
    case InMulti::kExecutes: {
      const Route exec = PrepareExec(command, client.multi, exec_request_, reply);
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
  const bool is_limited = command.needs_right_to_scripts && client.user != nullptr;
  return RunMetered(
      meter, budget, is_limited ? client.user->cost_max_ms : 0, Reply(out, client.protocol),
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
  if (client.hides_keys) HideForeignKeys(*client.user, reply);
  return slots;
}

}  // namespace gimbal
