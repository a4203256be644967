#pragma once

#include <absl/status/statusor.h>

#include <optional>

#include "crypto/tls.h"
#include "io/net/blocking_stream.h"
#include "io/net/http_message.h"
#include "io/net/resolver.h"

namespace gimbal {

// Blocking requests to one name and port, over a connection that it keeps if the server does.
class HttpClient {
 public:
  HttpClient(Endpoint to, TlsContext tls) : to_(std::move(to)), tls_(std::move(tls)) {}

  // One attempt. `timeout` bounds each wait until the request has left, and `answer_timeout` each
  // one after that. It fails with kUnauthenticated if the server's certificate is refused, and
  // otherwise with kUnavailable.
  absl::StatusOr<HttpMessage> Send(HttpMessage request, Duration timeout, Duration answer_timeout);
  // The next request goes to another of the name's addresses.
  void TryNextAddress();
  // Looks the name up in the background, so that a later request need not wait for a name server.
  void RefreshAddress() { resolver_.Find(to_); }

  const Endpoint& to() const { return to_; }

 private:
  absl::Status Connect(Duration timeout);
  absl::Status Broken();

  Endpoint to_;
  TlsContext tls_;
  Resolver resolver_;
  size_t failures_ = 0;
  std::optional<BlockingStream> stream_;
};

}  // namespace gimbal
