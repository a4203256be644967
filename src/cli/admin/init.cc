#include "cli/admin/init.h"

#include <fmt/format.h>

#include "cli/admin/admin_command.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

struct InitFlags : AdminFlags {
  size_t servers = 0;
  int timeout_seconds = 120;
};

std::string DescribeInit(const Json& status) {
  return fmt::format("Serving: {} tablets on {} servers.", status["tablets"].size(),
                     status["servers"].size());
}

Action DefineInit(CLI::App& app) {
  auto flags = std::make_shared<InitFlags>();
  app.add_option("--servers", flags->servers, "How many servers to wait for")
      ->required()
      ->check(CLI::Range(kCopies, kSlotCount));
  app.add_option("--timeout", flags->timeout_seconds, "Seconds to wait")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  flags->AddTo(app);
  app.footer(
      "On a cluster that already has tablets it only waits, and changes nothing.\n\n"
      "Example:\n  gimbal init --servers 5");
  return [flags] {
    AdminClient client = flags->Client();
    return flags->Print(InitCluster(client, flags->servers, flags->timeout_seconds * 1s),
                        DescribeInit);
  };
}

const Subcommand kInit("init", "Lay the tablets out over a new cluster's servers", DefineInit);

}  // namespace

absl::StatusOr<Json> InitCluster(AdminClient& client, size_t servers, Duration patience) {
  const Instant deadline = SystemClock().Now() + patience;
  auto laid_out = client.Post("/v1/init", Json::object({{"servers", servers}}), patience);
  if (!laid_out.ok()) return laid_out;
  auto status = Follow(client, "/v1/status", [&](const Json& now) {
    return now["healthy"] || SystemClock().Now() >= deadline;
  });
  if (!status.ok() || (*status)["healthy"]) return status;
  return absl::UnavailableError(
      "the tablets are laid out, but not all are healthy; see `gimbal status`");
}

}  // namespace gimbal
