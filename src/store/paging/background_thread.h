#pragma once

namespace gimbal {

// Names the calling thread, and keeps it from taking a core from a shard when it wakes. The thread
// must yield often while it works. It is not put in the idle class, because a killed process ends
// only when each of its threads has run once more, and on a busy machine that would take seconds.
//
// It loses the process's descriptors, but for the standard three, so that a killed server's
// connections close without waiting for it.
void BecomeBackgroundThread(const char* name);

}  // namespace gimbal
