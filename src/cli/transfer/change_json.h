#pragma once

#include <string>

#include "gimbal/changes.h"

namespace gimbal {

// The lines of `gimbal changes`, as docs/data.md describes them.
void AppendJsonLines(const client::ChangeBatch& batch, std::string& out);

}  // namespace gimbal
