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
    http.routes().Get(path, [file](const auto& /*request*/, httplib::Response& response) {
      response.set_header("Content-Security-Policy", kPolicy);
      response.set_header("Cache-Control", "no-cache");
      response.set_content(file.bytes.data(), file.bytes.size(), TypeOf(file.name));
    });
  }
}

}  // namespace gimbal
