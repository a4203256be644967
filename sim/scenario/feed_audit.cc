#include "sim/scenario/feed_audit.h"

#include <algorithm>

#include "check/workload/values.h"
#include "command/collection/element.h"
#include "sim/clients/library.h"

namespace gimbal::sim {
namespace {

// The workload's name of a key, or the hash tag of its group.
std::string_view GroupOfKey(std::string_view key) {
  return key.starts_with('{') ? key.substr(1, key.find('}') - 1) : key;
}

// The write that made a value of the workload's. Nothing if its parts disagree.
std::optional<check::ValueId> WriteThatMade(const PlainValue& value) {
  using enum client::Change::Type;
  const auto decode = [](std::string_view text) {
    return check::DecodeValue({RespValue::Type::kString, text});
  };
  if (value.type == kString) return decode(value.string);
  std::set<std::optional<check::ValueId>> writes;
  std::set<int64_t> scores;
  for (const auto& [name, element] : value.elements) {
    if (value.type == kSortedSet) {
      scores.insert(static_cast<int64_t>(collection::ScoreOf(element.second)));
    } else {
      writes.insert(decode(value.type == kSet && name.size() > 2 ? name.substr(2) : element.first));
    }
  }
  if (!scores.empty()) return check::ValueOfScores(*scores.begin(), *scores.rbegin());
  return writes.size() == 1 ? *writes.begin() : std::nullopt;
}

constexpr check::ValueId kNoWritesValue = ~check::ValueId{0};

}  // namespace

FeedAudit::FeedAudit(Scenario& scenario, SlotRange slots)
    : scenario_(scenario),
      slots_(slots),
      process_(scenario.world, scenario.world.network.AddHost(), DialerOf(scenario.cluster)) {
  for (const Process& server : scenario.cluster.servers()) first_servers_.push_back(&server);
  process_.RunTurns([this] { process_.Poll(0ns); });
  Start();
  scenario_.Await("the feed to begin", [&] { return reader_->Lag().has_value(); });
  // Until every server has been asked.
  scenario_.RunFor(200ms);
  Save();
}

void FeedAudit::Start() {
  copy_ = saved_.second;
  reader_.emplace(
      client::ChangeOptions{.seeds = SeedsOf(scenario_.cluster),
                            .cursor = saved_.first,
                            .first_slot = slots_.first,
                            .last_slot = slots_.last,
                            .begins_with_snapshots = true},
      [this](const client::ChangeBatch& batch) {
        try {
          OnBatch(batch);
        } catch (const Failure& failure) {
          if (failure_.empty()) failure_ = fmt::format("slot {}: {}", batch.slot, failure.what());
        }
      },
      static_cast<client::Environment&>(process_));
  process_.Wake();
}

void FeedAudit::Snapshot(Slot slot) {
  taken_again_.insert(slot);
  reader_->Snapshot(slot);
  process_.Wake();
}

void FeedAudit::KeepRestarting() {
  restarts_ = true;
  Random& random = scenario_.world.random;
  scenario_.world.scheduler.After(random.Scale(5ms, 1s), [this, &random] {
    if (!restarts_) return;
    if (!reader_) {
      Start();
    } else {
      if (random.Chance(0.1)) Snapshot(random.Between(slots_.first, slots_.last));
      if (random.Chance(0.8)) Save();
      if (random.Chance(0.3)) Kill();
    }
    KeepRestarting();
  });
}

void FeedAudit::OnBatch(const client::ChangeBatch& batch) {
  using enum client::ChangeBatch::Kind;
  Expect(slots_.Contains(batch.slot), "it was not asked for");
  if (batch.kind == kGap) {
    gaps_.insert(batch.slot);
    return Snapshot(batch.slot);
  }
  SlotCopy& slot = copy_[batch.slot];
  Expect(batch.kind == kWrite ? batch.version > slot.version : batch.version >= slot.version,
         "version {} came after {}", batch.version, slot.version);
  slot.version = batch.version;
  ApplyBatch(batch, slot.keys);
  if (batch.kind == kWrite) NoteWrite(batch);
}

// Every key of a group must show the one write, and a reader that reads it again must agree.
void FeedAudit::NoteWrite(const client::ChangeBatch& batch) {
  const PlainSlot& keys = copy_[batch.slot].keys;
  for (const client::Change& change : batch.changes) {
    const std::string group(GroupOfKey(change.key));
    std::set<check::ValueId> values;
    if (change.type == client::Change::Type::kNone) values.insert(check::kAbsent);
    for (const auto& [key, value] : keys) {
      if (GroupOfKey(key) == group) values.insert(WriteThatMade(value).value_or(kNoWritesValue));
    }
    const check::ValueId value = values.size() == 1 ? *values.begin() : kNoWritesValue;
    Expect(change.version == batch.version &&
               shown_[group].emplace(batch.version, value).first->second == value,
           "version {} stands for two writes", batch.version);
  }
}

void FeedAudit::ExpectCaughtUp() {
  restarts_ = false;
  if (!reader_) Start();
  // Keys go on expiring for a while.
  for (const Instant deadline = scenario_.world.now() + 30s;; scenario_.RunFor(200ms)) {
    scenario_.AwaitSettled();
    const Instant began = process_.now();
    scenario_.Await(
        "the feed to catch up",
        [&] { return !failure_.empty() || reader_->Lag().value_or(1h) < process_.now() - began; },
        60s);
    Expect(failure_.empty(), "the feed is wrong in {}", failure_);
    const auto slots = slots_.Each();
    const auto differing = std::ranges::find_if(
        slots, [&](Slot slot) { return copy_[slot].keys != PlainSlotAt(scenario_.cluster, slot); });
    if (differing == slots.end()) return;
    Expect(scenario_.world.now() < deadline, "the feed's copy of slot {} differs", *differing);
  }
}

void FeedAudit::Conclude(size_t keepers) {
  ExpectCaughtUp();
  ExpectHistory();
  const size_t ended = std::ranges::count(first_servers_, false, &Process::alive);
  Expect(gaps_.empty() || ended >= keepers, "slots {} have gaps, though only {} servers ended",
         fmt::join(gaps_, " "), ended);
}

void FeedAudit::ExpectHistory() const {
  struct Sent {
    std::set<check::ValueId> values;
    // Each by its ONCE name, or else by a number of its own.
    std::set<uint64_t> sure_deletions;
    size_t deletions = 0;
    size_t increments = 0;
  };
  std::map<std::string, Sent> sent;
  const Shown nothing;
  for (const check::Operation& op : scenario_.traffic.history()) {
    if (!op.Changes() || op.Refused()) continue;
    const std::string group = scenario_.traffic.NameOf(op.key);
    Sent& own = sent[group];
    if (op.IsPut()) own.values.insert(op.value);
    own.deletions += op.IsDelete() || op.ttl_ms != 0 ? 1 : 0;
    own.increments += op.verb == check::Verb::kIncr ? 1 : 0;
    if (!op.Answered() || taken_again_.contains(op.slot)) continue;
    const Shown& shown = shown_.contains(group) ? shown_.at(group) : nothing;
    const check::ValueId value = op.IsDelete() ? check::kAbsent : op.value;
    if (op.IsDelete()) own.sure_deletions.insert(op.once != 0 ? op.once : ~own.deletions);
    const size_t times = std::ranges::count(std::views::values(shown), value);
    const bool has_version =
        op.version == 0 || (shown.contains(op.version) && shown.at(op.version) == value);
    Expect(has_version && times >= (op.IsDelete() ? own.sure_deletions.size() : 1),
           "the feed lacks {}", check::Describe(op, Instant{}));
  }
  for (const auto& [group, shown] : shown_) {
    // The script's own keys, from KeyIn().
    if (std::isdigit(group.front()) != 0) continue;
    Sent& own = sent[group];
    for (const auto& [version, value] : shown) {
      size_t& unnamed = value == check::kAbsent ? own.deletions : own.increments;
      Expect(value != kNoWritesValue && (own.values.erase(value) == 1 || unnamed-- > 0),
             "the feed has version {} of {}, which is torn or no client's", version, group);
    }
  }
}

}  // namespace gimbal::sim
