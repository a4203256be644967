#pragma once

#include <CLI/CLI.hpp>

namespace gimbal {

// --config FILE: "name = value" lines, for the flags that the command line leaves out. Add it
// before the others, since flags take effect in the order in which they were added.
void AddConfigFlag(CLI::App& app);

}  // namespace gimbal
