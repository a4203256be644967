#pragma once

#include <string_view>

#include "transfer/file/file_reader.h"

namespace gimbal::transfer {

// Whether the bytes begin as an RDB file does.
bool IsRdb(std::string_view bytes);

// For a file of Redis or Valkey. It gives database 0, and the tally has whatever Gimbal cannot
// hold.
OpenedReader OpenRdb(std::string_view file);

}  // namespace gimbal::transfer
