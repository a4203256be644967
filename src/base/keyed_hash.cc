#include "base/keyed_hash.h"

#include <bit>
#include <cstring>

namespace gimbal {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr int kStretchingSteps = 2048;

HashSecret process_secret;

template <typename Word>
uint64_t Load(const char* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// The bytes after the last whole word. The loads overlap, which saves a loop over the bytes.
uint64_t Tail(std::string_view bytes) {
  const char* data = bytes.data();
  const size_t size = bytes.size();
  if (size >= 8) return Load<uint64_t>(data + size - 8) >> 8 >> (56 - 8 * (size % 8));
  if (size >= 4) return Load<uint32_t>(data) | Load<uint32_t>(data + size - 4) << 8 * (size - 4);
  if (size == 0) return 0;
  const auto byte = [data](size_t at) { return Load<uint8_t>(data + at) << 8 * at; };
  return byte(0) | byte(size / 2) | byte(size - 1);
}

// The names and constants are those of Aumasson and Bernstein's paper.
class SipState {
 public:
  explicit SipState(const HashSecret& secret)
      : v0_(secret.low ^ 0x736f6d6570736575),
        v1_(secret.high ^ 0x646f72616e646f6d),
        v2_(secret.low ^ 0x6c7967656e657261),
        v3_(secret.high ^ 0x7465646279746573) {}

  void Absorb(uint64_t word) {
    v3_ ^= word;
    Round();
    v0_ ^= word;
  }

  uint64_t Finish() {
    v2_ ^= 0xff;
    Round();
    Round();
    Round();
    return v0_ ^ v1_ ^ v2_ ^ v3_;
  }

 private:
  [[gnu::always_inline]] void Round() {
    v0_ += v1_;
    v2_ += v3_;
    v1_ = std::rotl(v1_, 13) ^ v0_;
    v3_ = std::rotl(v3_, 16) ^ v2_;
    v0_ = std::rotl(v0_, 32) + v3_;
    v2_ += v1_;
    v1_ = std::rotl(v1_, 17) ^ v2_;
    v3_ = std::rotl(v3_, 21) ^ v0_;
    v2_ = std::rotl(v2_, 32);
  }

  uint64_t v0_;
  uint64_t v1_;
  uint64_t v2_;
  uint64_t v3_;
};

}  // namespace

uint64_t HashWith(const HashSecret& secret, std::string_view bytes) {
  SipState state(secret);
  for (size_t at = 0; at + 8 <= bytes.size(); at += 8) {
    state.Absorb(Load<uint64_t>(bytes.data() + at));
  }
  state.Absorb(Tail(bytes) | uint64_t{bytes.size()} << 56);
  return state.Finish();
}

HashSecret StretchSecret(uint64_t seed) {
  HashSecret secret{.low = seed};
  for (int step = 0; step < kStretchingSteps; ++step) {
    secret = {HashWith(secret, "low"), HashWith(secret, "high")};
  }
  return secret;
}

size_t KeyedHash::operator()(std::string_view bytes) const {
  return HashWith(process_secret, bytes);
}

void KeyedHash::SetSecret(const HashSecret& secret) { process_secret = secret; }

}  // namespace gimbal
