#include "client/feed/follower.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/marks.h"
#include "client/cluster_replies.h"

namespace gimbal::client {
namespace {

// Between the requests to a server that had no more to give. It is most of an idle reader's lag.
constexpr Duration kAskingInterval = 50ms;
constexpr Duration kPauseAfterTrouble = 200ms;
// By then a backup knows of every commit that its owner knew of.
constexpr Duration kSearchMin = 1s;
// A server that the map calls live, and that does not answer, is waited for this long.
constexpr Duration kSearchMax = 30s;
// After this the seeds are asked, for any map: one that was made anew may have a lower version.
constexpr Duration kMapDoubtedAfter = 2s;

// A snapshot is kept until it is whole, so this bounds the reader's memory.
constexpr size_t kSnapshotsBytes = size_t{256} << 20;
// A server takes the requests of a connection in turn, and has only a few snapshots open.
constexpr size_t kSnapshotsBytesPerServer = size_t{1} << 20;
constexpr size_t kSnapshotsPerServerMax = 128;

constexpr std::string_view kCursorMark = "gimbal-cursor-1 ";

}  // namespace

Follower::Follower(Environment& environment, ChangeOptions options, ChangeReader::Callback on_batch)
    : environment_(environment),
      options_(std::move(options)),
      on_batch_(std::move(on_batch)),
      name_(environment.Entropy()),
      bytes_per_snapshot_(kSnapshotsBytes / 4),
      alarm_(environment, [this] { OnAlarm(); }) {
  if (options_.seeds.empty()) throw std::invalid_argument("no seed");
  for (const std::string& seed : options_.seeds) {
    const std::optional<HostAndPort> address = ReadAddress(seed);
    if (!address) throw std::invalid_argument("'" + seed + "' is not host:port");
    ServerAt(address->host, address->port).is_seed = true;
  }
  const SlotRange slots{options_.first_slot, options_.last_slot};
  if (!options_.cursor.empty()) {
    Resume(options_.cursor);
  } else if (slots.Valid()) {
    const Stage first = options_.begins_with_snapshots ? Stage::kWantsSnapshot : Stage::kBeginning;
    for (const Slot slot : slots.Each()) SetStage(slot, first);
  } else {
    throw std::invalid_argument("the range of slots is invalid");
  }
  WakeSoon();
}

// The full stop shows that it was not cut short.
std::string CursorText(int64_t cluster, const feed::Positions& positions) {
  return std::string(kCursorMark) + std::to_string(cluster) + ' ' + feed::ToText(positions) + '.';
}

std::string Follower::Cursor() const {
  feed::Positions positions;
  for (const Slot slot : kAllSlots.Each()) {
    const Stage stage = slots_[slot].stage;
    Version position = slots_[slot].position;
    if (stage == Stage::kBeginning) position = feed::kNow;
    if (stage >= Stage::kWantsSnapshot) position = feed::kWhole;
    if (stage != Stage::kIgnored) feed::AddPosition(slot, position, positions);
  }
  return CursorText(cluster_, positions);
}

void Follower::Resume(std::string_view cursor) {
  std::optional<feed::Positions> positions;
  if (feed::TakeWord(cursor, kCursorMark) && feed::TakeNumber(cursor, cluster_) &&
      feed::TakeWord(cursor, " ") && cursor.ends_with('.')) {
    positions = feed::ParsePositions(cursor.substr(0, cursor.size() - 1));
  }
  if (!positions || positions->empty()) throw std::invalid_argument("the cursor is malformed");
  for (const auto& [slots, version] : *positions) {
    for (const Slot slot : slots.Each()) {
      if (version >= feed::kWhole) {
        SetStage(slot, version == feed::kNow ? Stage::kBeginning : Stage::kWantsSnapshot);
      } else {
        slots_[slot] = {Stage::kFollowing, version};
      }
    }
  }
}

void Follower::Snapshot(Slot slot) {
  const Stage stage = slots_.at(slot).stage;
  if (stage != Stage::kIgnored && stage != Stage::kInSnapshot)
    SetStage(slot, Stage::kWantsSnapshot);
  WakeSoon();
}

void Follower::Skip(Slot slot) {
  if (slots_.at(slot).stage != Stage::kIgnored) SetStage(slot, Stage::kBeginning);
}

std::optional<Duration> Follower::Lag() const {
  Instant oldest = Instant::max();
  for (const Followed& slot : slots_) {
    if (slot.stage != Stage::kIgnored) oldest = std::min(oldest, slot.current_at);
  }
  return oldest == Instant::min() ? std::nullopt : std::optional(environment_.now() - oldest);
}

Follower::Server& Follower::ServerAt(std::string_view host, uint16_t port) {
  for (Server& server : servers_) {
    if (server.port == port && server.host == host) return server;
  }
  return servers_.emplace_back(environment_, host, port, options_.login);
}

void Follower::SetStage(Slot slot, Stage stage) {
  const Stage old = std::exchange(slots_[slot].stage, stage);
  if (old == Stage::kSought) sought_.erase(slot);
  if (old == Stage::kWantsSnapshot) wanting_snapshots_.erase(slot);
  if (stage == Stage::kSought) sought_.insert(slot);
  if (stage == Stage::kWantsSnapshot) wanting_snapshots_.insert(slot);
}

void Follower::OnAlarm() {
  if (!error_.empty()) return;
  servers_.remove_if([](const Server& server) {
    return !server.is_seed && !server.is_in_map &&
           server.changes.unanswered() + server.snapshots.unanswered() == 0;
  });
  EndSearches();
  const Instant now = environment_.now();
  Instant next = now + kPauseAfterTrouble;
  // So that the same servers do not always get the room for snapshots.
  servers_.splice(servers_.end(), servers_, servers_.begin());
  for (Server& server : servers_) {
    if (!server.is_in_map && map_confirmed_at_ > now - kMapDoubtedAfter) continue;
    if (now >= server.snapshots_at && !wanting_snapshots_.empty()) BeginSnapshots(server);
    if (server.changes.unanswered() > 0) continue;
    if (now >= server.ask_at) {
      AskForChanges(server, now);
    } else {
      next = std::min(next, server.ask_at);
    }
  }
  alarm_.SetNoLaterThan(next);
}

// A server that owns none of the slots is asked too, which makes it keep its writes.
void Follower::AskForChanges(Server& server, Instant now) {
  feed::Positions positions;
  feed::Positions committed;
  for (const Slot slot : sought_) {
    const Followed& followed = slots_[slot];
    feed::AddPosition(slot, followed.position, positions);
    if (followed.committed > followed.position)
      feed::AddPosition(slot, followed.committed, committed);
  }
  for (const SlotRange range : server.owned) {
    for (const Slot slot : range.Each()) {
      const Followed& followed = slots_[slot];
      if (followed.stage == Stage::kFollowing)
        feed::AddPosition(slot, followed.position, positions);
      if (followed.stage == Stage::kBeginning) feed::AddPosition(slot, feed::kNow, positions);
    }
  }
  // An answer that is cut short leaves the last slots out, so those that have waited go first.
  if (server.has_more) {
    std::ranges::stable_sort(positions, {}, [&](const feed::Position& position) {
      return slots_[position.slots.first].served_in;
    });
  }
  const int64_t known = map_confirmed_at_ > now - kMapDoubtedAfter ? map_version_ : 0;
  server.changes.Call(
      {"GIMBAL", "CHANGES", std::to_string(cluster_), std::to_string(known),
       feed::ToText(positions), feed::ToText(committed)},
      [this, &server, now](const RespValue& reply) { OnChanges(server, now, reply); });
}

void Follower::OnChanges(Server& server, Instant asked_at, const RespValue& reply) {
  WakeSoon();
  ++answers_;
  const std::vector<RespValue>& words = reply.elements;
  const Instant now = environment_.now();
  bool is_sound = error_.empty() && words.size() == 5 && words[0].integer != 0 &&
                  (cluster_ == 0 || words[0].integer == cluster_);
  if (is_sound) {
    cluster_ = words[0].integer;
    const bool is_wanted =
        words[1].integer > map_version_ || map_confirmed_at_ <= now - kMapDoubtedAfter;
    if (is_wanted && LoadServers(words[2])) map_version_ = words[1].integer;
    if (words[1].integer >= map_version_) map_confirmed_at_ = now;
    is_sound = std::ranges::all_of(
        words[4].elements, [&](const RespValue& part) { return OnItems(part.text, asked_at); });
  }
  if (!is_sound) {
    NoteTrouble(reply);
    server.failed_at = asked_at;
    server.ask_at = now + kPauseAfterTrouble;
    return;
  }
  server.has_more = words[3].integer != 0;
  if (!server.has_more) server.answered_at = asked_at;
  server.ask_at = server.has_more ? now : asked_at + kAskingInterval;
}

void Follower::NoteTrouble(const RespValue& reply) {
  last_trouble_ = reply.type == RespValue::Type::kError ? reply.text : "an unexpected reply";
  // One server may be behind with its users, or another cluster's may have got its address.
  if (map_confirmed_at_ > environment_.now() - kMapDoubtedAfter) return;
  for (const std::string_view code : {"NOAUTH", "WRONGPASS", "NOPERM", "WRONGCLUSTER"}) {
    if (last_trouble_.starts_with(code)) error_ = last_trouble_;
  }
}

bool Follower::LoadServers(const RespValue& list) {
  std::vector<std::pair<HostAndPort, feed::Positions>> listed;
  for (const RespValue& one : list.elements) {
    const std::optional<HostAndPort> address = ReadAddress(one);
    if (!address || one.elements.size() != 3) return false;
    std::optional<feed::Positions> owned = feed::ParsePositions(one.elements[2].text);
    if (!owned) return false;
    listed.emplace_back(*address, *std::move(owned));
  }
  if (listed.empty()) return false;
  for (Server& server : servers_) {
    server.is_in_map = false;
    server.owned.clear();
  }
  for (const auto& [address, owned] : listed) {
    Server& server = ServerAt(address.host, address.port);
    server.is_in_map = true;
    for (const feed::Position& tablet : owned) server.owned.push_back(tablet.slots);
  }
  return true;
}

bool Follower::OnItems(std::string_view items, Instant asked_at) {
  while (!items.empty()) {
    const std::optional<feed::Item> item = feed::TakeItem(items);
    if (!item) return false;
    for (const Slot slot : item->slots.Each()) OnItem(*item, slot, asked_at);
  }
  return true;
}

void Follower::OnItem(const feed::Item& item, Slot slot, Instant asked_at) {
  using enum feed::Item::Kind;
  Followed& followed = slots_[slot];
  followed.served_in = answers_;
  if (item.kind == kBegins && followed.stage == Stage::kBeginning) {
    Advance(slot, std::max(followed.position, item.version));
    followed.current_at = asked_at;
  }
  if (followed.stage != Stage::kFollowing && followed.stage != Stage::kSought) return;
  const bool is_new = item.version > followed.position;
  switch (item.kind) {
    case kWrite:
      if (!is_new && !Planted("feed.repeats_what_two_servers_have")) return;
      // A collection that the user may not see was renamed to a key that it may.
      if (!decoder_.Decode(item.records, item.replaced)) return ReportGap(slot);
      if (followed.stage == Stage::kSought) Mark("feed.found_a_write_elsewhere");
      Advance(slot, item.version);
      return on_batch_({ChangeBatch::Kind::kWrite, slot, static_cast<uint64_t>(item.version),
                        decoder_.changes()});
    case kCurrent:
      followed.current_at = std::max(followed.current_at, asked_at);
      return Advance(slot, std::max(followed.position, item.version));
    case kReached:
      if (is_new) Advance(slot, item.version);
      return;
    case kLacks:
      if (item.version != followed.position || followed.stage == Stage::kSought) return;
      followed.sought_since = environment_.now();
      return SetStage(slot, Stage::kSought);
    case kCommitted:
      // The earliest, since an old member has none of a later epoch's entries.
      if (!is_new || (followed.committed > followed.position && followed.committed <= item.version))
        return;
      followed.committed = item.version;
      followed.sought_since = environment_.now();
      return;
    case kBegins:
      return;
  }
}

void Follower::Advance(Slot slot, Version position) {
  slots_[slot].position = position;
  SetStage(slot, Stage::kFollowing);
}

void Follower::EndSearches() {
  // With no server in reach, nothing is known.
  if (sought_.empty() || map_confirmed_at_ <= environment_.now() - kMapDoubtedAfter) return;
  std::vector<Slot> in_vain;
  for (const Slot slot : sought_) {
    const Instant since = slots_[slot].sought_since;
    const bool was_everywhere = std::ranges::all_of(servers_, [&](const Server& server) {
      return !server.is_in_map || server.answered_at > since + kSearchMin ||
             server.failed_at > since + kSearchMax;
    });
    if (was_everywhere) in_vain.push_back(slot);
  }
  for (const Slot slot : in_vain) {
    if (slots_[slot].stage == Stage::kSought) ReportGap(slot);
  }
}

void Follower::ReportGap(Slot slot) {
  Mark("feed.reported_a_gap");
  SetStage(slot, Stage::kGap);
  on_batch_({ChangeBatch::Kind::kGap, slot, static_cast<uint64_t>(slots_[slot].position)});
}

void Follower::BeginSnapshots(Server& server) {
  size_t in_all = 0;
  for (const Server& each : servers_) in_all += each.snapshots.unanswered();
  const size_t own_max =
      std::clamp<size_t>(kSnapshotsBytesPerServer / bytes_per_snapshot_, 2, kSnapshotsPerServerMax);
  // It goes round, so that a slot which is still filling holds up no other.
  const Slot from = server.next_snapshot;
  for (const bool has_wrapped : {false, true}) {
    for (const SlotRange range : server.owned) {
      auto next =
          wanting_snapshots_.lower_bound(has_wrapped ? range.first : std::max(range.first, from));
      while (next != wanting_snapshots_.end() && *next <= range.last) {
        if (server.snapshots.unanswered() >= own_max) return;
        if (in_all++ * bytes_per_snapshot_ >= kSnapshotsBytes) return;
        const Slot slot = *next++;
        server.next_snapshot = slot + 1;
        SetStage(slot, Stage::kInSnapshot);
        AskForStep(server, std::make_shared<Taking>(Taking{slot}));
      }
    }
  }
}

void Follower::AskForStep(Server& server, const std::shared_ptr<Taking>& taking) {
  server.snapshots.Call(
      {"GIMBAL", "SLOTSTATE", std::to_string(cluster_), std::to_string(taking->slot),
       std::to_string(name_), std::to_string(taking->step), std::to_string(taking->version)},
      [this, &server, taking](const RespValue& reply) { OnStep(server, taking, reply); });
}

void Follower::OnStep(Server& server, const std::shared_ptr<Taking>& taking,
                      const RespValue& reply) {
  WakeSoon();
  const Slot slot = taking->slot;
  if (slots_[slot].stage != Stage::kInSnapshot || !error_.empty()) return;
  const std::vector<RespValue>& words = reply.elements;
  if (words.size() != 4) NoteTrouble(reply);
  const std::string_view outcome = words.size() == 4 ? words[0].text : "";
  if (outcome == "MORE" || outcome == "LAST") {
    taking->step = words[1].integer;
    taking->version = words[2].integer;
    taking->records += words[3].text;
  }
  if (outcome == "MORE") return AskForStep(server, taking);
  // A replaced owner's state may be older than writes that the reader has had.
  const bool is_stale = Version{taking->version} < slots_[slot].position;
  if (outcome == "LAST" && is_stale) last_trouble_ = "a slot's owner is behind the cursor";
  if (outcome != "LAST" || is_stale || !decoder_.Decode(taking->records)) {
    server.snapshots_at = environment_.now() + kAskingInterval;
    return SetStage(slot, Stage::kWantsSnapshot);
  }
  bytes_per_snapshot_ = std::max(bytes_per_snapshot_ / 2, taking->records.size() + 1);
  Advance(slot, Version{taking->version});
  on_batch_({ChangeBatch::Kind::kSnapshot, slot, taking->version, decoder_.changes()});
}

}  // namespace gimbal::client
