#pragma once

// The hash for every table whose keys a client chooses. It is SipHash-1-3, a pseudorandom function:
// without the secret nobody can make keys collide, or work the secret out from hashes that they
// see. Faster hashes make no such claim, with a seed or without. See journal/keyed-hashing.md.

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace gimbal {

struct HashSecret {
  uint64_t low = 0;
  uint64_t high = 0;

  bool operator==(const HashSecret&) const = default;
};

uint64_t HashWith(const HashSecret& secret, std::string_view bytes);
// The same for each of many keys, several at a time if they are about as long.
void HashEach(const HashSecret& secret, std::span<const std::string_view> keys, uint64_t* hashes);

// A secret that takes thousands of hashes to derive, so that each guess at `seed` costs as much.
HashSecret StretchSecret(uint64_t seed);

// Hashes with a secret of this process, for tables whose order nobody else depends on.
struct KeyedHash {
  size_t operator()(std::string_view bytes) const;

  // A server calls this once, before it starts a thread. The simulator does not, so that its runs
  // can be repeated.
  static void SetSecret(const HashSecret& secret);
};

}  // namespace gimbal
