#include "command/command.h"

#include <fmt/format.h>

#include <algorithm>

#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/node/handlers.h"
#include "command/node/map_replies.h"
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

std::optional<Slot> SlotOfKeys(KeyPositions keys, Args args, Reply& reply) {
  const size_t last = keys.LastOf(args);
  std::optional<Slot> slot;
  for (size_t i = keys.first; i <= last; i += keys.step) {
    if (args[i].size() > kKeyBytesMax) {
      reply.Error("ERR key is too large: the limit is 64 KiB");
      return std::nullopt;
    }
    const Slot next = SlotOfKey(args[i]);
    if (slot && *slot != next) {
      reply.Error(kCrossSlot);
      return std::nullopt;
    }
    slot = next;
  }
  return slot;
}

void ReplyForbidden(const Command& command, Rights rights, Reply& reply) {
  if (rights == Rights::kNone) return reply.Error("NOAUTH Authentication required.");
  reply.Error(
      fmt::format("NOPERM this user has no permissions to run the '{}' command", command.name));
}

// Checks one request, but not those that it carries.
Route CheckOne(Args args, Rights rights, Reply& reply) {
  const Command* command = Identify(args, reply);
  if (command == nullptr) return {};
  if (rights < command->needs) {
    ReplyForbidden(*command, rights, reply);
    return {};
  }
  std::optional<Slot> slot;
  if (command->keys.first != 0) {
    slot = SlotOfKeys(command->keys, args, reply);
    if (!slot) return {};
  }
  for (const std::string_view argument : args) {
    if (argument.size() > kValueBytesMax) {
      reply.Error(kValueTooLarge);
      return {};
    }
  }
  const bool writes = command->access == Access::kWrite;
  if (!slot || command->on_slot == nullptr) return {.command = command, .writes = writes};
  return {.command = command, .slot = *slot, .writes = writes, .spans_slots = command->spans_slots};
}

Route Check(Args args, Rights rights, Reply& reply, const Route* carrier = nullptr);

Route CheckTransaction(Route route, Args args, Rights rights, Reply& reply) {
  const std::optional<TransactArguments> transact = TransactArguments::Of(args);
  if (!transact) {
    reply.Error(kSyntaxError);
    return {};
  }
  if (!transact->watched.empty()) {
    // Stamps mean something only at the owner, against its whole log.
    route.writes = true;
    const std::optional<Slot> slot = SlotOfKeys({0, -1, 2}, transact->watched, reply);
    if (!slot) return {};
    if (slot != route.slot) {
      reply.Error(kCrossSlot);
      return {};
    }
  }
  for (const Args request : transact->requests) {
    const Route carried = Check(request, rights, reply, &route);
    if (carried.command == nullptr) return {};
    route.writes |= carried.writes;
  }
  return route;
}

// `carrier` is the request that this one is a part of, if any.
Route Check(Args args, Rights rights, Reply& reply, const Route* carrier) {
  const Route route = CheckOne(args, rights, reply);
  if (route.command == nullptr) return {};
  if (carrier != nullptr) {
    if (!route.slot || route.command->carries >= carrier->command->carries ||
        (route.command->sweeps && carrier->command->carries == Carries::kTransaction)) {
      reply.Error(fmt::format("ERR '{}' is not allowed inside '{}'", route.command->name,
                              carrier->command->name));
      return {};
    }
    if (route.slot != carrier->slot) {
      reply.Error(kCrossSlot);
      return {};
    }
  }
  if (route.command->carries == Carries::kNothing) [[likely]] {
    return route;
  }
  if (route.command->carries == Carries::kTransaction) {
    return CheckTransaction(route, args, rights, reply);
  }
  return Check(args.subspan(kOnceWords), rights, reply, &route).command ? route : Route{};
}

// Calls `run` with a metered reply. If the meter stops it, calls `undo` and discards what it
// replied.
template <typename Run, typename Undo>
MeteredRun RunMetered(WorkMeter& meter, WorkBudget budget, const Reply& reply, Run run, Undo undo) {
  meter = WorkMeter(budget);
  Reply own = reply.Continued(nullptr);
  try {
    run(reply.Continued(&meter));
    return {meter.used()};
  } catch (const WorkMeter::Exhausted& exhausted) {
    undo();
    own.Discard();
    if (exhausted.reply_too_large && budget.is_congested) {
      ReplyTryAgain(own, "too many replies are unread");
      return {meter.used()};
    }
    if (budget.small_only) {
      own.Error("LARGE the request needs more than this connection allows");
      return {std::min(meter.used(), budget.time)};
    }
    if (budget.time < kRequestWorkMax) return {std::min(meter.used(), budget.time), true};
    if (!exhausted.reply_too_large) {
      own.Error(kTooMuchWork);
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

std::string_view NameOf(const Command& command) { return command.name; }

bool MayShareAKey(const Route& one, Args one_args, const Route& other, Args other_args) {
  constexpr size_t kComparisonsMax = 64;
  if (one.command == nullptr || other.command == nullptr) return true;
  if (one.command->reads_whole_slot || other.command->reads_whole_slot) return true;
  const KeyPositions ones = one.command->keys;
  const KeyPositions others = other.command->keys;
  if (ones.first == 0 || others.first == 0) return true;
  size_t comparisons = 0;
  for (size_t i = ones.first; i <= ones.LastOf(one_args); i += ones.step) {
    for (size_t j = others.first; j <= others.LastOf(other_args); j += others.step) {
      if (++comparisons > kComparisonsMax || one_args[i] == other_args[j]) return true;
    }
  }
  return false;
}

Commands::Commands(NodeView& node, Users users)
    : node_(node), users_(std::move(users)), map_replies_(std::make_unique<MapReplies>(node)) {}

Commands::~Commands() = default;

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
  Route route = Check(args, client.rights, reply);
  if (route.command == nullptr) {
    client.multi.refused |= client.multi.open;
  } else if (client.multi.open || route.command->in_multi == InMulti::kExecutes) {
    route = ResolveForTransaction(route, args, client, reply);
  } else if (route.command->on_node == handlers::GimbalDeadline) {
    // It applies to the very next request, so it must be neither held nor turned away.
    WorkMeter meter;
    NodeCall call{args,      node_,        users_, client, *map_replies_,
                  slow_log_, sweep_guard_, meter,  reply};
    handlers::GimbalDeadline(call);
    return {};
  }
  route.deadline = client.writes_deadline;
  return route;
}

Route Commands::ResolveForTransaction(const Route& route, Args& args, ClientState& client,
                                      Reply& reply) {
  const Command& command = *route.command;
  switch (command.in_multi) {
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
      meter, budget, reply,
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
  return RunMetered(
      meter, budget, Reply(out, client.protocol),
      [&](Reply metered) {
        NodeCall call{args,      node_,        users_, client, *map_replies_,
                      slow_log_, sweep_guard_, meter,  metered};
        command.on_node(call);
      },
      [] {});
}

std::vector<Slot> Commands::NextRound(ClientState& client, const Procedure::RoundOutcome& last,
                                      std::string& out) {
  WorkMeter meter;
  std::vector<Slot> slots;
  const Reply reply(out, client.protocol);
  RunMetered(
      meter, {}, reply, [&](Reply metered) { slots = client.procedure->NextRound(last, metered); },
      [] {});
  if (!reply.Written().empty()) client.procedure.reset();
  return slots;
}

}  // namespace gimbal
