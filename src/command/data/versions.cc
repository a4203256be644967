#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/error_codes.h"
#include "base/marks.h"
#include "base/once.h"
#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/once_name.h"
#include "command/data/request_print.h"
#include "command/data/values.h"
#include "store/outcome_floor.h"

namespace gimbal::handlers {
namespace {

constexpr uint64_t kVersionMax = uint64_t{1} << 53;

constexpr WallMs kOutcomeLifeMs = once::kLifetime / 1ms;

constexpr std::string_view kReplyExpired =
    "UNCERTAIN the request was applied, but its reply has expired";
constexpr std::string_view kNameIsTaken =
    "ERR this ONCE name was used for another command or key: draw client ids at random";

struct WriteOptions {
  // The version that the key must have; 0, from NX, for an absent key.
  std::optional<Version> expected;
  std::optional<TimeArgument> time;
  std::optional<OnceId> once;
  // See once::kTrackMark.
  bool is_on_a_track = false;
  // A wall time that is the same in every attempt, or else from before the first.
  std::optional<WallMs> born;
  // The slot's log had come this far before the request was first sent.
  Version since{};
};

// Returns the error, if there is one.
std::string_view ParseName(std::string_view client, std::string_view seq, WriteOptions& options) {
  if (const size_t mark = seq.find(once::kBornMark); mark != std::string_view::npos) {
    options.born = ParseInteger<WallMs>(seq.substr(mark + 1));
    if (options.born.value_or(-1) < 0) return "ERR ONCE takes a Unix time in milliseconds after @";
    seq = seq.substr(0, mark);
  }
  options.is_on_a_track = options.born && seq.starts_with(once::kTrackMark);
  if (options.is_on_a_track) seq.remove_prefix(1);
  const std::optional<uint64_t> first = ParseInteger<uint64_t>(client);
  const std::optional<uint64_t> second = ParseInteger<uint64_t>(seq);
  if (!first || !second || (options.is_on_a_track && !once::IsPrivate(*second)))
    return once::kMalformedName;
  options.once = {*first, *second};
  return {};
}

// Returns the error, if there is one. NX and PX are allowed only where there is a value.
std::string_view ParseOptions(Args words, bool has_value, WriteOptions& options) {
  for (size_t i = 0; i < words.size(); ++i) {
    const size_t left = words.size() - i - 1;
    if (IsWord(words[i], "ifversion") && left >= 1 && !options.expected) {
      const uint64_t version = ParseInteger<uint64_t>(words[++i]).value_or(0);
      if (version == 0 || version > kVersionMax) {
        return "ERR IFVERSION takes an integer from 1 to 2^53";
      }
      options.expected = Version{version};
    } else if (IsWord(words[i], "nx") && has_value && !options.expected) {
      options.expected = Version{};
    } else if (IsWord(words[i], "px") && has_value && left >= 1 && !options.time) {
      options.time = {kInMs, words[++i]};
    } else if (IsWord(words[i], "once") && left >= 2 && !options.once) {
      const std::string_view error = ParseName(words[i + 1], words[i + 2], options);
      if (!error.empty()) return error;
      i += 2;
    } else if (IsWord(words[i], "since") && left >= 1 && options.once) {
      const std::optional<uint64_t> version = ParseInteger<uint64_t>(words[++i]);
      if (!version || *version > kVersionMax) return "ERR SINCE takes an integer from 0 to 2^53";
      options.since = Version{*version};
    } else {
      return kSyntaxError;
    }
  }
  return {};
}

// Returns the error, if the outcome that begins with this record may not answer the request.
std::string_view CheckMaker(OutcomeKey key, const Record& outcome, const RequestPrint& print,
                            Version since, Transaction& transaction) {
  const std::optional<Record> stored = transaction.GetSince(key.OfPrint(), since);
  if (!stored) {
    // Format 6 stored none. Under the floor, it may also have been erased a moment ago.
    const OutcomeFloor floor = OutcomeFloor::In(transaction.GetSince(OutcomeFloor::kKey, since));
    return floor.Covers(outcome) ? "UNCERTAIN the outcome under this name has expired" : "";
  }
  const RequestPrint::Match match = print.CompareWith(stored->value);
  if (match == RequestPrint::Match::kOtherRequest) return kNameIsTaken;
  // It may be a true repeat, by a user whose patterns have been changed.
  return match == RequestPrint::Match::kSame
             ? ""
             : "UNCERTAIN a script has run under this name, for a user with other key patterns";
}

// SETV and DELV may be inside a request that has an outcome of its own. If they could repeat any
// reply, replies would nest without a limit.
bool CouldAnswer(std::string_view outcome, Args request) {
  return outcome.starts_with(':') || HasCode(outcome, "-CONFLICT") ||
         !(IsWord(request[0], "setv") || IsWord(request[0], "delv"));
}

// A track's outcome begins with the sequence number of its request.
uint64_t SequenceIn(const Record& outcome) {
  uint64_t sequence = 0;
  outcome.value.copy(reinterpret_cast<char*>(&sequence), sizeof sequence);
  return outcome.value.size() > sizeof sequence ? sequence : 0;
}

void RepeatOutcome(OutcomeKey key, std::optional<Record> record, size_t header_bytes, Version since,
                   Transaction& transaction, Reply& reply) {
  for (uint64_t part = 1; record; record = transaction.GetSince(key.OfPart(part++), since)) {
    // OOM would say that the write was not applied.
    transaction.meter().AllowReply(record->value.size());
    reply.Raw(record->value.substr(std::exchange(header_bytes, 0)));
    if (record->value.size() < kValueBytesMax) return;
  }
  reply.Discard();
  reply.Error(kReplyExpired);
}

// For a request that has no outcome. Returns false after an error.
bool MayRunAsNew(WallMs born, Version since, Transaction& transaction, Reply& reply) {
  // Only a floor from after `since` can cover an outcome from after it.
  const OutcomeFloor floor = OutcomeFloor::In(transaction.GetSince(OutcomeFloor::kKey, since));
  const WallMs oldest = std::max(floor.expiry, transaction.Now()) - kOutcomeLifeMs + 1;
  // The floor is ahead of the time if most clocks have been set back.
  const WallMs usual = std::max(transaction.Now(), oldest);
  const bool is_too_old = born < oldest && !Planted("once.runs_below_the_floor");
  // TIME gives the later time.
  const WallMs latest = std::max(usual, transaction.LatestNow());
  if (!is_too_old && born <= latest + once::kBornAheadMax / 1ms) return true;
  if (is_too_old) Mark("once.refused_below_the_floor");
  reply.Error(fmt::format("{}{}", is_too_old ? once::kTooOld : once::kTooNew, usual));
  return false;
}

void StoreOutcome(OutcomeKey key, WallMs born, std::string_view outcome,
                  const std::optional<RequestPrint>& print, Transaction& transaction) {
  if (Planted("once.outcome_ignores_its_date")) born = 0;
  const WallMs expires_at = std::max(born, transaction.Now()) + kOutcomeLifeMs;
  if (print) transaction.Put(key.OfPrint(), ValueType::kString, print->bytes(), expires_at);
  for (uint64_t part = 0; part * kValueBytesMax <= outcome.size(); ++part) {
    transaction.Put(key.OfPart(part), ValueType::kString,
                    outcome.substr(part * kValueBytesMax, kValueBytesMax), expires_at);
  }
}

bool IsOutcome(std::string_view reply) {
  return !reply.starts_with('-') ||
         (HasCode(reply, "-CONFLICT") && !Planted("once.conflict_is_not_logged"));
}

// The library takes it for the outcome, even after a lost attempt. So that one must not run later.
bool IsAScriptsErrorForTheLibrary(OnceId name, Args request, std::string_view error) {
  return once::IsPrivate(name[1]) && FindCommand(request[0])->carries == Carries::kScript &&
         IsAScriptsOwn(error.substr(1));
}

// Runs `write`, which replies, unless the request has an outcome already. The outcome commits
// together with the write. It is in RESP2, which a repeat on any connection can read.
template <typename Write>
void RunOnce(Args request, const WriteOptions& options, Transaction& transaction, Reply& reply,
             Write write) {
  if (!options.once) return write(reply);
  const auto [client, sequence] = *options.once;
  OutcomeKey key({client, options.is_on_a_track ? once::kSequenceOfATrack : sequence});
  const size_t header_bytes = options.is_on_a_track ? sizeof sequence : 0;
  std::optional<RequestPrint> print;
  if (!once::IsPrivate(sequence)) print.emplace(request, transaction.meter());
  // A version that is yet to come is from some other cluster, and says nothing.
  Version since = options.since < transaction.WriteVersion() ? options.since : Version{};
  if (since != Version{} && Planted("once.since_spares_every_pull")) {
    since = transaction.WriteVersion();
  }
  Reply outcome = reply.ContinuedInResp2();
  std::optional<Record> first = transaction.GetSince(key.OfPart(0), since);
  if (first && options.is_on_a_track && SequenceIn(*first) != sequence) {
    if (SequenceIn(*first) > sequence && !Planted("once.runs_behind_its_track")) {
      Mark("once.refused_behind_its_track");
      return outcome.Error("UNCERTAIN its client has gone on, so this attempt was not run");
    }
    first.reset();
  }
  if (first) {
    if (!CouldAnswer(first->value.substr(header_bytes), request))
      return outcome.Error(kNameIsTaken);
    const std::string_view error = print ? CheckMaker(key, *first, *print, since, transaction) : "";
    return error.empty() ? RepeatOutcome(key, first, header_bytes, since, transaction, outcome)
                         : outcome.Error(error);
  }
  if (options.born && !MayRunAsNew(*options.born, since, transaction, outcome)) return;
  const size_t savepoint = transaction.Savepoint();
  write(outcome);
  // A script may write and then return an error.
  const bool wrote =
      transaction.Savepoint() > savepoint && !Planted("once.forgets_a_scripts_error");
  if (!wrote && !IsOutcome(outcome.Written()) &&
      !IsAScriptsErrorForTheLibrary(*options.once, request, outcome.Written())) {
    return;
  }
  std::string headed;
  if (options.is_on_a_track) {
    headed.append(reinterpret_cast<const char*>(&sequence), header_bytes).append(outcome.Written());
  }
  StoreOutcome(key, options.born.value_or(0), headed.empty() ? outcome.Written() : headed, print,
               transaction);
}

Version VersionOf(std::string_view key, Transaction& transaction) {
  const std::optional<Record> record = transaction.Get({key});
  return record ? record->version : Version{};
}

void ReplyVersion(Version version, Reply& reply) { reply.Integer(static_cast<int64_t>(version)); }

void ReplyConflict(Version current, Reply& reply) {
  reply.Error(fmt::format("CONFLICT {}", static_cast<uint64_t>(current)));
}

}  // namespace

void GetV(Args args, Transaction& transaction, Reply& reply) {
  const Found found = FindString(args[1], transaction, reply);
  if (found.refused) return;
  if (!found.record) return reply.Nil();
  reply.Array(2);
  reply.Bulk(found.record->value);
  ReplyVersion(found.record->version, reply);
}

void SetV(Args args, Transaction& transaction, Reply& reply) {
  WriteOptions options;
  const std::string_view error = ParseOptions(args.subspan(3), /*has_value=*/true, options);
  if (!error.empty()) return reply.Error(error);
  std::optional<WallMs> deadline = 0;
  if (options.time)
    deadline = PositiveDeadline(*options.time, "setv", transaction.LatestNow(), reply);
  if (!deadline) return;

  RunOnce(args, options, transaction, reply, [&](Reply& outcome) {
    if (options.expected) {
      const Version current = VersionOf(args[1], transaction);
      if (current != *options.expected) return ReplyConflict(current, outcome);
    }
    transaction.Put({args[1]}, ValueType::kString, args[2], *deadline);
    ReplyVersion(transaction.WriteVersion(), outcome);
  });
}

void DelV(Args args, Transaction& transaction, Reply& reply) {
  WriteOptions options;
  const std::string_view error = ParseOptions(args.subspan(2), /*has_value=*/false, options);
  if (!error.empty()) return reply.Error(error);

  RunOnce(args, options, transaction, reply, [&](Reply& outcome) {
    const Version current = VersionOf(args[1], transaction);
    if (options.expected && current != *options.expected) return ReplyConflict(current, outcome);
    if (current == Version{}) return outcome.Integer(0);
    transaction.Delete({args[1]});
    ReplyVersion(transaction.WriteVersion(), outcome);
  });
}

void Once(Args args, Transaction& transaction, Reply& reply) {
  WriteOptions options;
  const std::array<std::string_view, 5> words{"once", args[1], args[2], "since", args[3]};
  const std::string_view error = ParseOptions(words, /*has_value=*/false, options);
  if (!error.empty()) return reply.Error(error);

  const Args request = args.subspan(kOnceWords);
  RunOnce(request, options, transaction, reply,
          [&](Reply& outcome) { FindCommand(request[0])->on_slot(request, transaction, outcome); });
}

}  // namespace gimbal::handlers
