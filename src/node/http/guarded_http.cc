#include "node/http/guarded_http.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include "crypto/secrets.h"
#include "io/net/blocking_stream.h"
#include "io/system_clock.h"
#include "node/http/http_status.h"
#include "node/http/request_head.h"

namespace gimbal {
namespace {

constexpr Duration kRequestTimeMax = GuardedHttp::kRequestTimeMax;
constexpr std::string_view kEndOfHead = "\n\r\n";
constexpr size_t kBodyBytesMax = size_t{64} * 1024;
constexpr size_t kRequestBytesMax = 2 * kBodyBytesMax;

// Probes cannot be given a token, and the dashboard's files must load before it can ask for one.
bool IsOpenToAll(const httplib::Request& request) {
  const std::string& path = request.path;
  return request.method == "GET" && (path == "/healthz" || path == "/servingz" ||
                                     path == "/readyz" || path == "/" || path.starts_with("/web/"));
}

class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(BlockingStream stream) : stream_(std::move(stream)) {}

  // Waits for the request's head, and puts what is kept of it in its place.
  bool ReadHead() {
    std::string& input = stream_.input();
    size_t end = 0;
    for (size_t from = 0; (end = input.find(kEndOfHead, from)) == std::string::npos;) {
      from = input.size() - std::min(input.size(), kEndOfHead.size());
      if (!Receive()) return false;
    }
    end += kEndOfHead.size();
    const auto head = FilterRequestHead(std::string_view(input).substr(0, end));
    if (!head) {
      httplib::Stream::write("HTTP/1.1 414 URI Too Long\r\nContent-Length: 0\r\n\r\n");
      return false;
    }
    input.replace(0, end, *head);
    return true;
  }

  ssize_t read(char* into, size_t size) override {
    while (used_ == stream_.input().size()) {
      if (!Receive()) return -1;
    }
    const size_t count = stream_.input().copy(into, size, used_);
    used_ += count;
    return static_cast<ssize_t>(count);
  }

  ssize_t write(const char* bytes, size_t size) override {
    return stream_.Send({bytes, size}, kRequestTimeMax) ? static_cast<ssize_t>(size) : -1;
  }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  // The library only asks so as to refuse descriptors too high for select(), which we do not use.
  socket_t socket() const override { return 0; }

 private:
  bool Receive() {
    return stream_.bytes_received() <= kRequestBytesMax && stream_.Receive(deadline_);
  }

  BlockingStream stream_;
  const Instant deadline_ = SystemClock().Now() + kRequestTimeMax;
  size_t used_ = 0;
};

std::string TokenIn(const httplib::Request& request) {
  const std::string header = request.get_header_value("Authorization");
  return absl::StartsWithIgnoreCase(header, "Bearer ") ? header.substr(header.find(' ') + 1) : "";
}

bool Refuse(httplib::Response& response, int status, std::string_view why) {
  response.status = status;
  response.set_content(fmt::format("{{\"error\":\"{}\"}}\n", why), "application/json");
  return false;
}

}  // namespace

GuardedHttp::GuardedHttp(const Identity& identity) : identity_(identity) {
  set_payload_max_length(kBodyBytesMax);
  // Another site could show the dashboard in a frame, and steer the operator's clicks.
  set_default_headers({{"X-Frame-Options", "DENY"}, {"X-Content-Type-Options", "nosniff"}});
  set_pre_routing_handler([this](const httplib::Request& request, httplib::Response& response) {
    return Admit(request, response) ? HandlerResponse::Unhandled : HandlerResponse::Handled;
  });
  // The library makes its table of methods at the first request, under a guard that TSan cannot see
  // in code that was built without it. So that request comes before there are any workers.
  httplib::detail::BufferStream first;
  static_cast<httplib::Stream&>(first).write("GET / HTTP/1.1\r\n\r\n");
  bool closed = false;
  process_request(first, /*close_connection=*/true, closed, nullptr);
}

bool GuardedHttp::process_and_close_socket(socket_t fd) {
  fcntl(fd, F_SETFL, O_NONBLOCK);
  on_accept(Socket(Descriptor(fd)));
  return true;
}

bool GuardedHttp::HasHead(BlockingStream& stream) {
  return stream.input().find(kEndOfHead) != std::string::npos ||
         stream.bytes_received() > kRequestBytesMax;
}

bool GuardedHttp::Serve(BlockingStream connection) {
  BoundedStream stream(std::move(connection));
  bool closed = false;
  return stream.ReadHead() && process_request(stream, /*close_connection=*/true, closed, nullptr);
}

bool GuardedHttp::Admit(const httplib::Request& request, httplib::Response& response) const {
  if (IsOpenToAll(request)) return true;
  if (IsFromAnotherSite(request)) {
    return Refuse(response, kHttpForbidden, "pages from other origins may not call this");
  }
  const std::string token = identity_.credentials.token.Get();
  if (token.empty()) {
    return !MayBeRebound(request) ||
           Refuse(response, kHttpForbidden,
                  "without a token, call this process by its address or by its --host");
  }
  if (SecretsMatch(TokenIn(request), token)) return true;
  response.set_header("WWW-Authenticate", "Bearer");
  return Refuse(response, kHttpUnauthorized, "the token is missing or wrong; see --token-file");
}

// A browser names the page's origin whenever a script could read the answer, and in every POST.
bool GuardedHttp::IsFromAnotherSite(const httplib::Request& request) const {
  if (!request.has_header("Origin")) return false;
  const std::string origin = request.get_header_value("Origin");
  const std::string host = request.get_header_value("Host");
  return origin != "http://" + host && origin != "https://" + host;
}

// A site can point its own name at our address, and its pages are then of our origin. It cannot
// do that with an address, or with a name without dots.
bool GuardedHttp::MayBeRebound(const httplib::Request& request) const {
  if (request.has_header(kNotABrowserHeader)) return false;
  const std::string header = request.get_header_value("Host");
  const Endpoint named = Endpoint::Parse(header).value_or(Endpoint{header});
  return absl::StrContains(named.host, '.') && !Address::FromNumeric(named) &&
         !absl::EqualsIgnoreCase(named.host, identity_.host);
}

}  // namespace gimbal
