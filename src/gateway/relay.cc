#include "gateway/relay.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <vector>

#include "base/wait_aof.h"
#include "command/arguments.h"
#include "command/multi/multi.h"
#include "command/multi/watch_guard.h"
#include "gateway/door.h"

namespace gimbal::gateway {
namespace {

using client::Outcome;
using Form = RelayedRequest::Form;
using Type = client::Reply::Type;

constexpr int kRetryHintMs = 50;

// A queued request with an empty name is a reply that the proxy has made already.
bool IsAnsweredAhead(Args request) { return request[0].empty(); }

bool SendExec(Args args, Duration timeout, client::Client& cluster, client::Client::Callback done,
              client::Client::HasRoom has_room) {
  const ExecArguments exec = ExecArguments::Of(args);
  client::Transaction transaction;
  for (size_t i = 0; i < exec.watched.size(); i += 2) {
    transaction.Watch(exec.watched[i], exec.watched[i + 1]);
  }
  ForEachQueued(exec.queued, [&](Args request) {
    if (!IsAnsweredAhead(request)) transaction.Add(request);
    return true;
  });
  return cluster.Execute(transaction, std::move(done), timeout, std::move(has_room));
}

void WriteValue(const client::Reply& value, Reply& reply) {
  switch (value.type) {
    case Type::kNil:
      return value.is_nil_array ? reply.NilArray() : reply.Nil();
    case Type::kStatus:
      return reply.Simple(value.text);
    case Type::kError:
      return reply.Error(value.text);
    case Type::kInteger:
      return reply.Integer(value.integer);
    case Type::kString:
      return reply.Bulk(value.text);
    case Type::kArray:
      reply.Array(value.elements.size());
      for (const client::Reply& element : value.elements) WriteValue(element, reply);
  }
}

// For a request that the cluster has accepted.
Shape ShapeOf(const Command& command, Args request) {
  if (command.shape == Shape::kPairsIfCounted) {
    return request.size() > 2 ? Shape::kScoredPairs : Shape::kScoredName;
  }
  if (command.shape != Shape::kPairsIfAsked) return command.shape;
  const size_t required =
      std::max<size_t>(std::abs(command.arity), command.keys.LastOf(request) + 1);
  for (const std::string_view option : request.subspan(required)) {
    if (IsWord(option, "withscores")) return Shape::kScoredPairs;
    if (IsWord(option, "withvalues")) return Shape::kValuePairs;
  }
  return Shape::kSame;
}

void WriteInShape(Shape shape, const client::Reply& value, Reply& reply) {
  if (shape == Shape::kScores && value.type == Type::kString) return reply.Double(value.text);
  if (shape == Shape::kSame || value.type != Type::kArray) return WriteValue(value, reply);
  const size_t size = value.elements.size();
  const bool nests = shape == Shape::kScoredPairs || shape == Shape::kValuePairs;
  if (shape == Shape::kMap) {
    reply.Map(size / 2);
  } else if (shape == Shape::kSet) {
    reply.Set(size);
  } else {
    reply.Array(nests ? size / 2 : size);
  }
  for (size_t i = 0; i < size; ++i) {
    const client::Reply& element = value.elements[i];
    const bool is_second = i % 2 == 1;
    if (nests && !is_second) reply.Array(2);
    if (shape == Shape::kKeyAndScoredPairs && is_second) {
      reply.Array(element.elements.size());
      for (const client::Reply& pair : element.elements)
        WriteInShape(Shape::kScoredName, pair, reply);
      continue;
    }
    const bool follows_its_name = shape == Shape::kScoredName || shape == Shape::kScoredPairs;
    const bool is_score = shape == Shape::kScores || (follows_its_name && is_second);
    WriteInShape(is_score ? Shape::kScores : Shape::kSame, element, reply);
  }
}

// The cluster speaks RESP2.
void WriteReplyTo(Args request, const client::Reply& value, Reply& reply) {
  if (reply.protocol() == Protocol::kResp2) return WriteValue(value, reply);
  const Command& command = *FindCommand(request[0]);
  if (command.carries == Carries::kOneRequest) {
    Reply as_stored = reply.ContinuedInResp2();
    return WriteValue(value, as_stored);
  }
  if (command.carries != Carries::kTransaction) {
    return WriteInShape(ShapeOf(command, request), value, reply);
  }
  const std::optional<TransactArguments> carried = TransactArguments::Of(request);
  if (value.type != Type::kArray || !carried || carried->requests.size() != value.elements.size()) {
    return WriteValue(value, reply);
  }
  reply.Array(value.elements.size());
  for (size_t i = 0; i < value.elements.size(); ++i) {
    WriteReplyTo(carried->requests[i], value.elements[i], reply);
  }
}

void WriteExec(Args args, const client::Reply& value, Reply& reply) {
  if (value.type != Type::kArray) return reply.NilArray();
  const ExecArguments exec = ExecArguments::Of(args);
  reply.Array(exec.count);
  size_t next = 0;
  ForEachQueued(exec.queued, [&](Args request) {
    if (IsAnsweredAhead(request)) {
      reply.Raw(request[1]);
    } else if (next < value.elements.size()) {
      WriteReplyTo(request, value.elements[next++], reply);
    } else {
      reply.Error("UNCERTAIN the cluster's reply does not fit the transaction");
    }
    return true;
  });
}

void WriteTimeOut(const RelayedRequest& request, std::string_view why, Reply& reply) {
  if (request.form == Form::kExec && !ExecArguments::Of(request.args.args()).watched.empty()) {
    // A client would try again without its watches. Told of a change, it starts over.
    return reply.NilArray();
  }
  if (request.refusal == Refusal::kOverItsRate) return ReplyTryAgain(reply, why);
  if (request.refusal == Refusal::kOverloaded) return reply.Raw(Door::kRefusal);
  const std::string error = fmt::format("TRYAGAIN {} the cluster has not answered in time{}{}",
                                        kRetryHintMs, why.empty() ? "" : ": ", why);
  if (request.form != Form::kMGet) return reply.Error(error);
  const size_t keys = request.args.args().size() - 1;
  reply.Array(keys);
  for (size_t i = 0; i < keys; ++i) reply.Error(error);
}

size_t BytesOf(const client::Reply& value) {
  size_t bytes = value.text.size() + sizeof(value.integer);
  for (const client::Reply& element : value.elements) bytes += BytesOf(element);
  return bytes;
}

}  // namespace

bool SendToCluster(const RelayedRequest& request, Duration timeout, client::Client& cluster,
                   client::Client::Callback done, client::Client::HasRoom has_room) {
  const Args args = request.args.args();
  if (request.form == Form::kExec)
    return SendExec(args, timeout, cluster, std::move(done), std::move(has_room));
  if (request.may_share_result && request.may_join_a_run)
    return cluster.SharedRead(request.slots.front(), args, std::move(done), timeout);
  if (request.form != Form::kWatch)
    return cluster.Call(args, std::move(done), timeout, std::move(has_room));
  std::vector<std::string_view> words(args.begin(), args.end());
  words[0] = "STAMP";
  return cluster.Call(words, std::move(done), timeout);
}

void WriteResult(const RelayedRequest& request, const client::Result& result, Reply& reply) {
  const bool is_late = result.outcome == Outcome::kTimedOut;
  // TRYAGAIN would invite a repeat that is older still.
  const bool is_too_old = is_late && request.too_old_at < request.deadline;
  if (is_late && !is_too_old) return WriteTimeOut(request, result.error, reply);
  if (result.outcome == Outcome::kUncertain || is_too_old) {
    if (result.error == kRecoveryCameBetween)
      return reply.Error(fmt::format("UNCERTAIN {}", result.error));
    return reply.Error(
        fmt::format("UNCERTAIN the write may or may not be applied: {}", result.error));
  }
  if (result.outcome == Outcome::kRefused) {
    // MGET takes a key of another type for absent.
    const bool is_nil = request.form == Form::kElement && result.error.starts_with("WRONGTYPE");
    return is_nil ? reply.Nil() : reply.Error(result.error);
  }
  if (request.form == Form::kWatch) return reply.Ok();
  if (request.form == Form::kExec) return WriteExec(request.args.args(), *result.reply, reply);
  WriteReplyTo(request.args.args(), *result.reply, reply);
}

void NoteWatched(const RelayedRequest& watch, const client::Result& result, MultiState& multi,
                 Reply& reply) {
  const Args keys = watch.args.args().subspan(1);
  if (result.outcome != Outcome::kOk || result.reply->elements.size() != keys.size()) {
    return EndFailedWatch(SlotOfKey(keys.front()), multi, reply);
  }
  multi.AddSlot(SlotOfKey(keys.front()));
  for (size_t i = 0; i < keys.size(); ++i) {
    multi.watched.emplace_back(keys[i]);
    multi.watched.emplace_back(result.reply->elements[i].text);
  }
}

size_t ReplyBytesOf(const client::Result& result) {
  return result.reply == nullptr ? 0 : BytesOf(*result.reply);
}

}  // namespace gimbal::gateway
