#include "command/unsupported.h"

#include <ranges>

#include "command/arguments.h"

namespace gimbal {
namespace {

constexpr MissingFeature kMissingFeatures[] = {
    {"lists",
     "LPUSH RPUSH LPUSHX RPUSHX LPOP RPOP BLPOP BRPOP LLEN LRANGE LINDEX LINSERT LSET LREM LTRIM "
     "LPOS LMOVE BLMOVE LMPOP BLMPOP RPOPLPUSH BRPOPLPUSH"},
    {"sets",
     "SADD SREM SMEMBERS SISMEMBER SMISMEMBER SCARD SPOP SRANDMEMBER SMOVE SSCAN SINTER SINTERCARD "
     "SINTERSTORE SUNION SUNIONSTORE SDIFF SDIFFSTORE"},
    {"sorted sets",
     "ZADD ZREM ZSCORE ZMSCORE ZINCRBY ZCARD ZCOUNT ZRANK ZREVRANK ZRANGE ZREVRANGE ZRANGEBYSCORE "
     "ZREVRANGEBYSCORE ZRANGEBYLEX ZREMRANGEBYRANK ZREMRANGEBYSCORE ZPOPMIN ZPOPMAX ZSCAN "
     "ZUNIONSTORE ZINTERSTORE"},
    {"streams",
     "XADD XREAD XREADGROUP XRANGE XREVRANGE XLEN XDEL XTRIM XACK XGROUP XPENDING XCLAIM XINFO"},
    {"bitmaps, HyperLogLogs or geospatial indexes",
     "SETBIT GETBIT BITCOUNT BITPOS BITOP BITFIELD PFADD PFCOUNT PFMERGE GEOADD GEOPOS GEODIST "
     "GEOSEARCH"},
    {"string commands beyond the basic ones", "SUBSTR LCS"},
    {"hash commands beyond the basic ones", "HRANDFIELD HEXPIRE HTTL"},
    {"publish and subscribe",
     "PUBLISH SUBSCRIBE UNSUBSCRIBE PSUBSCRIBE PUNSUBSCRIBE SPUBLISH SSUBSCRIBE SUNSUBSCRIBE "
     "PUBSUB"},
    {"scripts", "EVAL EVALSHA EVAL_RO EVALSHA_RO SCRIPT FUNCTION FCALL FCALL_RO"},
    {"listing of keys but by SCAN", "KEYS RANDOMKEY"},
    {"commands that copy or inspect keys", "COPY MOVE DUMP RESTORE MIGRATE SORT OBJECT MEMORY"},
    {"administration through the data port",
     "ACL SAVE BGSAVE BGREWRITEAOF LASTSAVE REPLICAOF SLAVEOF SYNC PSYNC FAILOVER SHUTDOWN SWAPDB "
     "DEBUG MONITOR MODULE TIME RESET"},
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
