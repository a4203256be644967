#pragma once

namespace gimbal {

// Keeps the program and its libraries in memory. A store that fills its machine has the kernel drop
// code that has not run lately, such as that of moves, and a shard would then wait for the disk.
// Returns false if the limit on locked memory left some out; the program itself goes first.
bool LockCodeInMemory();

}  // namespace gimbal
