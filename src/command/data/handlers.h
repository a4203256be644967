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

// counters.cc
SlotHandler Incr, Decr, IncrBy, DecrBy, IncrByFloat;

// keys.cc
SlotHandler Del, Exists, Type, Rename, RenameNx;

// expiry.cc
SlotHandler Expire, PExpire, ExpireAt, PExpireAt, Persist, Ttl, PTtl, ExpireTime, PExpireTime;

// hashes.cc
SlotHandler HSet, HMSet, HSetNx, HDel, HIncrBy, HIncrByFloat;
SlotHandler HGet, HMGet, HGetAll, HExists, HLen, HStrlen, HScan, HKeys, HVals;

// slots.cc
SlotHandler SlotDump, SlotLoad, SlotFlush, SlotCount;

// versions.cc
SlotHandler GetV, SetV, DelV, Once;

}  // namespace gimbal::handlers
