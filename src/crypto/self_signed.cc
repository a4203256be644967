#include "crypto/self_signed.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/check.h"

namespace gimbal {
namespace {

constexpr int kSecondsPerDay = 24 * 60 * 60;
constexpr int kCertificateDays = 3650;
constexpr unsigned char kOrganisation[] = "Gimbal";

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

SelfSigned SelfSigned::For(const std::string& ip_address) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> owner(X509_new(), X509_free);
  X509* made = owner.get();
  X509_set_version(made, X509_VERSION_3);
  ASN1_INTEGER_set(X509_get_serialNumber(made), 1);
  X509_gmtime_adj(X509_getm_notBefore(made), -kSecondsPerDay);
  X509_time_adj_ex(X509_getm_notAfter(made), kCertificateDays, 0, nullptr);
  X509_NAME* name = X509_get_subject_name(made);
  X509_NAME_add_entry_by_txt(name, "O", MBSTRING_ASC, kOrganisation, -1, -1, 0);
  X509_set_issuer_name(made, name);
  X509_set_pubkey(made, key.get());
  AddExtension(made, NID_basic_constraints, "critical,CA:TRUE");
  AddExtension(made, NID_subject_alt_name, "DNS:localhost,IP:" + ip_address);
  CHECK(X509_sign(made, key.get(), EVP_sha256()) > 0);
  const auto write_certificate = [&](BIO* out) { return PEM_write_bio_X509(out, made); };
  const auto write_key = [&](BIO* out) {
    return PEM_write_bio_PrivateKey(out, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  };
  return {Written(write_certificate), Written(write_key)};
}

}  // namespace gimbal
