#pragma once

#include <functional>
#include <optional>
#include <regex>
#include <string>
#include <vector>

#include "io/net/http_message.h"
#include "node/identity.h"

namespace gimbal {

// An HTTP port's routes, behind what protects them all: the token, bounds on a request's size, and
// the refusal of other origins' pages. It does no I/O.
class GuardedHttp {
 public:
  // `capture` is what the first group of the route's pattern matched, if it has one.
  using Handler =
      std::function<HttpMessage(const HttpMessage& request, const std::string& capture)>;

  explicit GuardedHttp(Identity identity) : identity_(std::move(identity)) {}

  void Add(std::string method, const std::string& path_pattern, Handler handler);

  static HttpParser NewParser();
  // The bytes of the response, once the parser wants no more. Thread-safe.
  std::string Answer(HttpParser& parser) const;

 private:
  struct Route {
    std::string method;
    std::regex path;
    Handler handler;
  };

  HttpMessage Dispatch(const HttpMessage& request) const;
  // Nothing if the request may go on to its route.
  std::optional<HttpMessage> RefusalOf(const HttpMessage& request) const;
  bool MayBeRebound(const HttpMessage& request) const;

  const Identity identity_;
  std::vector<Route> routes_;
};

}  // namespace gimbal
