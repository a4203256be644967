#pragma once

#include <httplib.h>

#include <memory>
#include <optional>

#include "crypto/tls.h"
#include "io/net/address.h"

namespace gimbal {

// With `tls` but no CA in it, the system's authorities are trusted.
inline std::unique_ptr<httplib::Client> MakeHttpClient(const Endpoint& to,
                                                       const std::optional<TlsFiles>& tls) {
  auto client = tls ? std::make_unique<httplib::Client>("https://" + to.ToString(),
                                                        tls->certificate, tls->key)
                    : std::make_unique<httplib::Client>(to.host, to.port);
  if (tls && !tls->ca.empty()) {
    client->set_ca_cert_path(tls->ca);
    // The library reads it at the first connection, and by then the file may have been spoilt.
    if (SSL_CTX* context = client->ssl_context())
      SSL_CTX_load_verify_file(context, tls->ca.c_str());
  }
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
