#include "io/peer/handshake.h"

#include "crypto/secrets.h"
#include "io/peer/frame.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

constexpr size_t kChallengeBytes = 16;

// They differ, so that no signature can be sent back to its maker.
constexpr std::string_view kDialer = "gimbal dialer";
constexpr std::string_view kAnswerer = "gimbal answerer";

struct Answer {
  uint32_t format = OwnFormat();
  std::string challenge;
  std::string signature;
  GIMBAL_FIXED_FIELDS(format, challenge, signature)
};

template <typename... Parts>
std::string Encoded(const Parts&... parts) {
  std::string bytes;
  (Encode(parts, bytes), ...);
  return bytes;
}

std::string NewChallenge(const std::string& secret) {
  return secret.empty() ? "" : RandomBytes(kChallengeBytes);
}

}  // namespace

Handshake::Handshake(std::string secret, Hello hello, std::string& out)
    : secret_(std::move(secret)), awaited_(Awaited::kAnswer), hello_(std::move(hello)) {
  hello_.challenge = NewChallenge(secret_);
  transcript_ = Encoded(hello_);
  AppendFrame(transcript_, out);
}

bool Handshake::Take(std::string_view payload, std::string_view binding, std::string& out) {
  if (awaited_ == Awaited::kHello) return TakeHello(payload, binding, out);
  if (awaited_ == Awaited::kAnswer) return TakeAnswer(payload, binding, out);
  return Verify(payload, kDialer, binding);
}

bool Handshake::TakeHello(std::string_view payload, std::string_view binding, std::string& out) {
  transcript_ = payload;
  if (!Decode(payload, hello_)) return false;
  Answer answer{.challenge = NewChallenge(secret_)};
  transcript_ = Encoded(transcript_, answer.format, answer.challenge);
  const bool agrees = Agrees(hello_.format, hello_.challenge);
  if (agrees && !is_for_us_(hello_)) return false;
  if (agrees && !secret_.empty()) answer.signature = SignatureOf(kAnswerer, binding);
  AppendFrame(Encoded(answer), out);
  if (agrees) awaited_ = secret_.empty() ? Awaited::kNothing : Awaited::kProof;
  return agrees;
}

bool Handshake::TakeAnswer(std::string_view payload, std::string_view binding, std::string& out) {
  Answer answer;
  if (!Decode(payload, answer) || !Agrees(answer.format, answer.challenge)) return false;
  if (secret_.empty()) {
    awaited_ = Awaited::kNothing;
    return true;
  }
  transcript_ = Encoded(transcript_, answer.format, answer.challenge);
  if (!Verify(answer.signature, kAnswerer, binding)) return false;
  AppendFrame(SignatureOf(kDialer, binding), out);
  return true;
}

bool Handshake::Agrees(uint32_t format, std::string_view challenge) {
  peer_format_ = format;
  if (!WorksWithFormat(format)) {
    refusal_ = WhyFormatIsRefused(format);
  } else if (challenge.empty() != secret_.empty()) {
    refusal_ = secret_.empty() ? "it has a --secret-file and this process has none"
                               : "it has no --secret-file";
  }
  return refusal_.empty();
}

std::string Handshake::SignatureOf(std::string_view role, std::string_view binding) const {
  return Sign(secret_, Encoded(role, transcript_, binding));
}

bool Handshake::Verify(std::string_view signature, std::string_view role,
                       std::string_view binding) {
  if (SecretsMatch(signature, SignatureOf(role, binding))) {
    awaited_ = Awaited::kNothing;
  } else {
    refusal_ = "it has another secret, or something stands between us";
  }
  return done();
}

}  // namespace gimbal
