#include "server/monitor/monitor.h"

#include "server/http/http_status.h"

namespace gimbal {
namespace {

using Text = absl::StatusOr<std::string>;

struct Page {
  const char* path;
  const char* type;
  Text (*write)(const HealthReport& health);
};

constexpr Page kPages[] = {
    {"/metrics", "text/plain; version=0.0.4",
     [](const HealthReport& c) -> Text { return c.metrics.Text(); }},
    {"/healthz", "text/plain", [](const HealthReport&) -> Text { return "alive"; }},
    {"/servingz", "text/plain", [](const HealthReport& c) { return c.serving; }},
    {"/readyz", "text/plain", [](const HealthReport& c) { return c.readiness; }},
};

}  // namespace

void AddMonitorRoutes(HttpServer& http,
                      const std::function<absl::StatusOr<HealthReport>()>& examine) {
  for (const Page& page : kPages) {
    http.routes().Get(page.path, [examine, page](const auto& /*request*/, auto& response) {
      const absl::StatusOr<HealthReport> health = examine();
      const Text text = health.ok() ? page.write(*health) : health.status();
      response.status = text.ok() ? kHttpOk : kHttpUnavailable;
      response.set_content(text.value_or(std::string(text.status().message())) + "\n", page.type);
    });
  }
}

}  // namespace gimbal
