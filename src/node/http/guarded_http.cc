#include "node/http/guarded_http.h"

#include <absl/strings/match.h>
#include <fmt/format.h>
#include <isa-l/igzip_lib.h>

#include "crypto/secrets.h"
#include "node/http/http_status.h"

namespace gimbal {
namespace {

// A browser sends the cookies of every port of the host.
constexpr size_t kHeadBytesMax = size_t{32} * 1024;
constexpr size_t kBodyBytesMax = size_t{64} * 1024;
// Routes are matched by regular expressions, which may use stack for each byte of a path.
constexpr size_t kPathBytesMax = 1024;
constexpr size_t kCompressedFromBytes = 1024;

// Probes cannot be given a token, and the dashboard's files must load before it can ask for one.
bool IsOpenToAll(const HttpMessage& request) {
  const std::string& path = request.path;
  return request.method == "GET" && (path == "/healthz" || path == "/servingz" ||
                                     path == "/readyz" || path == "/" || path.starts_with("/web/"));
}

std::string TokenIn(const HttpMessage& request) {
  const std::string header = request.Header("Authorization");
  return absl::StartsWithIgnoreCase(header, "Bearer ") ? header.substr(header.find(' ') + 1) : "";
}

// A browser names the page's origin whenever a script could read the answer, and in every POST.
bool IsFromAnotherSite(const HttpMessage& request) {
  if (!request.headers.contains("origin")) return false;
  const std::string origin = request.Header("Origin");
  const std::string host = request.Header("Host");
  return origin != "http://" + host && origin != "https://" + host;
}

HttpMessage ErrorResponse(int status, std::string_view why) {
  return {.status = status,
          .headers = {{"Content-Type", "application/json"}},
          .body = fmt::format("{{\"error\":\"{}\"}}\n", why)};
}

// It leaves a body that would not shrink.
void Compress(HttpMessage& response) {
  std::string packed(response.body.size(), '\0');
  const auto stream = std::make_unique<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->gzip_flag = IGZIP_GZIP;
  stream->end_of_stream = 1;
  stream->next_in = reinterpret_cast<uint8_t*>(response.body.data());
  stream->next_out = reinterpret_cast<uint8_t*>(packed.data());
  stream->avail_in = stream->avail_out = packed.size();
  if (isal_deflate_stateless(stream.get()) != COMP_OK) return;
  packed.resize(stream->total_out);
  response.body = std::move(packed);
  response.headers["Content-Encoding"] = "gzip";
}

}  // namespace

void GuardedHttp::Add(std::string method, const std::string& path_pattern, Handler handler) {
  routes_.push_back({std::move(method), std::regex(path_pattern), std::move(handler)});
}

HttpParser GuardedHttp::NewParser() {
  return {HttpParser::Kind::kRequest, kHeadBytesMax, kBodyBytesMax};
}

std::string GuardedHttp::Answer(HttpParser& parser) const {
  HttpMessage request;
  HttpMessage response;
  if (parser.state() == HttpParser::State::kDone) {
    request = parser.Take();
    response = Dispatch(request);
  } else if (parser.state() == HttpParser::State::kMalformed) {
    response = ErrorResponse(kHttpBadRequest, "that is not HTTP/1.1");
  } else {
    response = ErrorResponse(kHttpTooLarge, "a head may have 32 KiB, and a body 64 KiB");
  }
  if (response.body.size() >= kCompressedFromBytes &&
      absl::StrContains(request.Header("Accept-Encoding"), "gzip")) {
    Compress(response);
  }
  // Another site could show the dashboard in a frame, and steer the operator's clicks.
  response.headers.insert({{"X-Frame-Options", "DENY"},
                           {"X-Content-Type-Options", "nosniff"},
                           {"Connection", "close"}});
  return request.method == "HEAD" ? response.Head() : response.Head() + response.body;
}

HttpMessage GuardedHttp::Dispatch(const HttpMessage& request) const {
  if (request.path.size() > kPathBytesMax) return ErrorResponse(kHttpUriTooLong, "no such path");
  if (auto refusal = RefusalOf(request)) return *std::move(refusal);
  const std::string method = request.method == "HEAD" ? "GET" : request.method;
  for (const Route& route : routes_) {
    std::smatch parts;
    if (route.method == method && std::regex_match(request.path, parts, route.path)) {
      return route.handler(request, parts.str(1));
    }
  }
  return ErrorResponse(kHttpNotFound, "no such path");
}

std::optional<HttpMessage> GuardedHttp::RefusalOf(const HttpMessage& request) const {
  if (IsOpenToAll(request)) return std::nullopt;
  if (IsFromAnotherSite(request)) {
    return ErrorResponse(kHttpForbidden, "pages from other origins may not call this");
  }
  const std::string token = identity_.credentials.token.Get();
  if (token.empty()) {
    if (!MayBeRebound(request)) return std::nullopt;
    return ErrorResponse(kHttpForbidden,
                         "without a token, call this process by its address or by its --host");
  }
  if (SecretsMatch(TokenIn(request), token)) return std::nullopt;
  HttpMessage refusal =
      ErrorResponse(kHttpUnauthorized, "the token is missing or wrong; see --token-file");
  refusal.headers["WWW-Authenticate"] = "Bearer";
  return refusal;
}

// A site can point its own name at our address, and its pages are then of our origin. It cannot
// do that with an address, or with a name without dots.
bool GuardedHttp::MayBeRebound(const HttpMessage& request) const {
  if (!request.Header(kNotABrowserHeader).empty()) return false;
  const std::string header = request.Header("Host");
  const Endpoint named = Endpoint::Parse(header).value_or(Endpoint{header});
  return absl::StrContains(named.host, '.') && !Address::FromNumeric(named) &&
         !absl::EqualsIgnoreCase(named.host, identity_.host);
}

}  // namespace gimbal
