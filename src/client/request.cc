#include "client/request.h"

#include <charconv>

#include "base/error_codes.h"
#include "base/marks.h"
#include "base/once.h"
#include "client/command_kinds.h"
#include "client/names.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

// The servers' limits.
constexpr size_t kRequestBytesMax = size_t{8} << 20;
constexpr size_t kWordsMax = size_t{64} << 10;

void AppendName(const WriteName& name, std::string& out) {
  constexpr size_t kDigitsMax = 20;
  char word[2 * kDigitsMax + 2] = {once::kTrackMark};
  char* end = word + name.is_on_a_track;
  end = std::to_chars(end, end + kDigitsMax, name.sequence).ptr;
  *end++ = once::kBornMark;
  end = std::to_chars(end, end + kDigitsMax, name.born).ptr;
  AppendArgument("ONCE", out);
  AppendArgument(name.client, out);
  AppendArgument({word, end}, out);
}

void EncodeWords(Words words, std::optional<WriteName> name, std::string& out) {
  AppendCommandHeader(words.size() + (name ? kWordsOfOnce : 0), out);
  if (name) {
    AppendName(*name, out);
    AppendArgument(name->since, out);
  }
  AppendArguments(words, out);
}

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
  if (name) AppendName(*name, out);
  if (has_since) {
    AppendArgument("SINCE", out);
    AppendArgument(name->since, out);
  }
}

Result InterpretError(const RespValue& reply) {
  constexpr std::string_view kConflict = "CONFLICT ";
  Result result{.outcome = Outcome::kRefused, .error = reply.text, .reply = &reply};
  if (!reply.text.starts_with(kConflict)) return result;
  result.outcome = Outcome::kConflict;
  std::from_chars(reply.text.begin() + kConflict.size(), reply.text.end(), result.version);
  return result;
}

}  // namespace

bool EncodeOperation(const Operation& operation, std::optional<WriteName> name, std::string& out) {
  if (operation.verb == Verb::kGet) {
    AppendCommand({"GET", operation.key}, out);
  } else if (operation.verb == Verb::kGetVersioned) {
    AppendCommand({"GETV", operation.key}, out);
  } else if (operation.verb == Verb::kSet || operation.verb == Verb::kDelete) {
    EncodeWrite(operation, name, out);
    return name.has_value();
  } else {
    const bool needs_name = operation.verb == Verb::kWrite && !HasItsOwnName(operation.words);
    EncodeWords(operation.words, needs_name ? name : std::nullopt, out);
    return needs_name && name;
  }
  return false;
}

bool IsTooLarge(std::string_view encoded) {
  if (encoded.size() <= kWordsMax) return false;
  size_t words = 0;
  std::from_chars(encoded.begin() + 1, encoded.end(), words);
  return words > kWordsMax || encoded.size() > kRequestBytesMax;
}

Duration RetryHintIn(std::string_view error) {
  uint16_t milliseconds = 0;
  const std::string_view rest = error.substr(error.find(' ') + 1);
  std::from_chars(rest.begin(), rest.end(), milliseconds);
  return milliseconds * 1ms;
}

bool Request::DropNameAfter(std::string_view error) {
  if (!progress.is_named || IsInDoubt() || !HasCode(error, "OOM")) return false;
  const std::vector<std::string_view> all = WordsOf(encoded);
  // SETV and DELV end with the name, and perhaps SINCE.
  const size_t name_words = all[all.size() - 2] == "SINCE" ? 5 : 3;
  const Words words = verb == Verb::kWrite ? Words(all).subspan(kWordsOfOnce)
                                           : Words(all).first(all.size() - name_words);
  // A tool waits for outcomes to expire instead, since it must know what became of each write.
  if (settles && !MayNeedNoMemory(words)) return false;
  std::string unnamed;
  EncodeWords(words, std::nullopt, unnamed);
  encoded = std::move(unnamed);
  progress.is_named = false;
  progress.is_unrepeatable = true;
  return true;
}

bool Request::RenameAfter(std::string_view error) {
  if (!progress.is_named || (IsInDoubt() && !Planted("client.redates_in_doubt"))) return false;
  std::optional<WallMs> date = DateOfferedIn(error);
  if (!date && error == once::kMalformedName && progress.track) date = DateOnTrack(encoded);
  if (!date) return false;
  Redate(*date, encoded);
  return true;
}

Instant Request::NoteAttempt(Instant now, size_t bytes_ahead) {
  if (Planted("client.attempts_never_expire")) return now + 1h;
  if (!settles) return deadline + once::kLatenessMax;
  const auto bytes = static_cast<int64_t>(bytes_ahead + encoded.size());
  return progress.attempt_expires_at = now + once::kAttemptLifetime + bytes * once::kTimePerByte;
}

bool StillWanted(Request& request, Remote& answered, ObjectPool<Request>& pool) {
  std::erase(request.awaited, &answered);
  if (!request.progress.finished) return true;
  if (request.awaited.empty()) pool.Release(request);
  return false;
}

Result Request::Interpret(const RespValue& reply) const {
  using Type = RespValue::Type;
  if (reply.type == Type::kError && progress.is_a_writing_script && IsAScriptsOwn(reply.text))
    return {.outcome = Outcome::kScriptError, .error = reply.text, .reply = &reply};
  if (reply.type == Type::kError) return InterpretError(reply);
  if (verb >= Verb::kRead) return ResultOfACall(reply);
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
