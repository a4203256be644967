#pragma once

#include <charconv>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "base/time.h"

namespace gimbal {

// What a shard tells its server's gateway ahead of each request that it passes on. It has the form
// of a request, gets no reply, and never leaves the process.
struct PassedRequest {
  // It counts against the request's time.
  Duration waited{};
  // These two cannot be seen from an EXEC.
  Slot slot = 0;
  bool writes = false;

  void AppendTo(std::string& out) const {
    out += std::to_string(waited / 1ms) + ' ' + std::to_string(slot) + (writes ? " w" : " r");
    out += "\r\n";
  }

  static PassedRequest Of(std::span<const std::string_view> words) {
    int64_t waited_ms = 0;
    PassedRequest header{.writes = words[2] == "w"};
    std::from_chars(words[0].begin(), words[0].end(), waited_ms);
    std::from_chars(words[1].begin(), words[1].end(), header.slot);
    header.waited = waited_ms * 1ms;
    return header;
  }
};

}  // namespace gimbal
