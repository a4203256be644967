#pragma once

// What a port for clients does with a new connection, and can tell of it.

#include <cstdint>
#include <functional>
#include <string_view>
#include <utility>

#include "base/keyed_hash.h"
#include "io/peer/handshake.h"
#include "node/server/handshaker.h"

namespace gimbal {

// Frees the connections of a client machine that has vanished.
inline constexpr Duration kClientSilenceMax = 120s;

// The same at every server.
inline uint32_t HashOfHost(std::string_view address) {
  return static_cast<uint32_t>(HashWith({}, address.substr(0, address.rfind(':'))));
}

inline std::function<void(Socket)> Greeting(Handshaker& handshaker, Handshaker::Done done) {
  return [&handshaker, done = std::move(done)](Socket socket) {
    socket.GiveUpAfter(kClientSilenceMax);
    socket.StampArrivals();
    handshaker.Add(std::move(socket), done);
  };
}

enum class Caller : uint8_t { kUnknown, kClient, kPeer };

// A request starts with text. A peer starts with the length of its Hello, low byte first, so its
// second byte is 0 or 1.
inline Caller WhoSends(std::string_view first_bytes) {
  static_assert(kHandshakeBytesMax >> 8 < '\t');
  if (first_bytes.size() < 2) return Caller::kUnknown;
  const auto is_text = [](char c) { return c >= '\t' && c <= '~'; };
  return is_text(first_bytes[0]) && is_text(first_bytes[1]) ? Caller::kClient : Caller::kPeer;
}

}  // namespace gimbal
