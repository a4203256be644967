// Any bytes from a stranger at an HTTP port: no guarded route runs unless they have the token.

#include <sys/socket.h>

#include <array>

#include "base/check.h"
#include "node/http/guarded_http.h"

namespace gimbal {
namespace {

// Returns whether a guarded route ran.
bool Offer(std::string_view bytes, const std::string& token) {
  GuardedHttp http({.host = "gimbal.example", .credentials = {.token = Token(token)}});
  bool ran = false;
  const auto route = [&](const httplib::Request&, httplib::Response& response) {
    ran = true;
    response.set_content("{}", "application/json");
  };
  http.Get("/v1/status", route).Post("/v1/move", route);

  std::array<int, 2> ends{};
  CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()) == 0);
  const Descriptor stranger(ends[0]);
  send(stranger.get(), bytes.data(), bytes.size(), 0);
  shutdown(stranger.get(), SHUT_WR);
  http.Serve(http.Open(Socket(Descriptor(ends[1]))));
  return ran;
}

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  gimbal::Offer(bytes, "");
  CHECK(!gimbal::Offer(bytes, "a token that no input has"));
  return 0;
}
