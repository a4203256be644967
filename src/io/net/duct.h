#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "io/descriptor.h"

namespace gimbal {

// One end of a connection between two threads of a process. Its bytes never pass the kernel, which
// saves about 10 µs of each round trip; see journal/the-gateway-in-a-server.md.
class DuctEnd {
 public:
  // Both are null if the process has no descriptors left.
  static std::array<std::unique_ptr<DuctEnd>, 2> NewPair();

  DuctEnd(const DuctEnd&) = delete;
  // The other end then reads the end of its input.
  ~DuctEnd();

  // As those of a Socket.
  std::optional<size_t> Receive(std::span<char> into);
  std::optional<size_t> Send(std::string_view bytes);

  // Readable while there is input or the other end has gone, and once there is room after a Send()
  // that found too little. It always seems writable, so a thread that waits for that polls.
  int bell() const { return own().bell.get(); }

 private:
  // What waits for one end.
  struct Input {
    Descriptor bell;
    std::mutex mutex;
    std::string bytes;
    size_t taken = 0;
    bool sender_waits = false;
    bool is_over = false;
  };
  using Duct = std::array<Input, 2>;

  DuctEnd(std::shared_ptr<Duct> duct, size_t side) : duct_(std::move(duct)), side_(side) {}
  Input& own() const { return (*duct_)[side_]; }
  Input& other() const { return (*duct_)[1 - side_]; }

  const std::shared_ptr<Duct> duct_;
  const size_t side_;
};

}  // namespace gimbal
