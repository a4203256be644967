#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "client/net/remote.h"

namespace gimbal::client {

// Finds out, during one load of the map, whether the client's cluster goes on under a rebuilt map.
// A server that says so may belong to a copy of the cluster that has come to have its address. So
// most servers of the client's map must name the same tag, and the rest must have had their turn.
class RebuildPoll {
 public:
  // `source` is in the client's map, and is asked for the next one unless it seems to be down.
  void NoteTurn(Remote& source, Instant now) {
    if (tags_.try_emplace(&source.Server(), 0).second) last_turn_at_ = now;
  }

  // Its connection has broken. A refusal ends with the server's tag if its map is such a one.
  void NoteBroken(Remote& source) {
    constexpr std::string_view kRebuilt = "has been rebuilt as ";
    const auto found = tags_.find(&source.Server());
    if (found == tags_.end()) return;
    const std::string& refusal = source.refusal();
    const size_t at = refusal.find(kRebuilt);
    found->second =
        at == std::string::npos ? 0 : std::strtoll(&refusal[at + kRebuilt.size()], nullptr, 10);
  }

  // The tag to go on with, once every server of `shards` has had `patience` to give a map.
  std::optional<int64_t> Outcome(const Rota& shards, Duration patience, Instant now) const {
    if (now - last_turn_at_ < patience) return std::nullopt;
    const auto had_its_turn = [&](Remote* shard) { return tags_.contains(&shard->Server()); };
    if (!std::ranges::all_of(shards.all, had_its_turn)) return std::nullopt;
    std::map<int64_t, size_t> votes;
    for (const auto& [server, tag] : tags_) {
      if (tag != 0 && ++votes[tag] > std::max<size_t>(tags_.size() / 2, 1)) return tag;
    }
    return std::nullopt;
  }

 private:
  // By server; 0 if it has named none.
  std::map<const Remote*, int64_t> tags_;
  Instant last_turn_at_;
};

}  // namespace gimbal::client
