#include "client/request.h"

#include <charconv>

#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

void EncodeWrite(const Operation& write, std::optional<WriteName> name, std::string& out) {
  const WriteOptions& options = write.options;
  const bool is_set = write.verb == Verb::kSet;
  const bool has_since = name && name->since != 0;
  const size_t extras = (options.if_version ? 2 : 0) + options.if_absent +
                        (options.expiry ? 2 : 0) + (name ? 3 : 0) + (has_since ? 2 : 0);
  AppendCommandHeader(2 + is_set + extras, out);
  if (is_set) {
    AppendArgument(extras > 0 ? "SETV" : "SET", out);
    AppendArgument(write.key, out);
    AppendArgument(write.value, out);
  } else {
    AppendArgument(extras > 0 ? "DELV" : "DEL", out);
    AppendArgument(write.key, out);
  }
  if (options.if_version) {
    AppendArgument("IFVERSION", out);
    AppendArgument(*options.if_version, out);
  }
  if (options.if_absent) AppendArgument("NX", out);
  if (options.expiry) {
    AppendArgument("PX", out);
    AppendArgument(static_cast<uint64_t>(options.expiry->count()), out);
  }
  if (name) {
    AppendArgument("ONCE", out);
    AppendArgument(name->client, out);
    AppendArgument(name->sequence, out);
  }
  if (has_since) {
    AppendArgument("SINCE", out);
    AppendArgument(name->since, out);
  }
}

Result InterpretError(std::string_view error) {
  constexpr std::string_view kConflict = "CONFLICT ";
  if (!error.starts_with(kConflict)) return {.outcome = Outcome::kRefused, .error = error};
  Result result{.outcome = Outcome::kConflict};
  std::from_chars(error.begin() + kConflict.size(), error.end(), result.version);
  return result;
}

}  // namespace

void EncodeOperation(const Operation& operation, std::optional<WriteName> name, std::string& out) {
  if (operation.verb == Verb::kGet) {
    AppendCommand({"GET", operation.key}, out);
  } else if (operation.verb == Verb::kGetVersioned) {
    AppendCommand({"GETV", operation.key}, out);
  } else {
    EncodeWrite(operation, name, out);
  }
}

Duration RetryHintIn(std::string_view error) {
  uint16_t milliseconds = 0;
  const std::string_view rest = error.substr(error.find(' ') + 1);
  std::from_chars(rest.begin(), rest.end(), milliseconds);
  return milliseconds * 1ms;
}

Result Request::Interpret(const RespValue& reply) const {
  using Type = RespValue::Type;
  if (reply.type == Type::kError) return InterpretError(reply.text);
  if (IsRead() && reply.type == Type::kNil) return {.outcome = Outcome::kNotFound};
  if (verb == Verb::kGet && reply.type == Type::kString) return {Outcome::kOk, reply.text};
  if (verb == Verb::kGetVersioned && reply.elements.size() == 2) {
    return {Outcome::kOk, reply.elements[0].text, static_cast<uint64_t>(reply.elements[1].integer)};
  }
  if (verb == Verb::kSet && reply.type == Type::kStatus) return {.outcome = Outcome::kOk};
  if (IsWrite() && reply.type == Type::kInteger) {
    return {.outcome = reply.integer == 0 ? Outcome::kNotFound : Outcome::kOk,
            .version = static_cast<uint64_t>(reply.integer)};
  }
  return {.outcome = IsWrite() ? Outcome::kUncertain : Outcome::kRefused,
          .error = "ERR the reply does not fit the request"};
}

}  // namespace gimbal::client
