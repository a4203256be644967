#pragma once

#include "sim/cluster/fake_folder.h"

namespace gimbal::sim {

// Turns a stopped server's files into those that 0.1.0 would have written, which logged each
// inherited entry under its own version and had no commit points. No recovery may have come before.
void RewriteInFormat1(Disk& disk);

}  // namespace gimbal::sim
