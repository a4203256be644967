#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <string>

#include "cli/subcommand.h"

// jemalloc's settings. Left alone it gives pages back only in a thread that allocates: a shard pays
// for that, and an idle one keeps what a burst left over. And of buffers of a few kilobytes a
// thread caches only 20, fewer than a busy shard takes and frees in a turn. It would also
// unmap a buffer of 8 MiB as soon as it is freed, so that each copy of a large write faults again.
// NOLINTNEXTLINE(*-non-const-global-variables, readability-identifier-naming)
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:1000,"
    "tcache_nslots_small_min:100,oversize_threshold:0";

namespace gimbal {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitBadUsage = 2;

// Breaks the description of each flag into lines, which CLI11 then indents.
class WrappingFormatter : public CLI::Formatter {
 public:
  std::string make_option_desc(const CLI::Option* option) const override {
    constexpr size_t kLineLengthMax = 66;
    std::string text = option->get_description();
    for (size_t line = 0; text.size() - line > kLineLengthMax;) {
      size_t space = text.rfind(' ', line + kLineLengthMax);
      if (space == std::string::npos || space < line) space = text.find(' ', line);
      if (space == std::string::npos) break;
      text[space] = '\n';
      line = space + 1;
    }
    return text;
  }
};

int Main(int argc, char** argv) {
  CLI::App app("Gimbal is an in-memory key-value store that moves data while it serves.", "gimbal");
  app.formatter(std::make_shared<WrappingFormatter>());
  app.set_version_flag("--version", "gimbal " GIMBAL_VERSION);
  app.require_subcommand(0, 1);
  app.footer(
      "To try it, start a cluster on this machine and connect with any Redis Cluster client.\n"
      "Every subcommand has its own --help. The exit code is 0 after success, 1 after a failure\n"
      "and 2 after bad usage.\n\n"
      "Example:\n"
      "  gimbal local up --dir /tmp/gimbal && redis-cli -c -p 7000 set greeting hello");

  // CLI11 would read and judge the environment variables of the other subcommands too.
  const std::string chosen = argc > 1 ? argv[1] : "";
  Action action;
  for (const auto& [name, subcommand] : Subcommand::All()) {
    CLI::App& command = *app.add_subcommand(name, subcommand->summary)->footer("");
    if (name == chosen) action = subcommand->define(command);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kExitBadUsage;
  }
  if (!action) {
    fmt::print(stderr, "{}", app.help());
    return kExitBadUsage;
  }

  const absl::Status status = action();
  if (status.ok()) return 0;
  fmt::print(stderr, "gimbal {}: {}\n", chosen, std::string(status.message()));
  return absl::IsInvalidArgument(status) ? kExitBadUsage : kExitFailure;
}

}  // namespace
}  // namespace gimbal

int main(int argc, char** argv) {
  // A closed connection is reported by the call that writes to it.
  std::signal(SIGPIPE, SIG_IGN);
  return gimbal::Main(argc, argv);
}
