#pragma once

#include <CLI/CLI.hpp>

#include "transfer/file/import_file.h"

namespace gimbal {

// `gimbal import --file`, and what goes with it.
void AddFileFlags(CLI::App& app, transfer::FileOrder& order);

}  // namespace gimbal
