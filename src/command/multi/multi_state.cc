#include "command/multi/multi_state.h"

#include "command/request_parser.h"

namespace gimbal {

bool MultiState::Grow(size_t more) {
  if (bytes + more > kRequestBytesMax) return false;
  bytes += more;
  return true;
}

}  // namespace gimbal
