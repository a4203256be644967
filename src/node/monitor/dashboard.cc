#include "node/monitor/dashboard.h"

#include <string>

namespace gimbal {
namespace {

// Nothing from elsewhere, and no framing, by which another page could borrow a click.
constexpr char kPolicy[] = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

const char* TypeOf(std::string_view name) {
  if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  if (name.ends_with(".svg")) return "image/svg+xml";
  return "text/html; charset=utf-8";
}

}  // namespace

void AddDashboardRoutes(HttpServer& http) {
  for (const WebFile& file : WebFiles()) {
    const std::string name = file.name;
    const std::string path = name == "index.html" ? "/" : "/web/" + name;
    http.routes().Add("GET", path, [file](const HttpMessage&, const std::string&) {
      return HttpMessage{.headers = {{"Content-Type", TypeOf(file.name)},
                                     {"Content-Security-Policy", kPolicy},
                                     {"Cache-Control", "no-cache"}},
                         .body = {file.bytes.data(), file.bytes.size()}};
    });
  }
}

}  // namespace gimbal
