#pragma once

// The commands that run on one slot; table.cc says what each does.

#include "command/table.h"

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
SlotHandler SlotDump, SlotLoad, SlotFlush;

// versions.cc
SlotHandler GetV, SetV, DelV;

}  // namespace gimbal::handlers
