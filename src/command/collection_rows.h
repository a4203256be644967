#pragma once

// The part of the command table that is about collections. Only table.cc includes this.

#include "command/table_rows.h"

namespace gimbal::rows {

inline constexpr std::string_view kFromRedis74 = "From Redis 7.4.";
inline constexpr std::string_view kFromRedis80 = "From Redis 8.0.";
inline constexpr std::string_view kScanLimits = "COUNT and patterns are limited as for SCAN.";

// The number of the keys comes first, or after the key for the result.
inline constexpr KeyPositions kCountedKeys{.first = 2, .step = 1, .count_at = 1};
inline constexpr KeyPositions kResultAndCountedKeys{.first = 1, .step = 1, .count_at = 2};
inline constexpr std::string_view kCountErrors =
    "The errors for a wrong `numkeys` have other texts.";

inline constexpr Command kHashes[] = {
    Read("hget key field", 3, kOneKey, h::HGet, "Returns a field's value."),
    Read("hmget key field...", -3, kOneKey, h::HMGet, "Returns several fields' values."),
    Read("hgetall key", 2, kOneKey, h::HGetAll, "Returns every field and value.",
         "Fields are in the order of their adding only while the hash is within 2 KiB."),
    Read("hexists key field", 3, kOneKey, h::HExists, "Says whether a field exists."),
    Read("hlen key", 2, kOneKey, h::HLen, "Counts the fields."),
    Read("hstrlen key field", 3, kOneKey, h::HStrlen, "Returns the length of a field's value."),
    Read("hscan key cursor [MATCH pattern] [COUNT n] [NOVALUES]", -3, kOneKey, h::HScan,
         "Returns the next cursor, and some fields with their values.", kScanLimits),
    Read("hkeys key", 2, kOneKey, h::HKeys, "Returns every field's name."),
    Read("hvals key", 2, kOneKey, h::HVals, "Returns every field's value."),
    AtRandom(Read("hrandfield key [count [WITHVALUES]]", -2, kOneKey, h::HRandField,
                  "Returns random fields.")),
    Write("hset key field value...", -4, kOneKey, h::HSet, "Sets fields and counts the new ones."),
    Write("hmset key field value...", -4, kOneKey, h::HMSet, "Sets fields."),
    Write("hsetnx key field value", 4, kOneKey, h::HSetNx, "Sets a field if it is absent."),
    Write("hdel key field...", -3, kOneKey, h::HDel, "Deletes fields, and the key with the last."),
    Write("hgetdel key FIELDS n field...", -5, kOneKey, h::HGetDel,
          "Returns fields' values and deletes the fields.", kFromRedis80),
    Write("hincrby key field n", 4, kOneKey, h::HIncrBy, "Adds an integer to a field."),
    Write("hincrbyfloat key field x", 4, kOneKey, h::HIncrByFloat,
          "Adds a floating-point number to a field."),
};

inline constexpr Command kFieldExpiry[] = {
    Write("hexpire key seconds [NX|XX|GT|LT] FIELDS n field...", -6, kOneKey, h::HExpire,
          "Sets fields' time to live.", kFromRedis74),
    Write("hpexpire key ms [NX|XX|GT|LT] FIELDS n field...", -6, kOneKey, h::HPExpire,
          "Sets fields' time to live.", kFromRedis74),
    Write("hexpireat key seconds [NX|XX|GT|LT] FIELDS n field...", -6, kOneKey, h::HExpireAt,
          "Sets fields' Unix time of expiry.", kFromRedis74),
    Write("hpexpireat key ms [NX|XX|GT|LT] FIELDS n field...", -6, kOneKey, h::HPExpireAt,
          "Sets fields' Unix time of expiry.", kFromRedis74),
    Write("hpersist key FIELDS n field...", -5, kOneKey, h::HPersist, "Removes fields' expiry.",
          kFromRedis74),
    Read("httl key FIELDS n field...", -5, kOneKey, h::HTtl,
         "Returns the seconds that fields have left to live.", kFromRedis74),
    Read("hpttl key FIELDS n field...", -5, kOneKey, h::HPTtl, "The same in milliseconds.",
         kFromRedis74),
    Read("hexpiretime key FIELDS n field...", -5, kOneKey, h::HExpireTime,
         "Returns fields' Unix time of expiry.", kFromRedis74),
    Read("hpexpiretime key FIELDS n field...", -5, kOneKey, h::HPExpireTime,
         "The same in milliseconds.", kFromRedis74),
    Write("hgetex key [EX s|PX ms|EXAT s|PXAT ms|PERSIST] FIELDS n field...", -5, kOneKey,
          h::HGetEx, "Returns fields' values and changes their expiry.", kFromRedis80),
    Write("hsetex key [FNX|FXX] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL] FIELDS n field value...", -6,
          kOneKey, h::HSetEx, "Sets fields and their expiry.", kFromRedis80),
};

inline constexpr Command kSets[] = {
    Write("sadd key member...", -3, kOneKey, h::SAdd, "Adds members and counts the new ones."),
    Write("srem key member...", -3, kOneKey, h::SRem,
          "Removes members, and the key with the last."),
    Write("smove key other member", 4, kTwoKeys, h::SMove, "Moves a member to another set."),
    Write("spop key [count]", -2, kOneKey, h::SPop, "Removes random members and returns them."),
    Read("scard key", 2, kOneKey, h::SCard, "Counts the members."),
    Read("sismember key member", 3, kOneKey, h::SIsMember, "Says whether the set has a member."),
    Read("smismember key member...", -3, kOneKey, h::SMIsMember, "The same for several."),
    Read("smembers key", 2, kOneKey, h::SMembers, "Returns every member.",
         "A small set of integers is not sorted."),
    AtRandom(
        Read("srandmember key [count]", -2, kOneKey, h::SRandMember, "Returns random members.")),
    Read("sscan key cursor [MATCH pattern] [COUNT n]", -3, kOneKey, h::SScan,
         "Returns the next cursor and some members.", kScanLimits),
    Read("sunion key...", -2, kAllKeys, h::SUnion, "Returns the members that any of the sets has."),
    Read("sinter key...", -2, kAllKeys, h::SInter, "Returns the members that all the sets have."),
    Read("sdiff key...", -2, kAllKeys, h::SDiff,
         "Returns the members that only the first set has."),
    Read("sintercard numkeys key... [LIMIT n]", -3, kCountedKeys, h::SInterCard,
         "Counts what SINTER returns.", kCountErrors),
    Write("sunionstore result key...", -3, kAllKeys, h::SUnionStore, "Stores what SUNION returns."),
    Write("sinterstore result key...", -3, kAllKeys, h::SInterStore, "Stores what SINTER returns."),
    Write("sdiffstore result key...", -3, kAllKeys, h::SDiffStore, "Stores what SDIFF returns."),
};

inline constexpr Command kSortedSets[] = {
    Write("zadd key [NX|XX] [GT|LT] [CH] [INCR] score member...", -4, kOneKey, h::ZAdd,
          "Adds members, or changes their scores.", "A score of -0 is stored as 0."),
    Write("zincrby key x member", 4, kOneKey, h::ZIncrBy, "Adds to a member's score."),
    Write("zrem key member...", -3, kOneKey, h::ZRem,
          "Removes members, and the key with the last."),
    Write("zpopmin key [count]", -2, kOneKey, h::ZPopMin,
          "Removes the lowest members and returns them."),
    Write("zpopmax key [count]", -2, kOneKey, h::ZPopMax,
          "Removes the highest members and returns them."),
    Write("zmpop numkeys key... MIN|MAX [COUNT n]", -4, kCountedKeys, h::ZMPop,
          "Does either, to the first of the keys that exists.", kCountErrors),
    Read("zcard key", 2, kOneKey, h::ZCard, "Counts the members."),
    Read("zscore key member", 3, kOneKey, h::ZScore, "Returns a member's score."),
    Read("zmscore key member...", -3, kOneKey, h::ZMScore, "The same for several."),
    Read("zrank key member", 3, kOneKey, h::ZRank, "Counts the members below this one."),
    Read("zrevrank key member", 3, kOneKey, h::ZRevRank, "Counts the members above this one."),
    Read("zcount key min max", 4, kOneKey, h::ZCount, "Counts the members in a range of scores."),
    Read("zlexcount key min max", 4, kOneKey, h::ZLexCount,
         "Counts the members in a range of names."),
    Read("zrange key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count] [WITHSCORES]", -4,
         kOneKey, h::ZRange, "Returns the members in a range of ranks, scores or names."),
    Write("zrangestore result key start stop [BYSCORE|BYLEX] [REV] [LIMIT offset count]", -5,
          kTwoKeys, h::ZRangeStore, "Stores what ZRANGE returns."),
    Read("zrevrange key start stop [WITHSCORES]", -4, kOneKey, h::ZRevRange, "ZRANGE with REV."),
    Read("zrangebyscore key min max [WITHSCORES] [LIMIT offset count]", -4, kOneKey,
         h::ZRangeByScore, "ZRANGE with BYSCORE."),
    Read("zrevrangebyscore key max min [WITHSCORES] [LIMIT offset count]", -4, kOneKey,
         h::ZRevRangeByScore, "ZRANGE with BYSCORE and REV."),
    Read("zrangebylex key min max [LIMIT offset count]", -4, kOneKey, h::ZRangeByLex,
         "ZRANGE with BYLEX."),
    Read("zrevrangebylex key max min [LIMIT offset count]", -4, kOneKey, h::ZRevRangeByLex,
         "ZRANGE with BYLEX and REV."),
    Write("zremrangebyrank key start stop", 4, kOneKey, h::ZRemRangeByRank,
          "Removes the members in a range of ranks."),
    Write("zremrangebyscore key min max", 4, kOneKey, h::ZRemRangeByScore,
          "Removes the members in a range of scores."),
    Write("zremrangebylex key min max", 4, kOneKey, h::ZRemRangeByLex,
          "Removes the members in a range of names."),
    Read("zunion numkeys key... [WEIGHTS weight...] [AGGREGATE SUM|MIN|MAX] [WITHSCORES]", -3,
         kCountedKeys, h::ZUnion, "Returns the members that any of the sets has.", kCountErrors),
    Write("zunionstore result numkeys key... [WEIGHTS weight...] [AGGREGATE SUM|MIN|MAX]", -4,
          kResultAndCountedKeys, h::ZUnionStore, "Stores what ZUNION returns.", kCountErrors),
    Read("zinter numkeys key... [WEIGHTS weight...] [AGGREGATE SUM|MIN|MAX] [WITHSCORES]", -3,
         kCountedKeys, h::ZInter, "Returns the members that all the sets have.", kCountErrors),
    Write("zinterstore result numkeys key... [WEIGHTS weight...] [AGGREGATE SUM|MIN|MAX]", -4,
          kResultAndCountedKeys, h::ZInterStore, "Stores what ZINTER returns.", kCountErrors),
    Read("zdiff numkeys key... [WITHSCORES]", -3, kCountedKeys, h::ZDiff,
         "Returns the members that only the first set has.", kCountErrors),
    Write("zdiffstore result numkeys key...", -4, kResultAndCountedKeys, h::ZDiffStore,
          "Stores what ZDIFF returns.", kCountErrors),
    Read("zintercard numkeys key... [LIMIT n]", -3, kCountedKeys, h::ZInterCard,
         "Counts what ZINTER returns.", kCountErrors),
    AtRandom(Read("zrandmember key [count [WITHSCORES]]", -2, kOneKey, h::ZRandMember,
                  "Returns random members.")),
    Read("zscan key cursor [MATCH pattern] [COUNT n]", -3, kOneKey, h::ZScan,
         "Returns the next cursor, and some members with their scores.", kScanLimits),
};

inline constexpr Command kBits[] = {
    Read("getbit key offset", 3, kOneKey, h::GetBit, "Returns one bit of a string."),
    Write("setbit key offset bit", 4, kOneKey, h::SetBit, "Sets one bit, and returns what it was.",
          "A string has at most 8,388,608 bits."),
    Read("bitcount key [start stop [BYTE|BIT]]", -2, kOneKey, h::BitCount,
         "Counts the bits that are set."),
    Read("bitpos key bit [start [stop [BYTE|BIT]]]", -3, kOneKey, h::BitPos,
         "Finds the first bit that is 0, or 1."),
    Write("bitop AND|OR|XOR|NOT result key...", -4, {2, -1, 1}, h::BitOp,
          "Combines strings bit by bit, and stores the result."),
    Write("bitfield key [GET type offset] [SET type offset n] [INCRBY type offset n] [OVERFLOW "
          "WRAP|SAT|FAIL]",
          -2, kOneKey, h::BitField, "Reads and changes integers of any width inside a string."),
    Read("bitfield_ro key [GET type offset]", -2, kOneKey, h::BitFieldRo, "Only reads them."),
};

}  // namespace gimbal::rows
