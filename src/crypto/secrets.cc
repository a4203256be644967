#include "crypto/secrets.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "base/check.h"

namespace gimbal {
namespace {

constexpr int kSecondsPerDay = 24 * 60 * 60;
constexpr int kCertificateDays = 3650;

const unsigned char* BytesOf(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* RoomIn(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

std::array<unsigned char, SHA256_DIGEST_LENGTH> Digest(std::string_view text) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(SHA256(BytesOf(text), text.size(), digest.data()) != nullptr);
  return digest;
}

template <typename Write>
std::string Written(Write write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> memory(BIO_new(BIO_s_mem()), BIO_free);
  CHECK(write(memory.get()) == 1);
  char* bytes = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &bytes);
  return {bytes, size};
}

void AddExtension(X509* certificate, int kind, const std::string& value) {
  X509_EXTENSION* extension = X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str());
  CHECK(extension != nullptr && X509_add_ext(certificate, extension, -1) == 1);
  X509_EXTENSION_free(extension);
}

}  // namespace

bool SecretsMatch(std::string_view given, std::string_view expected) {
  return CRYPTO_memcmp(Digest(given).data(), Digest(expected).data(), SHA256_DIGEST_LENGTH) == 0;
}

std::string Sign(std::string_view secret, std::string_view text) {
  std::string signature(SHA256_DIGEST_LENGTH, '\0');
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), BytesOf(text),
             text.size(), RoomIn(signature), nullptr) != nullptr);
  return signature;
}

std::string RandomBytes(size_t count) {
  std::string bytes(count, '\0');
  CHECK(RAND_bytes(RoomIn(bytes), static_cast<int>(count)) == 1);
  return bytes;
}

SelfSigned SelfSigned::For(const std::string& ip_address) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* made = owner.get();
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(made), 1);
  X509_gmtime_adj(X509_getm_notBefore(made), -kSecondsPerDay);
  X509_time_adj_ex(X509_getm_notAfter(made), kCertificateDays, 0, nullptr);
  X509_NAME* name = X509_get_subject_name(made);
  X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, BytesOf("Gimbal"), -1, -1, 0);
  X509_set_issuer_name(made, name);
  X509_set_pubkey(made, key.get());
  AddExtension(made, NID_basic_constraints, "critical,CA:TRUE");
  AddExtension(made, NID_subject_alt_name, "DNS:localhost,IP:" + ip_address);
  CHECK(X509_sign(made, key.get(), EVP_sha256()) > 0);
  return {Written([&](BIO* out) { return PEM_write_bio_X509(out, made); }), Written([&](BIO* out) {
            return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

}  // namespace gimbal
