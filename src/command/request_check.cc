#include "command/request_check.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>

#include "command/arguments.h"
#include "command/confinement.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/table.h"
#include "command/unsupported.h"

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

// Sets the route's slot. Returns the error, if there is one.
std::string_view CheckKeys(KeyPositions keys, Args args, bool may_span_slots, Route& route) {
  const size_t last = keys.LastOf(args);
  for (size_t i = keys.first; i <= last; i = keys.After(i)) {
    if (args[i].size() > kKeyBytesMax) return "ERR key is too large: the limit is 64 KiB";
    if (route.must_be_split) continue;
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
    if (!MayUseKey(*caller.user, args[i], *caller.meter)) return true;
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

// RESTORE's payload holds a whole collection. A request that is carried is checked by itself.
bool MayOutgrowAValue(const Command& command, size_t argument) {
  return command.carries > Carries::kScript || (command.name == "restore" && argument == 3);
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
  for (size_t i = 0; i < args.size(); ++i) {
    if (args[i].size() > kValueBytesMax && !MayOutgrowAValue(*command, i)) {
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
  route.commands = std::max<size_t>(transact->requests.size(), 1);
  return route;
}

// `carrier` is the request that this one is a part of, if any.
Route Check(Args args, Caller caller, Reply& reply, const Route* carrier) {
  caller.may_span_slots &= carrier == nullptr;
  Route route = CheckOne(args, caller, reply);
  if (route.command == nullptr) return {};
  if (carrier != nullptr) {
    if (!route.slot || route.command->carries >= carrier->command->carries ||
        route.command->is_for_followers ||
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
  route.commands = carried.commands;
  route.key_at = kOnceWords + carried.key_at;
  return route.slot ? route : Route{};
}

}  // namespace

Duration WorkMax(uint8_t cost_max_ms) {
  return cost_max_ms == 0 ? kRequestWorkMax : cost_max_ms * 1ms;
}

void ReplyTooMuchWork(uint8_t cost_max_ms, Reply& reply) {
  reply.Error(cost_max_ms == 0
                  ? kTooMuchWork
                  : "ERR the request would take longer than this user's max-cost-ms: split it up");
}

Route CheckRequest(Args args, Caller caller, Reply& reply, Duration& work) {
  if (!caller.IsConfined()) [[likely]] {
    return Check(args, caller, reply, nullptr);
  }
  WorkMeter meter({.time = WorkMax(caller.user->cost_max_ms)});
  caller.meter = &meter;
  const absl::Cleanup note_work = [&] { work = meter.used(); };
  try {
    return Check(args, caller, reply, nullptr);
  } catch (const WorkMeter::Exhausted&) {
    ReplyTooMuchWork(caller.user->cost_max_ms, reply);
    return {};
  }
}

Route CheckRelayedExec(const Command& exec, Args args, Slot slot, const Caller& caller,
                       Reply& reply) {
  const auto refuse = [&] {
    reply.Error("ERR the transaction cannot be relayed: send it to the slot's owner");
    return Route{};
  };
  if (args.size() != 3) return refuse();
  RequestParser parser;
  size_t count = 0;
  for (std::string_view queued = args[2]; !queued.empty(); ++count) {
    if (parser.Parse(queued) != RequestParser::Status::kRequest) return refuse();
    const Args request = parser.args();
    if (request.empty()) return refuse();
    // It has been answered ahead.
    if (request[0].empty() && request.size() == 2) continue;
    const Route route = Check(request, caller, reply, nullptr);
    if (route.command == nullptr) return {};
    if (route.command->in_multi != InMulti::kQueued || route.slot != slot) return refuse();
  }
  if (ParseInteger<size_t>(args[1]) != count) return refuse();
  return {.command = &exec, .slot = slot, .counted_as = &exec};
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

}  // namespace gimbal
