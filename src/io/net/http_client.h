#pragma once

#include <httplib.h>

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
  // The library's own check would also take a common name that fits.
  CHECK(ExpectHost(context, to.host));
  if (!tls.ca.empty()) {
    client->set_ca_cert_path(tls.ca);
    // The library reads it at the first connection, and by then the file may have been spoilt.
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

inline const char* WhyNoAnswer(httplib::Error error) {
  if (error == httplib::Error::SSLServerVerification) {
    return "its certificate is not from the CA, or does not name that host";
  }
  return error == httplib::Error::SSLConnection ? "the TLS handshake failed" : "no answer";
}

}  // namespace gimbal
