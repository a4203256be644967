#pragma once

#include <httplib.h>

#include <functional>
#include <string>

#include "io/net/blocking_stream.h"
#include "node/identity.h"

namespace gimbal {

// The library's server behind everything that protects an HTTP port, whatever its routes: TLS, the
// token, bounds on a stranger's time and bytes, and the refusal of other origins' pages.
class GuardedHttp final : public httplib::Server {
 public:
  // For a request's head, TLS included, and then as long again for its body.
  static constexpr Duration kRequestTimeMax = 2s;

  explicit GuardedHttp(const Identity& identity);

  const char* scheme() const { return identity_.credentials.tls.enabled() ? "https" : "http"; }

  // The socket must not block.
  BlockingStream Open(Socket socket) const {
    return {std::move(socket), identity_.credentials.tls.Accept()};
  }
  // Whether Serve() can admit or refuse the request without waiting for more input.
  static bool HasHead(BlockingStream& stream);
  // Answers one request.
  bool Serve(BlockingStream connection);

  // Is given each connection, on the thread that listens.
  std::function<void(Socket)> on_accept;

 private:
  // In place of the library's way, which has no bounds.
  bool process_and_close_socket(socket_t fd) override;

  // Returns false, and writes the refusal, if the request may not go on to its route.
  bool Admit(const httplib::Request& request, httplib::Response& response) const;
  bool IsFromAnotherSite(const httplib::Request& request) const;
  bool MayBeRebound(const httplib::Request& request) const;

  const Identity identity_;
};

}  // namespace gimbal
