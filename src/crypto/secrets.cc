#include "crypto/secrets.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/check.h"

namespace gimbal {
namespace {

const unsigned char* BytesOf(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* RoomIn(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

}  // namespace

std::string Sha256(std::string_view text) {
  // To look it up takes longer than to hash a short text, and takes a lock.
  static const EVP_MD* const kMethod = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(EVP_Digest(text.data(), text.size(), RoomIn(digest), nullptr, kMethod, nullptr) == 1);
  return digest;
}

bool SecretsMatch(std::string_view given, std::string_view expected) {
  // It may be megabytes long. One byte more than the secret is enough to tell them apart, and the
  // floor keeps the length of any usual secret from showing in the time taken.
  constexpr size_t kComparedBytesMin = 256;
  given = given.substr(0, std::max(expected.size() + 1, kComparedBytesMin));
  return CRYPTO_memcmp(Sha256(given).data(), Sha256(expected).data(), SHA256_DIGEST_LENGTH) == 0;
}

std::string Sign(std::string_view secret, std::string_view text) {
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), BytesOf(text),
             text.size(), RoomIn(signature), nullptr) != nullptr);
  return signature;
}

std::string Sha1InHex(std::string_view text) {
  std::array<unsigned char, SHA_DIGEST_LENGTH> digest{};
  CHECK(SHA1(BytesOf(text), text.size(), digest.data()) != nullptr);
  std::string hex;
  for (const unsigned char byte : digest) {
    for (const int digit : {byte / 16, byte % 16}) hex += "0123456789abcdef"[digit];
  }
  return hex;
}

std::string RandomBytes(size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(RoomIn(bytes), static_cast<int>(count)) == 1);
  return bytes;
}

}  // namespace gimbal
