#pragma once

#include <httplib.h>
#include <openssl/err.h>

#include <memory>
#include <optional>

#include "base/check.h"
#include "crypto/tls.h"
#include "io/net/address.h"

namespace gimbal {

// With no CA in `tls`, the system's authorities are trusted.
inline std::unique_ptr<httplib::ClientImpl> MakeHttpsClient(const Endpoint& to,
                                                            const TlsFiles& tls) {
  // Not from a URL, since the library cannot parse one with every IPv6 address.
  auto client = std::make_unique<httplib::SSLClient>(to.host, to.port, tls.certificate, tls.key);
  SSL_CTX* context = client->ssl_context();
  if (context == nullptr) return client;  // Its requests fail.
  // OpenSSL checks the certificate, in the handshake. The library's own check would take a common
  // name that fits, and refuse a name that differs only in its capitals.
  CHECK(ExpectHost(context, to.host));
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER, nullptr);
  client->enable_server_certificate_verification(false);
  if (tls.ca.empty()) {
    SSL_CTX_set_default_verify_paths(context);
  } else {
    SSL_CTX_load_verify_file(context, tls.ca.c_str());
  }
  return client;
}

inline std::unique_ptr<httplib::ClientImpl> MakeHttpClient(const Endpoint& to,
                                                           const std::optional<TlsFiles>& tls) {
  auto client =
      tls ? MakeHttpsClient(to, *tls) : std::make_unique<httplib::ClientImpl>(to.host, to.port);
  client->set_tcp_nodelay(true);
  return client;
}

inline constexpr const char* kCertificateRefused =
    "its certificate is not from the CA, or does not name that host";

// These two take OpenSSL's errors, so call one of them once, just after the request.
inline bool WasCertificateRefused(httplib::Error error) {
  if (error != httplib::Error::SSLConnection) return false;
  bool refused = false;
  while (const auto code = ERR_get_error()) {
    refused |= ERR_GET_REASON(code) == SSL_R_CERTIFICATE_VERIFY_FAILED;
  }
  return refused;
}

inline const char* WhyNoAnswer(httplib::Error error) {
  if (WasCertificateRefused(error)) return kCertificateRefused;
  return error == httplib::Error::SSLConnection ? "the TLS handshake failed" : "no answer";
}

}  // namespace gimbal
