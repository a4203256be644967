// Any bytes from a stranger at an HTTP port: no guarded route runs unless they have the token.

#include "base/check.h"
#include "node/http/guarded_http.h"

namespace gimbal {
namespace {

// Returns whether a guarded route ran.
bool Offer(std::string bytes, const std::string& token) {
  GuardedHttp http({.host = "gimbal.example", .credentials = {.token = Token(token)}});
  bool ran = false;
  const auto route = [&](const HttpMessage&, const std::string&) {
    ran = true;
    return HttpMessage{.body = "{}"};
  };
  http.Add("GET", "/v1/status", route);
  http.Add("POST", "/v1/move", route);

  HttpParser parser = GuardedHttp::NewParser();
  parser.Feed(bytes);
  if (!parser.WantsMore()) CHECK(http.Answer(parser).starts_with("HTTP/1.1 "));
  return ran;
}

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string bytes(data, data + size);
  gimbal::Offer(bytes, "");
  CHECK(!gimbal::Offer(bytes, "a token that no input has"));
  return 0;
}
