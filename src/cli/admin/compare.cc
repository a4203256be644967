#include <fmt/format.h>

#include "cli/admin/comparison.h"
#include "cli/display.h"
#include "cli/subcommand.h"

namespace gimbal::compare_command {
namespace {

struct Flags : AdminFlags {
  client::Login server_login;
};

std::string Describe(const Json& result) {
  if (result["differing"].empty()) return "Every slot's copies are the same.";
  std::vector<std::vector<std::string>> rows = {{"SLOT", "KEYS", "SUCH AS", "ITS VERSIONS"}};
  for (const Json& one : result["differing"]) {
    std::vector<std::string> versions;
    for (const auto& [server, version] : one["versions"].items()) {
      versions.push_back(fmt::format("{} {}", server, version.is_null() ? "none" : version.dump()));
    }
    rows.push_back({one["slot"].dump(), one["keys"].dump(),
                    one["key"].is_null() ? "part of a collection" : one["key"].get<std::string>(),
                    fmt::format("{}", fmt::join(versions, ", "))});
  }
  return ShowTable(rows);
}

absl::Status Run(const Flags& flags) {
  const absl::StatusOr<Json> result = CompareCopies(flags, flags.server_login);
  const absl::Status printed = flags.Print(result, Describe);
  return printed.ok() ? CheckThatNoneDiffer(*result) : printed;
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  flags->AddTo(app);
  AddLoginFlags(app, flags->server_login, "server");
  app.footer(
      "It lists the slots whose copies differ, and fails if there are any. Clients may go on\n"
      "writing. Run it before an upgrade; `gimbal restart` does so by itself. It reads from the\n"
      "servers, so give it their password, if they have one.\n\n"
      "Example:\n  gimbal compare");
  return [flags] { return Run(*flags); };
}

const Subcommand kCompare("compare", "Check that each slot's copies are the same", Define);

}  // namespace
}  // namespace gimbal::compare_command
