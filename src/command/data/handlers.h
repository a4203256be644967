#pragma once

// The commands that run on one slot; table.cc says what each does.

#include "command/table.h"

namespace gimbal {

// The words of ONCE, before those of the request that it carries.
inline constexpr int kOnceWords = 4;

}  // namespace gimbal

namespace gimbal::handlers {

// strings.cc
SlotHandler Get, GetDel, GetEx, GetSet, MGet, Strlen, GetRange, SetRange, Append;
SlotHandler Set, SetEx, PSetEx, MSet, MSetNx;

// bits.cc
SlotHandler GetBit, SetBit, BitCount, BitPos, BitOp, BitField, BitFieldRo;

// counters.cc
SlotHandler Incr, Decr, IncrBy, DecrBy, IncrByFloat;

// keys.cc
SlotHandler Del, Exists, Type, Rename, RenameNx, Copy, MemoryUsage, ObjectFreq;

// dumps.cc
SlotHandler Dump, Restore;

// expiry.cc
SlotHandler Expire, PExpire, ExpireAt, PExpireAt, Persist, Ttl, PTtl, ExpireTime, PExpireTime;

// hashes.cc
SlotHandler HSet, HMSet, HSetNx, HDel, HIncrBy, HIncrByFloat;
SlotHandler HGet, HMGet, HGetAll, HExists, HLen, HStrlen, HKeys, HVals;

// field_expiry.cc
SlotHandler HExpire, HPExpire, HExpireAt, HPExpireAt, HPersist, HGetEx, HGetDel, HSetEx;
SlotHandler HTtl, HPTtl, HExpireTime, HPExpireTime;

// sets.cc
SlotHandler SAdd, SRem, SMove, SCard, SIsMember, SMIsMember, SMembers;

// sorted_sets.cc
SlotHandler ZAdd, ZIncrBy, ZRem, ZCard, ZScore, ZMScore, ZRank, ZRevRank, ZPopMin, ZPopMax, ZMPop;

// sorted_set_ranges.cc
SlotHandler ZRange, ZRangeStore, ZRevRange, ZRangeByScore, ZRevRangeByScore, ZRangeByLex;
SlotHandler ZRevRangeByLex, ZCount, ZLexCount, ZRemRangeByRank, ZRemRangeByScore, ZRemRangeByLex;

// lists.cc
SlotHandler LPush, RPush, LPushX, RPushX, LPop, RPop, LMPop, LMove, RPopLPush;
SlotHandler LLen, LIndex, LRange, LPos, LSet, LInsert, LRem, LTrim;

// hyperloglogs.cc
SlotHandler PfAdd, PfCount, PfMerge;

// set_algebra.cc
SlotHandler SUnion, SInter, SDiff, SUnionStore, SInterStore, SDiffStore, SInterCard;
SlotHandler ZUnion, ZInter, ZDiff, ZUnionStore, ZInterStore, ZDiffStore, ZInterCard;

// samples.cc
SlotHandler HScan, SScan, ZScan, HRandField, SRandMember, ZRandMember, SPop;

// slots.cc
SlotHandler SlotDump, SlotSnapshot, SlotLoad, SlotFlush, SlotCount, SlotSync;

// standby/standby_commands.cc
SlotHandler SlotRole, SlotFollow;

// versions.cc
SlotHandler GetV, SetV, DelV, Once;

}  // namespace gimbal::handlers
