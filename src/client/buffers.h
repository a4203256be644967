#pragma once

#include <cstddef>
#include <string>

namespace gimbal::client {

// One large request or reply must not leave its size behind at every connection.
inline constexpr size_t kConnectionBufferBytesMax = size_t{256} * 1024;

inline void ReleaseIfLarge(std::string& buffer) {
  if (buffer.capacity() > kConnectionBufferBytesMax && buffer.size() < buffer.capacity() / 4) {
    buffer.shrink_to_fit();
  }
}

}  // namespace gimbal::client
