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
[[gnu::always_inline]] inline uint64_t Tail(std::string_view bytes) {
  const char* data = bytes.data();
  const size_t size = bytes.size();
  if (size >= 8) return Load<uint64_t>(data + size - 8) >> 8 >> (56 - 8 * (size % 8));
  if (size >= 4) return Load<uint32_t>(data) | Load<uint32_t>(data + size - 4) << 8 * (size - 4);
  if (size == 0) return 0;
  const auto byte = [data](size_t at) { return Load<uint8_t>(data + at) << 8 * at; };
  return byte(0) | byte(size / 2) | byte(size - 1);
}

[[gnu::always_inline]] inline uint64_t LastWord(std::string_view bytes) {
  return Tail(bytes) | uint64_t{bytes.size()} << 56;
}

// The names and constants are those of Aumasson and Bernstein's paper. A word may be a vector, with
// a key in each lane. Those go by reference, since how they are passed depends on the processor.
template <typename Word>
class SipState {
 public:
  [[gnu::always_inline]] explicit SipState(const HashSecret& secret)
      : v0_(Word{} + (secret.low ^ 0x736f6d6570736575)),
        v1_(Word{} + (secret.high ^ 0x646f72616e646f6d)),
        v2_(Word{} + (secret.low ^ 0x6c7967656e657261)),
        v3_(Word{} + (secret.high ^ 0x7465646279746573)) {}

  [[gnu::always_inline]] void Absorb(const Word& word) {
    v3_ ^= word;
    Round();
    v0_ ^= word;
  }

  [[gnu::always_inline]] void Finish(uint64_t* hashes) {
    v2_ ^= 0xff;
    Round();
    Round();
    Round();
    const Word hash = v0_ ^ v1_ ^ v2_ ^ v3_;
    std::memcpy(hashes, &hash, sizeof hash);
  }

 private:
  [[gnu::always_inline]] static void Rotate(Word& word, int bits) {
    word = word << bits | word >> (64 - bits);
  }
  [[gnu::always_inline]] static void Mix(Word& one, Word& other, int bits) {
    one += other;
    Rotate(other, bits);
    other ^= one;
  }
  [[gnu::always_inline]] void Round() {
    Mix(v0_, v1_, 13);
    Mix(v2_, v3_, 16);
    Rotate(v0_, 32);
    Mix(v0_, v3_, 21);
    Mix(v2_, v1_, 17);
    Rotate(v2_, 32);
  }

  Word v0_;
  Word v1_;
  Word v2_;
  Word v3_;
};

#ifdef __x86_64__
// Returns how many it has hashed: all but the last few.
[[gnu::always_inline]] inline size_t HashInFours(const HashSecret& secret,
                                                 std::span<const std::string_view> keys,
                                                 uint64_t* hashes) {
  using Lanes [[gnu::vector_size(32)]] = uint64_t;
  size_t done = 0;
  for (; done + 4 <= keys.size(); done += 4) {
    const std::string_view* key = &keys[done];
    const size_t size = key[0].size();
    if (((key[1].size() ^ size) | (key[2].size() ^ size) | (key[3].size() ^ size)) >= 8) {
      for (size_t i = 0; i < 4; ++i) hashes[done + i] = HashWith(secret, key[i]);
      continue;
    }
    SipState<Lanes> state(secret);
    for (size_t at = 0; at + 8 <= size; at += 8) {
      const auto word = [&](size_t i) { return Load<uint64_t>(key[i].data() + at); };
      state.Absorb(Lanes{word(0), word(1), word(2), word(3)});
    }
    state.Absorb(Lanes{LastWord(key[0]), LastWord(key[1]), LastWord(key[2]), LastWord(key[3])});
    state.Finish(hashes + done);
  }
  return done;
}

// It has an instruction to rotate.
[[gnu::target("avx512vl"), gnu::flatten]] size_t HashWithAvx512(
    const HashSecret& secret, std::span<const std::string_view> keys, uint64_t* hashes) {
  return HashInFours(secret, keys, hashes);
}

[[gnu::target("avx2"), gnu::flatten]] size_t HashWithAvx2(const HashSecret& secret,
                                                          std::span<const std::string_view> keys,
                                                          uint64_t* hashes) {
  return HashInFours(secret, keys, hashes);
}
#endif

}  // namespace

uint64_t HashWith(const HashSecret& secret, std::string_view bytes) {
  SipState<uint64_t> state(secret);
  for (size_t at = 0; at + 8 <= bytes.size(); at += 8) {
    state.Absorb(Load<uint64_t>(bytes.data() + at));
  }
  state.Absorb(LastWord(bytes));
  uint64_t hash = 0;
  state.Finish(&hash);
  return hash;
}

void HashEach(const HashSecret& secret, std::span<const std::string_view> keys, uint64_t* hashes) {
  size_t done = 0;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512vl")) {
    done = HashWithAvx512(secret, keys, hashes);
  } else if (__builtin_cpu_supports("avx2")) {
    done = HashWithAvx2(secret, keys, hashes);
  }
#endif
  for (; done < keys.size(); ++done) hashes[done] = HashWith(secret, keys[done]);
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
