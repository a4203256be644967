#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "wire/format.h"
#include "wire/message.h"

namespace gimbal {

// Of any frame of a handshake, and so all that a stranger can make us buffer.
inline constexpr size_t kHandshakeBytesMax = 256;

struct Hello {
  // First in every format.
  uint32_t format = OwnFormat();
  NodeId from;
  NodeId to;
  Lane lane = Lane::kUrgent;
  // Empty from a process without a secret.
  std::string challenge;
  GIMBAL_FIXED_FIELDS(format, from, to, lane, challenge)

  bool Valid() const { return lane == Lane::kUrgent || lane == Lane::kBulk; }
};

// How a connection between peers begins. The dialer says Hello, and the other answers with its own
// format. If they have a secret, each also sends a random challenge, and signs all that was said:
// the answerer first, then the dialer in a third frame. See journal/who-may-connect.md.
class Handshake {
 public:
  using IsForUs = std::function<bool(const Hello&)>;

  // For the side that was dialled. It does not answer a Hello that is meant for another, or whoever
  // listens at that one's address could have it signed here, and so pass for a peer.
  explicit Handshake(
      std::string secret, IsForUs is_for_us = [](const Hello&) { return true; })
      : secret_(std::move(secret)), is_for_us_(std::move(is_for_us)) {}
  // For the dialer. Appends its first frame.
  Handshake(std::string secret, Hello hello, std::string& out);

  // Takes the other's next frame, and may append one, even if it returns false to refuse.
  // Signatures cover `binding`, so that they are of no use on another TLS connection.
  [[nodiscard]] bool Take(std::string_view payload, std::string_view binding, std::string& out);

  bool done() const { return awaited_ == Awaited::kNothing; }
  // Without a secret a dialer has nothing to wait for, which saves a round trip.
  bool MaySend() const { return done() || (awaited_ == Awaited::kAnswer && secret_.empty()); }
  const Hello& hello() const { return hello_; }
  uint32_t peer_format() const { return peer_format_; }
  // For the operator; empty if what was refused is not a peer at all.
  const std::string& refusal() const { return refusal_; }

 private:
  enum class Awaited : uint8_t { kHello, kAnswer, kProof, kNothing };

  bool TakeHello(std::string_view payload, std::string_view binding, std::string& out);
  bool TakeAnswer(std::string_view payload, std::string_view binding, std::string& out);
  bool Agrees(uint32_t format, std::string_view challenge);
  std::string SignatureOf(std::string_view role, std::string_view binding) const;
  bool Verify(std::string_view signature, std::string_view role, std::string_view binding);

  const std::string secret_;
  const IsForUs is_for_us_;
  Awaited awaited_ = Awaited::kHello;
  Hello hello_;
  uint32_t peer_format_ = 0;
  std::string transcript_;
  std::string refusal_;
};

}  // namespace gimbal
