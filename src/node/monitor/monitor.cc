#include "node/monitor/monitor.h"

#include "node/http/http_status.h"

namespace gimbal {
namespace {

using Text = absl::StatusOr<std::string>;

struct Page {
  const char* path;
  const char* type;
  Text (*write)(const Checkup& checkup);
};

constexpr Page kPages[] = {
    {"/metrics", "text/plain; version=0.0.4",
     [](const Checkup& c) -> Text { return c.metrics.Text(); }},
    {"/healthz", "text/plain", [](const Checkup&) -> Text { return "alive"; }},
    {"/servingz", "text/plain", [](const Checkup& c) { return c.serving; }},
    {"/readyz", "text/plain", [](const Checkup& c) { return c.readiness; }},
};

}  // namespace

void AddMonitorRoutes(HttpServer& http, const std::function<absl::StatusOr<Checkup>()>& examine) {
  for (const Page& page : kPages) {
    http.routes().Add("GET", page.path, [examine, page](const HttpMessage&, const std::string&) {
      const absl::StatusOr<Checkup> checkup = examine();
      const Text text = checkup.ok() ? page.write(*checkup) : checkup.status();
      return HttpMessage{.status = text.ok() ? kHttpOk : kHttpUnavailable,
                         .headers = {{"Content-Type", page.type}},
                         .body = text.value_or(std::string(text.status().message())) + "\n"};
    });
  }
}

}  // namespace gimbal
