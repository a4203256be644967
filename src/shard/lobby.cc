#include "shard/lobby.h"

#include <utility>
#include <vector>

namespace gimbal {
namespace {

// A seal for each of a few thousand tablets.
constexpr size_t kHeldBytesMax = size_t{256} * 1024;

}  // namespace

void Lobby::Hold(NodeId from, const Message& message) {
  Held& held = held_.emplace_back(Held{from});
  EncodeMessage(message, held.encoded);
  for (bytes_ += held.Bytes(); bytes_ > kHeldBytesMax; held_.pop_front()) {
    bytes_ -= held_.front().Bytes();
  }
}

void Lobby::OnMapChanged(absl::FunctionRef<void(NodeId, const Message&)> take) {
  if (held_.empty()) return;
  std::vector<Held> admitted;
  for (Held& held : std::exchange(held_, {})) {
    if (Admits(held.from)) {
      bytes_ -= held.Bytes();
      admitted.push_back(std::move(held));
    } else {
      held_.push_back(std::move(held));
    }
  }
  for (const Held& held : admitted) {
    if (const auto message = DecodeMessage(held.encoded)) take(held.from, *message);
  }
}

}  // namespace gimbal
