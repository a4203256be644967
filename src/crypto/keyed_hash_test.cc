// This is here, and not beside the hash, because this layer has OpenSSL to compare it with.

#include "base/keyed_hash.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/params.h>

#include <array>
#include <random>
#include <string>
#include <vector>

namespace gimbal {
namespace {

uint64_t OpenSslHash(const HashSecret& secret, const std::string& bytes) {
  size_t size = sizeof(uint64_t);
  unsigned compression_rounds = 1;
  unsigned final_rounds = 3;
  const std::array parameters{OSSL_PARAM_construct_size_t("size", &size),
                              OSSL_PARAM_construct_uint("c-rounds", &compression_rounds),
                              OSSL_PARAM_construct_uint("d-rounds", &final_rounds),
                              OSSL_PARAM_construct_end()};
  uint64_t hash = 0;
  EXPECT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, parameters.data(), &secret,
                      sizeof secret, reinterpret_cast<const unsigned char*>(bytes.data()),
                      bytes.size(), reinterpret_cast<unsigned char*>(&hash), sizeof hash, nullptr),
            nullptr);
  return hash;
}

TEST(KeyedHash, IsSipHash13AtEveryLength) {
  std::mt19937_64 random(1);
  for (std::string bytes; bytes.size() < 300; bytes += static_cast<char>(random())) {
    const HashSecret secret{random(), random()};
    ASSERT_EQ(HashWith(secret, bytes), OpenSslHash(secret, bytes)) << bytes.size();
  }
}

TEST(KeyedHash, OfManyKeysIsThatOfEach) {
  std::mt19937_64 random(1);
  for (size_t shortest = 0; shortest < 70; ++shortest) {
    for (const size_t lengths : {1, 3, 40}) {
      std::vector<std::string> keys(random() % 50);
      for (std::string& key : keys) {
        key.resize(shortest + random() % lengths);
        for (char& byte : key) byte = static_cast<char>(random());
      }
      const HashSecret secret{random(), random()};
      std::vector<uint64_t> hashes(keys.size());
      HashEach(secret, std::vector<std::string_view>(keys.begin(), keys.end()), hashes.data());
      for (size_t i = 0; i < keys.size(); ++i) ASSERT_EQ(hashes[i], OpenSslHash(secret, keys[i]));
    }
  }
}

}  // namespace
}  // namespace gimbal
