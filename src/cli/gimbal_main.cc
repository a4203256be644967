#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <span>

#include "base/version.h"
#include "cli/subcommand.h"

// jemalloc's settings. Left alone it gives pages back only in a thread that allocates: a shard pays
// for that, and an idle one keeps what a burst left over. And of buffers of a few kilobytes a
// thread caches only 20, fewer than a busy shard takes and frees in a turn.
// NOLINTNEXTLINE(*-non-const-global-variables, readability-identifier-naming)
const char* malloc_conf =
    "background_thread:true,max_background_threads:1,dirty_decay_ms:1000,"
    "tcache_nslots_small_min:100";

namespace gimbal {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitBadUsage = 2;

// Otherwise a file or a socket would get the number of a closed one, and messages would go into it.
bool OccupyStandardDescriptors() {
  return std::ranges::all_of(
      std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}, [](int number) {
        return fcntl(number, F_GETFD) >= 0 || open("/dev/null", O_RDWR) == number;
      });
}

// As an unset variable leaves it. CLI11 would take --force= for --force, and give an option the
// next word.
void RefuseEmptyValues(std::span<char*> words) {
  for (const std::string_view word : words) {
    if (word == "--") return;
    if (word.starts_with("--") && word.find('=') == word.size() - 1) {
      throw CLI::ValidationError(std::string(word) + " has no value");
    }
  }
}

int Main(int argc, char** argv) {
  CLI::App app("Gimbal: an in-memory key-value store that moves data while it serves.", "gimbal");
  app.set_version_flag("--version", "gimbal " + std::string(gimbal::ProgramVersion()));
  app.require_subcommand(0, 1);
  app.footer(
      "To try it:\n"
      "  gimbal local up --dir /tmp/gimbal && redis-cli -c -p 7000 set greeting hello\n\n"
      "Exit codes: 0 success, 1 failure, 2 bad usage.");

  // CLI11 would read and judge the environment variables of the other subcommands too.
  const std::string chosen = argc > 1 ? argv[1] : "";
  Action action;
  for (const auto& [name, subcommand] : Subcommand::All()) {
    CLI::App& command = *app.add_subcommand(name, subcommand->summary)->footer("");
    if (name == chosen) action = subcommand->define(command);
  }
  try {
    RefuseEmptyValues({argv, argv + argc});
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
  if (!gimbal::OccupyStandardDescriptors()) return gimbal::kExitFailure;
  // A closed connection is reported by the call that writes to it.
  std::signal(SIGPIPE, SIG_IGN);
  return gimbal::Main(argc, argv);
}
