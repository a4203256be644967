#include "coordinator/ledger/publisher.h"

#include <algorithm>
#include <utility>

#include "base/marks.h"
#include "coordinator/ledger/changes.h"
#include "wire/codec.h"

namespace gimbal::coordination {
namespace {

// A shard that is further behind gets a snapshot.
constexpr size_t kRecentMax = 256;
// Up to here every shard gets every change at once; beyond, that would grow as the square.
constexpr size_t kBroadcastShardsMax = 128;

// Doubled for each repeat, since a snapshot can take a while to arrive.
constexpr Duration kRepeatAfter = 50ms;
constexpr int kDoublingsMax = 3;
// Large updates are given the time to cross a slow link, which all of a server's shards share.
constexpr Duration kTimePerByte = 250ns;
constexpr Duration kTimeForBytesMax = 600ms;
// So much is not sent again with each later update, on the chance that it was lost.
constexpr size_t kLargeBytes = size_t{32} * 1024;
// A shard that has not reported for this long is sent nothing until it does.
constexpr Duration kForgetAfter = 2s;

}  // namespace

Publisher::Publisher(const Clock& clock, Outbox& outbox, const ClusterMap& map,
                     const std::vector<MapUpdate>& updates)
    : clock_(clock), outbox_(outbox), map_(map), recent_(updates.begin(), updates.end()) {}

void Publisher::Publish(const MapUpdate& update) {
  if (update.from == 0) recent_.clear();
  recent_.push_back(update);
  while (recent_.size() > kRecentMax) recent_.pop_front();
  prepared_.clear();
  const Instant now = clock_.Now();
  std::erase_if(followers_,
                [&](const auto& entry) { return now - entry.second.reported_at > kForgetAfter; });

  for (const Tablet& tablet : update.tablets) Push(tablet.Owner());
  for (const Tablet& tablet : update.tablets) {
    for (const NodeId member : tablet.members) Push(member);
    for (const NodeId donor : tablet.donors) Push(donor);
  }
  if (followers_.size() > kBroadcastShardsMax) return;
  for (const auto& [shard, follower] : followers_) Push(shard);
}

void Publisher::CatchUp(NodeId shard, MapVersion version) {
  Follower& follower = followers_[shard];
  follower.reported_at = clock_.Now();
  if (version > follower.reported) {
    follower.reported = version;
    follower.repeats = 0;
    follower.waiting_since = clock_.Now();
  }
  if (follower.sent <= follower.reported) follower.bytes_on_the_way = 0;
  if (follower.reported >= map_.version()) return;

  if (follower.sent <= follower.reported) return Send(shard, follower);
  if (clock_.Now() - follower.waiting_since < Patience(shard, follower)) return;
  Mark("coordinator.repeated_map");
  ++follower.repeats;
  follower.sent = follower.reported;
  follower.bytes_on_the_way = 0;
  Send(shard, follower);
}

Duration Publisher::Patience(NodeId shard, const Follower& follower) const {
  const Duration patience = kRepeatAfter * (1 << std::min(follower.repeats, kDoublingsMax));
  if (follower.bytes_on_the_way < kLargeBytes) return patience;
  const ServerInfo* server = map_.FindServer(shard.server);
  const size_t bytes = follower.bytes_on_the_way * (server != nullptr ? server->shards : 1);
  return std::max(patience, std::min<Duration>(kTimePerByte * bytes, kTimeForBytesMax));
}

size_t Publisher::CountDeafServers() const {
  return std::ranges::count_if(followers_, [&](const auto& entry) {
    const auto& [shard, follower] = entry;
    return shard.shard == 0 && follower.repeats >= kDoublingsMax &&
           clock_.Now() - follower.reported_at < kForgetAfter;
  });
}

void Publisher::Push(NodeId shard) {
  const auto found = followers_.find(shard);
  if (found != followers_.end() && found->second.sent < map_.version()) Send(shard, found->second);
}

// From the version last reported, not the one last sent, so that it does not matter whether that
// arrives. A snapshot is too large to be sent again on the chance, and so is a wide failover.
void Publisher::Send(NodeId shard, Follower& follower) {
  if (follower.sent <= follower.reported) follower.waiting_since = clock_.Now();
  const bool follows_on = follower.reported == 0 || follower.bytes_on_the_way >= kLargeBytes;
  const Prepared& update = UpdateFrom(follows_on ? follower.sent : follower.reported);
  outbox_.Send(shard, update.message);
  follower.bytes_on_the_way = (follows_on ? follower.bytes_on_the_way : 0) + update.bytes;
  follower.sent = map_.version();
}

const Publisher::Prepared& Publisher::UpdateFrom(MapVersion version) {
  if (recent_.empty() || version < recent_.front().from ||
      (recent_.front().from == 0 && version < recent_.front().to)) {
    version = 0;
  }
  if (const auto found = prepared_.find(version); found != prepared_.end()) return found->second;
  const auto keep = [&](MapUpdate update) -> const Prepared& {
    const size_t bytes = EncodedBytes(update);
    return prepared_[version] = {std::move(update), bytes};
  };
  if (version == 0) return keep(map_.Snapshot());

  Changes changes;
  for (const MapUpdate& update : recent_) {
    if (update.to > version) changes.Add(update);
  }
  return keep(changes.ToUpdate(map_, version, map_.version()));
}

}  // namespace gimbal::coordination
