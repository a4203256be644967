#include "command/unsupported.h"

#include <ranges>

#include "command/arguments.h"

namespace gimbal {
namespace {

constexpr MissingFeature kMissingFeatures[] = {
    {"blocking commands", "BLPOP BRPOP BLMOVE BLMPOP BRPOPLPUSH BZPOPMIN BZPOPMAX BZMPOP"},
    {"streams",
     "XADD XREAD XREADGROUP XRANGE XREVRANGE XLEN XDEL XTRIM XACK XGROUP XPENDING XCLAIM XINFO"},
    {"geospatial indexes", "GEOADD GEOPOS GEODIST GEOSEARCH"},
    {"string commands beyond the basic ones", "SUBSTR LCS"},
    {"publish and subscribe",
     "PUBLISH SUBSCRIBE UNSUBSCRIBE PSUBSCRIBE PUNSUBSCRIBE SPUBLISH SSUBSCRIBE SUNSUBSCRIBE "
     "PUBSUB"},
    {"functions, only scripts", "FUNCTION FCALL FCALL_RO"},
    {"listing of keys but by SCAN", "KEYS RANDOMKEY"},
    {"commands that send away or sort keys", "MOVE MIGRATE SORT"},
    {"administration through the data port",
     "ACL SAVE BGSAVE BGREWRITEAOF LASTSAVE REPLICAOF SLAVEOF SYNC PSYNC FAILOVER SHUTDOWN SWAPDB "
     "DEBUG MONITOR MODULE"},
};

}  // namespace

std::span<const MissingFeature> MissingFeatures() { return kMissingFeatures; }

std::string_view MissingFeatureOf(std::string_view command) {
  for (const MissingFeature& feature : kMissingFeatures) {
    for (const auto name : std::views::split(feature.commands, ' ')) {
      if (IsWord(command, {name.begin(), name.end()})) return feature.name;
    }
  }
  return {};
}

}  // namespace gimbal
