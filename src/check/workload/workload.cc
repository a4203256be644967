#include "check/workload/workload.h"

#include <fmt/format.h>

#include <array>

#include "check/workload/replies.h"

namespace gimbal::check {
namespace {

// A KeyId is its form, its kind, then its index. Recorders share hot keys; a cold key's index, like
// a ValueId, starts with its recorder's number.
enum class Kind : uint8_t { kRegister, kCounter, kGroup, kExpiring, kCold };
constexpr int kFormShift = 60;
constexpr int kKindShift = 56;
constexpr int kRecorderShift = 40;

struct Sort {
  Kind kind;
  Form form = Form::kString;
};

using HotSorts = std::array<Sort, 6>;
constexpr HotSorts kStrings = {{{Kind::kRegister},
                                {Kind::kCounter},
                                {Kind::kRegister},
                                {Kind::kGroup},
                                {Kind::kExpiring},
                                {Kind::kRegister}}};
constexpr HotSorts kCompounds = {{{Kind::kRegister, Form::kWatched},
                                  {Kind::kGroup, Form::kTransaction},
                                  {Kind::kGroup, Form::kHash},
                                  {Kind::kCounter, Form::kWatched},
                                  {Kind::kCounter, Form::kHash},
                                  {Kind::kRegister, Form::kWatched}}};
constexpr HotSorts kCollections = {{{Kind::kGroup, Form::kSortedSet},
                                    {Kind::kGroup, Form::kLargeHash},
                                    {Kind::kGroup, Form::kSortedSet},
                                    {Kind::kCounter, Form::kHash},
                                    {Kind::kGroup, Form::kSortedSet},
                                    {Kind::kGroup, Form::kLargeHash}}};
constexpr std::array kColdCollections = {Form::kSortedSet, Form::kLargeHash, Form::kSortedSet};
constexpr HotSorts kListsAndSets = {{{Kind::kGroup, Form::kList},
                                     {Kind::kGroup, Form::kSet},
                                     {Kind::kGroup, Form::kList},
                                     {Kind::kCounter},
                                     {Kind::kGroup, Form::kSet},
                                     {Kind::kGroup, Form::kList}}};
constexpr std::array kColdListsAndSets = {Form::kList, Form::kSet, Form::kList};
constexpr std::array kColdCompounds = {Form::kHash, Form::kTransaction, Form::kWatched};

// Well inside the 60 s for which a ONCE outcome is kept.
constexpr Duration kRepeatWithin = 30s;

// Requests stuck at a paused server must not keep their key from being tried at its successor.
constexpr Duration kStuckAfter = 500ms;
// A server holds a request for over a second before it refuses it, which is most of an outage.
constexpr Duration kSuspectAfter = 100ms;

KeyId KeyOf(Sort sort, uint64_t index) {
  return static_cast<uint64_t>(sort.form) << kFormShift |
         static_cast<uint64_t>(sort.kind) << kKindShift | index;
}
Kind KindOf(KeyId key) { return static_cast<Kind>(key >> kKindShift & 0xF); }
Form FormOf(KeyId key) { return static_cast<Form>(key >> kFormShift); }

bool IsGroup(KeyId key) {
  return KindOf(key) == Kind::kGroup || FormOf(key) == Form::kTransaction || IsLarge(FormOf(key)) ||
         (FormOf(key) == Form::kHash && KindOf(key) != Kind::kCounter);
}

}  // namespace

Workload::Workload(WorkloadOptions options)
    : options_(std::move(options)),
      random_(options_.seed * 65537 + options_.recorder),
      serial_(uint64_t{options_.recorder} << kRecorderShift) {}

std::string Workload::NameOf(KeyId key) const {
  return fmt::format("{}:{:x}:{}", options_.prefix, key, keys_.at(key).salt);
}

Workload::KeyUse& Workload::Use(KeyId key) {
  const auto [use, is_new] = keys_.try_emplace(key);
  while (is_new && !options_.slots.Contains(SlotOfKey(NameOf(key)))) ++use->second.salt;
  return use->second;
}

std::optional<Request> Workload::Next(Instant now) {
  // Every key is tried once before any is tried again, or lost keys would take all the time.
  if (reading_back_ && !written_.empty()) {
    Operation op = DrawRead(written_.back());
    op.read_back = true;
    written_.pop_back();
    return Issue(op, now);
  }
  while (!repeats_.empty() && repeats_.begin()->first <= now) {
    const Operation op = repeats_.begin()->second;
    repeats_.erase(repeats_.begin());
    if (op.once == 0 || now - first_sent_.at(op.once) < kRepeatWithin) return Issue(op, now);
    first_sent_.erase(op.once);
  }
  if (reading_back_) return std::nullopt;
  return Issue(Draw(now), now);
}

std::vector<Request> Workload::Probes(Instant now) {
  for (const auto& [sent, key, is_read] : unanswered_) {
    if (now - sent < kSuspectAfter) break;
    suspects_.try_emplace({SlotOfKey(NameOf(key)) / kSlotsPerRange, is_read}, key);
  }
  std::vector<Request> probes;
  for (const auto& [kind, key] : suspects_) {
    if (!Busy(key, now)) probes.push_back(Issue(kind.second ? DrawRead(key) : DrawWrite(key), now));
  }
  return probes;
}

void Workload::StartReadBack() {
  reading_back_ = true;
  unread_ = written_.size();
  repeats_.clear();
}

bool Workload::Busy(KeyId key, Instant now) {
  KeyUse& use = Use(key);
  if (use.in_flight < options_.in_flight_per_key_max) return false;
  if (now - use.counted_from < kStuckAfter) return true;
  use.in_flight = 0;
  use.counted_from = now;
  return false;
}

Operation Workload::Draw(Instant now) {
  const uint64_t generation = now.time_since_epoch() / options_.hot_period;
  const uint64_t index = Below(options_.hot_keys);
  const HotSorts& sorts = options_.collections ? (options_.scripts ? kListsAndSets : kCollections)
                          : options_.compound  ? kCompounds
                                               : kStrings;
  Sort sort = sorts[index % sorts.size()];
  if (sort.kind == Kind::kExpiring && !options_.expiry) sort.kind = Kind::kRegister;
  const KeyId hot = KeyOf(sort, generation * options_.hot_keys + index);
  if (!Chance(70) || Busy(hot, now)) return DrawCold(now);
  return Chance(50) ? DrawRead(hot) : DrawWrite(hot);
}

// Keys that have been left alone are the ones that a move has not brought yet, and whose loss no
// later write hides.
Operation Workload::DrawCold(Instant now) {
  if (written_.empty() || (cold_keys_ < options_.cold_keys_max && Chance(30))) {
    const auto& forms = !options_.collections ? kColdCompounds
                        : options_.scripts    ? kColdListsAndSets
                                              : kColdCollections;
    const Form form = options_.collections || options_.compound ? forms[cold_keys_ % forms.size()]
                                                                : Form::kString;
    const KeyId key =
        KeyOf({Kind::kCold, form}, uint64_t{options_.recorder} << kRecorderShift | cold_keys_++);
    if (Chance(5)) return DrawRead(key);
    return {.key = key,
            .value = ++serial_,
            .verb = IsGroup(key) ? Verb::kMSet : Verb::kSet,
            .form = form};
  }
  const KeyId key = written_[Below(written_.size())];
  return Busy(key, now) || Chance(70) ? DrawRead(key) : DrawWrite(key);
}

Operation Workload::DrawRead(KeyId key) {
  const Form form = FormOf(key);
  if (IsGroup(key)) return {.key = key, .verb = Verb::kMGet, .form = form};
  if (form == Form::kHash) return {.key = key, .verb = Verb::kGet, .form = form};
  return {.key = key, .verb = options_.plain || Chance(30) ? Verb::kGet : Verb::kGetV};
}

Operation Workload::DrawWrite(KeyId key) {
  Operation op{.key = key, .verb = Verb::kIncr};
  if (IsGroup(key) && (options_.compound || options_.collections) && Chance(20)) {
    op.verb = Verb::kDel;
  } else if (IsGroup(key)) {
    op.verb = Verb::kMSet;
    op.value = ++serial_;
  } else if (KindOf(key) != Kind::kCounter) {
    op = DrawStringWrite(key);
  }
  op.form = FormOf(key);
  // The writes that are not watched are the ones that a watch must notice.
  if (op.form == Form::kWatched && (op.once != 0 || Chance(30))) op.form = Form::kString;
  return op;
}

Operation Workload::DrawStringWrite(KeyId key) {
  Operation op{.key = key, .verb = Verb::kDel};
  if (Chance(80)) {
    op.verb = Verb::kSet;
    op.value = ++serial_;
    if (Chance(30)) op.condition = Chance(50) ? Condition::kIfAbsent : Condition::kIfPresent;
    if (KindOf(key) == Kind::kExpiring && Chance(80)) op.ttl_ms = 1 + Below(Chance(50) ? 20 : 1000);
  }
  if (!options_.plain && Chance(60)) DrawVersioned(op);
  return op;
}

void Workload::DrawVersioned(Operation& op) {
  op.verb = op.IsPut() ? Verb::kSetV : Verb::kDelV;
  if (op.condition == Condition::kIfPresent) op.condition = Condition::kNone;
  const KeyUse& use = Use(op.key);
  const uint64_t version = Chance(85) ? use.version_seen : use.version_seen_before;
  if (version != 0 && Chance(45)) {
    op.condition = Condition::kIfVersion;
    op.if_version = version;
  }
  if (Chance(50)) op.once = ++serial_;
}

Request Workload::Issue(Operation op, Instant now) {
  if (options_.scripts && !IsLarge(op.form) && HasAScript(op.verb) && Chance(80))
    op.form = Form::kScript;
  KeyUse& use = Use(op.key);
  if (use.in_flight == 0) use.counted_from = now;
  ++use.in_flight;
  if (!op.IsRead() && !std::exchange(use.written, true)) written_.push_back(op.key);
  if (op.once != 0) first_sent_.try_emplace(op.once, now);
  const std::string name = NameOf(op.key);
  op.invoked = now;
  unanswered_.emplace(now, op.key, op.IsRead());
  op.recorder = options_.recorder;
  op.slot = SlotOfKey(name);
  // Mostly small, with one in sixteen up to the limit. A repeat must spell the same value.
  const uint64_t scatter = op.value * 0x9E3779B97F4A7C15 >> 32;
  const uint32_t limit = scatter % 16 == 0 ? options_.value_bytes_max : 32;
  const Spelling spelling{
      .key_name = name,
      .once_client = std::hash<std::string>{}(options_.prefix) + options_.recorder,
      .value_bytes = static_cast<uint32_t>(scatter / 16 % (limit + 1))};
  return {op, CommandsFor(op, spelling), op.IsRead() && !options_.plain && Chance(40)};
}

Operation Workload::OnReply(const Request& request, EndpointId from, std::string_view reply,
                            Instant now) {
  return Finish(request, Interpret(request.op, reply, options_.plain), from, now);
}

Operation Workload::OnNoReply(const Request& request, EndpointId from, Instant now) {
  return Finish(request, request.op, from, now);
}

Operation Workload::OnNotSent(const Request& request, EndpointId to, Instant now) {
  Operation result = request.op;
  result.outcome = Outcome::kNotSent;
  return Finish(request, result, to, now);
}

Operation Workload::Finish(const Request& request, Operation result, EndpointId endpoint,
                           Instant now) {
  result.endpoint = endpoint;
  result.completed = now;
  unanswered_.extract({request.op.invoked, request.op.key, request.op.IsRead()});
  KeyUse& use = Use(result.key);
  if (result.invoked >= use.counted_from && use.in_flight > 0) --use.in_flight;
  if (result.version > use.version_seen) {
    use.version_seen_before = std::exchange(use.version_seen, result.version);
  }
  PlanRepeat(request.op, result);
  UpdateSuspects(result);
  return result;
}

void Workload::UpdateSuspects(const Operation& result) {
  const std::pair kind(result.slot / kSlotsPerRange, result.IsRead());
  if (result.outcome == Outcome::kOk) {
    const auto suspect = suspects_.find(kind);
    if (suspect != suspects_.end() && suspect->second == result.key) suspects_.erase(suspect);
  } else if (!result.Answered() && result.outcome != Outcome::kAborted) {
    suspects_.try_emplace(kind, result.key);
  }
}

void Workload::PlanRepeat(const Operation& sent, const Operation& result) {
  const auto repeat_within = [&](Duration delay) {
    repeats_.emplace(result.completed + Duration(Below(delay.count())), sent);
  };
  if (sent.read_back) {
    // A wrong reply is already a verdict.
    if (result.Answered() || result.outcome >= Outcome::kTorn) {
      --unread_;
    } else {
      repeat_within(50ms);
    }
  } else if (reading_back_) {
    return;
  } else if (result.outcome == Outcome::kMoved && Chance(80)) {
    repeat_within(1ms);
  } else if (sent.once != 0 && result.Answered() && Chance(25)) {
    repeat_within(Chance(50) ? 10ms : 3s);
  } else if (sent.once != 0 && !result.Answered() && Chance(result.Unknown() ? 95 : 75)) {
    repeat_within(400ms);
  } else {
    first_sent_.erase(sent.once);
  }
}

}  // namespace gimbal::check
