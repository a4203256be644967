#pragma once

namespace gimbal {

// Names the calling thread, and lets it run only on a core that nothing else wants. It loses the
// process's descriptors, but for the standard three: otherwise a killed server's connections would
// stay open until such a core was found for it to exit on.
void BecomeIdleThread(const char* name);

}  // namespace gimbal
