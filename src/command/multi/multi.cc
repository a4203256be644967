#include "command/multi/multi.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/check.h"
#include "base/marks.h"
#include "command/arguments.h"

namespace gimbal {
namespace {

// To parse it and find its command.
constexpr Duration kWorkPerQueuedRequest = 50ns;

void Queue(Args args, MultiState& multi, Reply& reply) {
  std::string encoded;
  Reply encoder(encoded, Protocol::kResp2);
  encoder.Array(args.size());
  for (const std::string_view argument : args) encoder.Bulk(argument);
  if (!multi.Grow(encoded.size())) {
    multi.refused = true;
    return reply.Error(kNoRoomForTransaction);
  }
  multi.queued += encoded;
  ++multi.queued_count;
  reply.Simple("QUEUED");
}

bool IsUnchanged(Args watched, Transaction& transaction) {
  bool unchanged = true;
  // Looks at them all, so that those which have not arrived are pulled together.
  for (size_t i = 0; i < watched.size(); i += 2) {
    unchanged &= ParseInteger<uint64_t>(watched[i + 1]) == transaction.StampOf({watched[i]});
  }
  return unchanged || Planted("exec.ignores_its_watches");
}

// Returns false if that has ended the transaction with an error.
bool RunInTransaction(Args request, Transaction& transaction, Reply& reply) {
  transaction.meter().Charge(kWorkPerQueuedRequest);
  transaction.meter().ChargeArguments(request.size());
  if (request[0].empty()) {
    reply.Raw(request[1]);
  } else {
    FindCommand(request[0])->on_slot(request, transaction, reply);
  }
  // A short request can rewrite a large record, and all of it goes into one log entry.
  if (transaction.WrittenBytes() <= kRequestBytesMax) return true;
  transaction.DiscardWrites();
  reply.Discard();
  reply.Error("ERR a transaction may write at most 8 MiB");
  return false;
}

void RunUntilError(std::span<const Args> requests, Transaction& transaction, Reply& reply) {
  for (size_t i = 0; i < requests.size(); ++i) {
    if (!RunInTransaction(requests[i], transaction, reply)) return;
    const std::string error(reply.Written().starts_with('-') ? reply.Written() : "");
    reply.Discard();
    if (error.empty()) continue;
    reply.Array(2);
    reply.Integer(static_cast<int64_t>(i));
    return reply.Raw(error);
  }
  reply.Ok();
}

}  // namespace

void ForEachQueued(std::string_view queued, absl::FunctionRef<bool(Args)> run) {
  RequestParser parser;
  while (!queued.empty()) {
    CHECK(parser.Parse(queued) == RequestParser::Status::kRequest);
    if (!run(parser.args())) return;
  }
}

ExecArguments ExecArguments::Of(Args exec) {
  return {*ParseInteger<size_t>(exec[1]), exec[2], exec.subspan(3)};
}

std::optional<TransactArguments> TransactArguments::Of(Args transact) {
  Args rest = transact.subspan(3);
  const bool stops = IsWord(transact[2], kUntilError);
  const bool is_in_turn = IsWord(transact[2], kInTurn);
  const std::optional<size_t> watches = stops || is_in_turn ? 0 : ParseInteger<size_t>(transact[2]);
  if (!watches || *watches > rest.size() / 2) return std::nullopt;
  TransactArguments parts{
      .watched = rest.first(2 * *watches), .stops_at_an_error = stops, .is_in_turn = is_in_turn};
  for (rest = rest.subspan(2 * *watches); !rest.empty();) {
    const size_t words = ParseInteger<size_t>(rest[0]).value_or(0);
    if (words == 0 || words >= rest.size()) return std::nullopt;
    parts.requests.push_back(rest.subspan(1, words));
    rest = rest.subspan(1 + words);
  }
  return parts;
}

void QueueRequest(const Route& route, Args args, MultiState& multi, Reply& reply) {
  multi.AddSlot(*route.slot);
  multi.cross_slot |= route.must_be_split;
  multi.writes |= route.writes;
  Queue(args, multi, reply);
}

void QueueResult(std::string_view result, MultiState& multi, Reply& reply) {
  Queue(std::array<std::string_view, 2>{"", result}, multi, reply);
}

Route PrepareExec(const Command& exec, MultiState& multi, bool may_be_split,
                  std::vector<std::string>& request, Reply& reply) {
  if (!multi.open) {
    reply.Error("ERR EXEC without MULTI");
    return {};
  }
  MultiState ended = multi.End();
  if (ended.refused) {
    reply.Error("EXECABORT Transaction discarded because of previous errors.");
  } else if (ended.cross_slot &&
             !(may_be_split && ended.watched.empty() && ended.failed_slots.empty())) {
    reply.Error(kCrossSlot);
  } else if (ended.LacksAWatch()) {
    ended.watch_refused ? reply.Error("EXECABORT Transaction discarded because WATCH was refused.")
                        : reply.NilArray();
  } else if (!ended.slot) {
    reply.Array(ended.queued_count);
    ForEachQueued(ended.queued, [&](Args args) {
      reply.Raw(args[1]);
      return true;
    });
  } else {
    const bool watches = !ended.watched.empty();
    request = {std::string(exec.name), std::to_string(ended.queued_count)};
    request.push_back(std::move(ended.queued));
    std::ranges::move(ended.watched, std::back_inserter(request));
    // Stamps mean something only at the owner, against its whole log.
    return {.command = &exec,
            .slot = ended.slot,
            .writes = ended.writes || watches,
            .watches = watches,
            .must_be_split = ended.cross_slot,
            .counted_as = &exec,
            .commands = std::max<uint32_t>(ended.queued_count, 1)};
  }
  return {};
}

namespace handlers {

void Multi(NodeCall& call) {
  if (std::exchange(call.client.multi.open, true)) {
    return call.reply.Error("ERR MULTI calls can not be nested");
  }
  call.reply.Ok();
}

void Discard(NodeCall& call) {
  if (!call.client.multi.open && !call.client.multi.exec_failed) {
    return call.reply.Error("ERR DISCARD without MULTI");
  }
  call.client.multi.End();
  call.reply.Ok();
}

void Exec(Args args, Transaction& transaction, Reply& reply) {
  const ExecArguments exec = ExecArguments::Of(args);
  if (!IsUnchanged(exec.watched, transaction)) return reply.NilArray();
  reply.Array(exec.count);
  ForEachQueued(exec.queued,
                [&](Args request) { return RunInTransaction(request, transaction, reply); });
}

void Transact(Args args, Transaction& transaction, Reply& reply) {
  const TransactArguments transact = *TransactArguments::Of(args);
  if (transact.stops_at_an_error) return RunUntilError(transact.requests, transaction, reply);
  if (!IsUnchanged(transact.watched, transaction)) return reply.NilArray();
  if (transact.is_in_turn && !Planted("run.takes_one_version")) {
    const size_t writes = std::ranges::count_if(transact.requests, [](Args request) {
      return FindCommand(request[0])->access == Access::kWrite;
    });
    if (writes > 1) transaction.SkipVersions(writes - 1);
  }
  reply.Array(transact.requests.size());
  for (const Args request : transact.requests) {
    if (!RunInTransaction(request, transaction, reply)) return;
  }
}

void Stamp(Args args, Transaction& transaction, Reply& reply) {
  reply.Array(args.size() - 1);
  for (const std::string_view key : args.subspan(1)) {
    reply.Bulk(std::to_string(transaction.StampOf({key})));
  }
}

}  // namespace handlers
}  // namespace gimbal
