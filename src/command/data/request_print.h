#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "command/request_parser.h"
#include "tablet/work_meter.h"

namespace gimbal {

// What a repeat has in common with the request that made an outcome. Anybody may send any name, but
// a request with the same print has passed the same checks of rights, and so may see that outcome.
// Prints are stored, so they must be the same in every version.
class RequestPrint {
 public:
  enum class Match : uint8_t {
    kSame,
    // Its commands or its keys differ.
    kOtherRequest,
    // Its scripts are confined to other patterns, and so may reach other keys than they name.
    kOtherPatterns,
  };

  // The request has been checked.
  RequestPrint(Args request, WorkMeter& meter);

  std::string_view bytes() const { return bytes_; }
  Match CompareWith(std::string_view stored) const;

 private:
  std::string bytes_;
};

}  // namespace gimbal
