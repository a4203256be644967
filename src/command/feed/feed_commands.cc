// GIMBAL CHANGES and GIMBAL SLOTSTATE. Each asks every thread of the server, in slices.

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <utility>

#include "command/data/snapshot_reply.h"
#include "command/feed/change_log.h"
#include "command/feed/feed_format.h"
#include "command/node/gimbal_map.h"
#include "command/node/handlers.h"
#include "command/node/survey.h"
#include "command/scan_options.h"
#include "tablet/log/replica.h"

namespace gimbal::feed {
namespace {

// A slice takes some tens of microseconds. A slot or a write counts as so many bytes of it.
constexpr size_t kSliceBytes = 64 * 1024;
constexpr size_t kSliceBytesPerStep = 128;
constexpr Duration kSliceTimePerByte = 1ns;
constexpr size_t kPartsBytesMax = size_t{15} << 20;

// A reader has one request at each server, so the largest carries 25 MB/s over a round trip of
// 80 ms.
size_t ReplyBytesAt(const ServerInfo& server) {
  return std::clamp<size_t>(server.memory_budget / 256, kSliceBytes, size_t{2} << 20);
}

// Null if it may see every key.
std::shared_ptr<const User> ConfinedUserOf(const ClientState& client) {
  return client.user && client.user->IsConfined() ? std::make_shared<User>(*client.user) : nullptr;
}

// Each live server's host, port and own slots. Any of them may have writes that an owner lacks.
void ListServers(const ClusterMap& map, Reply& reply) {
  std::map<ServerId, Positions> owned;
  for (const auto& [id, server] : map.servers()) {
    if (map.IsLive(id)) owned[id];
  }
  for (const Tablet& tablet : map.tablets()) {
    const auto owner = owned.find(tablet.Owner().server);
    if (owner != owned.end()) owner->second.push_back({tablet.slots});
  }
  reply.Array(owned.size());
  for (const auto& [id, slots] : owned) {
    const ClientAddress address = map.FindServer(id)->AddressForClients();
    reply.Array(3);
    reply.Bulk(address.host);
    reply.Integer(address.port);
    reply.Bulk(ToText(slots));
  }
}

class ChangesQuestion {
 public:
  struct Request {
    Positions positions;
    // What the reader has heard in items of the kind kCommitted.
    absl::flat_hash_map<Slot, Version> committed;
    std::shared_ptr<const User> user;
    size_t bytes_per_thread = 0;
    // The reply's first elements.
    std::string preamble;
  };

  explicit ChangesQuestion(Request request)
      : request_(std::make_shared<const Request>(std::move(request))) {}

  bool Ask(Commands& thread, WorkMeter& /*meter*/) {
    ChangeLog& log = *thread.node().change_log();
    log.OnRequest();
    const Positions& positions = request_->positions;
    for (slice_ = 0; range_ < positions.size() && !IsFull() && slice_ < kSliceBytes;) {
      const auto& [slots, asked] = positions[range_];
      const auto slot = static_cast<Slot>(slots.first + slots_done_);
      ReadSlot(log, slot, asked, std::exchange(stopped_at_, std::nullopt).value_or(asked));
      if (stopped_at_ || ++slots_done_ < slots.Size()) continue;
      slots_done_ = 0;
      ++range_;
    }
    if (slice_ >= kSliceBytes) return false;
    has_more_ = IsFull();
    for (const auto& [kind, noted] : notes_) {
      for (const auto& [slots, version] : noted) AppendItem({kind, slots, version}, items_);
    }
    parts_.push_back(std::exchange(items_, {}));
    return true;
  }

  void Add(ChangesQuestion other) {
    const bool fits = parts_.empty() || MemoryBytes() + other.MemoryBytes() <= kPartsBytesMax;
    has_more_ |= other.has_more_ || !fits;
    if (fits) parts_.push_back(std::move(other.parts_.front()));
  }

  void Answer(Reply& reply) const {
    reply.Raw(request_->preamble);
    reply.Integer(has_more_ ? 1 : 0);
    reply.Array(parts_.size());
    for (const std::string& part : parts_) reply.Bulk(part);
  }

  size_t MemoryBytes() const {
    size_t bytes = items_.size() +
                   (request_->positions.size() + request_->committed.capacity()) * sizeof(Position);
    for (const std::string& part : parts_) bytes += part.size();
    return bytes;
  }

 private:
  using Kind = Item::Kind;

  bool IsFull() const { return passed_bytes_ >= request_->bytes_per_thread; }

  void ReadSlot(ChangeLog& log, Slot slot, Version asked, Version position) {
    slice_ += kSliceBytesPerStep;
    const Replica* member = log.slots()[slot].replica;
    if (member != nullptr && !member->HasStarted()) member = nullptr;
    if (position == kNow) {
      if (IsCurrent(log, member)) AddPosition(slot, member->commit(), notes_[Kind::kBegins]);
      return;
    }
    // No reader of this cluster can have got that far.
    if (IsCurrent(log, member) && asked > member->last()) {
      return AddPosition(slot, asked, notes_[Kind::kLacks]);
    }
    bool goes_on = true;
    const auto add = [&](Version version, const Excerpt& excerpt) {
      AddWrite(slot, version, excerpt);
      return goes_on = slice_ < kSliceBytes && !IsFull();
    };
    position = log.Read(slot, position, add);
    if (const auto told = request_->committed.find(slot);
        goes_on && told != request_->committed.end()) {
      position = log.ReadUndecided(slot, position, told->second, add);
    }
    if (!goes_on && !IsFull()) {
      stopped_at_ = position;
      return;
    }
    const bool is_behind = member != nullptr && position < member->commit();
    if (!is_behind && IsCurrent(log, member)) {
      return AddPosition(slot, position, notes_[Kind::kCurrent]);
    }
    if (position > asked) AddPosition(slot, position, notes_[Kind::kReached]);
    if (is_behind && goes_on) AddPosition(slot, position, notes_[Kind::kLacks]);
    if (const std::optional<Version> committed = log.CommittedBeyondAHole(slot, position)) {
      AddPosition(slot, *committed, notes_[Kind::kCommitted]);
    }
  }

  // Whether it has applied every write that was acknowledged before the request.
  bool IsCurrent(ChangeLog& log, const Replica* member) {
    if (member == nullptr || !member->IsOwner()) return false;
    if (member->ref() != current_ && member->promises().Hold(log.context().clock.Now())) {
      current_ = member->ref();
    }
    return member->ref() == current_;
  }

  void AddWrite(Slot slot, Version version, const Excerpt& excerpt) {
    const size_t bytes = excerpt.records.size() + excerpt.replaced.size();
    slice_ += bytes + kSliceBytesPerStep;
    passed_bytes_ += bytes + sizeof(Position);
    const auto add = [&](std::string_view records, std::string_view replaced) {
      if (records.empty()) return;
      AppendItem({Kind::kWrite, {slot, slot}, version, records, replaced}, items_);
    };
    const User* user = request_->user.get();
    if (user == nullptr) return add(excerpt.records, excerpt.replaced);
    WorkMeter matching;
    add(NarrowTo(*user, excerpt.records, matching), NarrowTo(*user, excerpt.replaced, matching));
    slice_ += matching.used() / kSliceTimePerByte;
  }

  std::shared_ptr<const Request> request_;

  // One thread's way through the request.
  size_t range_ = 0;
  size_t slots_done_ = 0;
  std::optional<Version> stopped_at_;
  size_t slice_ = 0;
  size_t passed_bytes_ = 0;
  TabletRef current_;
  std::string items_;
  // They follow the writes, in the order of their kinds.
  std::map<Kind, Positions> notes_;

  std::vector<std::string> parts_;
  bool has_more_ = false;
};

class SlotStateQuestion {
 public:
  SlotStateQuestion(Slot slot, SnapshotCursor cursor, std::shared_ptr<const User> user)
      : slot_(slot), cursor_(cursor), user_(std::move(user)) {}

  bool Ask(Commands& thread, WorkMeter& /*meter*/) {
    // The first call is part of a command that may be stopped and run again.
    if (!std::exchange(is_under_way_, true)) return false;
    ChangeLog& log = *thread.node().change_log();
    log.OnRequest();
    const SlotState& state = log.slots()[slot_];
    outcome_ = Outcome::kGone;
    // Only a complete owner's store is exactly that of its commit point.
    const Replica* owner = state.replica;
    if (owner == nullptr || !owner->IsOwner() || !owner->HasStarted()) return true;
    if (!state.copy->IsComplete() && !Planted("feed.takes_a_filling_slot_whole")) return true;

    SlotStore& store = *state.copy->records;
    SlotSnapshots& snapshots = log.context().store.snapshots();
    const Instant now = log.context().clock.Now();
    const SnapshotStep step = cursor_.step == 0
                                  ? snapshots.Open(store, cursor_.reader, owner->commit(), now)
                                  : snapshots.Continue(store, cursor_, now);
    const auto find = [&](const Key& key) { return store.Find(key); };
    WorkMeter matching;
    AppendSnapshotStep(step.records, step.version, user_.get(), find, matching, records_);
    outcome_ = step.outcome;
    cursor_.version = step.version;
    ++cursor_.step;
    passed_bytes_ += step.records.size() + kSliceBytesPerStep;
    // The step after the last frees the snapshot.
    if (outcome_ == Outcome::kLast) snapshots.Continue(store, cursor_, now);
    return outcome_ != Outcome::kMore || passed_bytes_ >= ReplyBytesAt(thread.node().Server());
  }

  void Add(SlotStateQuestion other) {
    if (other.outcome_ != Outcome::kGone) *this = std::move(other);
  }

  void Answer(Reply& reply) const {
    reply.Array(4);
    reply.Bulk(kSnapshotOutcomes[static_cast<size_t>(outcome_)]);
    reply.Integer(static_cast<int64_t>(cursor_.step));
    reply.Integer(static_cast<int64_t>(cursor_.version));
    reply.Bulk(records_);
  }

  size_t MemoryBytes() const { return records_.size(); }

 private:
  using Outcome = SnapshotStep::Outcome;

  Slot slot_;
  SnapshotCursor cursor_;
  std::shared_ptr<const User> user_;
  bool is_under_way_ = false;
  Outcome outcome_ = Outcome::kGone;
  size_t passed_bytes_ = 0;
  std::string records_;
};

// The request's third word is the tag of the reader's cluster, or 0. Versions mean nothing in
// another.
bool CanServeFeed(NodeCall& call) {
  const std::optional<int64_t> tag = ParseInteger<int64_t>(call.args[2]);
  if (!tag) {
    call.reply.Error(kInvalidCursor);
  } else if (call.node.change_log() == nullptr) {
    call.reply.Error("ERR a gateway has no change feed: read it from the servers' own ports");
  } else if (call.node.Map().tablets().empty()) {
    ReplyTryAgain(call.reply, "this server has no map yet");
  } else if (*tag != 0 && *tag != call.gimbal_map.ClusterTag()) {
    call.reply.Error("WRONGCLUSTER the cursor is of another cluster");
  }
  return call.reply.Written().empty();
}

}  // namespace
}  // namespace gimbal::feed

namespace gimbal::handlers {

void GimbalChanges(NodeCall& call) {
  using namespace feed;
  if (!CanServeFeed(call)) return;
  const auto known_map = ParseInteger<MapVersion>(call.args[3]);
  std::optional<Positions> positions = ParsePositions(call.args[4]);
  const std::optional<Positions> committed = ParsePositions(call.args[5]);
  if (!known_map || !positions || !committed ||
      std::ranges::count(*positions, kWhole, &Position::version) > 0) {
    return call.reply.Error(kInvalidCursor);
  }
  const ClusterMap& map = call.node.Map();
  const ServerInfo& server = call.node.Server();
  ChangesQuestion::Request request{
      *std::move(positions), {}, ConfinedUserOf(call.client), ReplyBytesAt(server) / server.shards};
  for (const auto& [slots, version] : *committed) {
    for (const Slot slot : slots.Each()) request.committed[slot] = version;
  }
  Reply preamble(request.preamble, call.client.protocol, &call.meter);
  preamble.Array(5);
  preamble.Integer(call.gimbal_map.ClusterTag());
  preamble.Integer(static_cast<int64_t>(map.version()));
  map.version() > *known_map ? ListServers(map, preamble) : preamble.Array(0);
  Survey<ChangesQuestion>::Run(call, ChangesQuestion(std::move(request)));
}

void GimbalSlotState(NodeCall& call) {
  using namespace feed;
  if (!CanServeFeed(call)) return;
  const Slot slot = ParseInteger<Slot>(call.args[3]).value_or(kSlotCount);
  const auto reader = ParseInteger<uint64_t>(call.args[4]);
  const auto step = ParseInteger<uint64_t>(call.args[5]);
  const auto version = ParseInteger<uint64_t>(call.args[6]);
  if (slot >= kSlotCount || !reader || !step || !version) return call.reply.Error(kInvalidCursor);
  Survey<SlotStateQuestion>::Run(
      call, {slot, {*reader, *step, Version{*version}}, ConfinedUserOf(call.client)});
}

}  // namespace gimbal::handlers
