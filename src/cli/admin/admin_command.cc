#include "cli/admin/admin_command.h"

#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <deque>
#include <thread>

#include "cli/flags.h"
#include "coordinator/admin.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

// Short work is seen to end at once; long work is not pestered.
constexpr Duration kFollowGapMin = 5ms;
constexpr Duration kFollowGapMax = 100ms;

std::atomic<const std::string*> interruption_note;

void OnInterrupt(int /*signal*/) {
  const std::string& note = *interruption_note;
  [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, note.data(), note.size());
  _exit(1);
}

}  // namespace

void AdminFlags::AddTo(CLI::App& app) {
  AddAtFlag(app, at);
  AddAdminLoginFlags(app, login);
  // It gains output that a program can read. It is off because people read text more easily; turn
  // it on in scripts. No gain was measured, and the journal has no entry for it.
  app.add_flag("--json", json, "Print the result as JSON; progress goes to standard error");
}

absl::Status AdminFlags::Print(const absl::StatusOr<Json>& result,
                               const std::function<std::string(const Json&)>& describe) const {
  if (result.ok()) fmt::print("{}\n", json ? result->dump() : describe(*result));
  return result.status();
}

CLI::Option* AddSlotsArgument(CLI::App& app, SlotRange& slots, const std::string& help) {
  const auto parse = [&slots](const std::string& text) { slots = ParseSlotsFlag(text); };
  return app.add_option_function<std::string>("slots", parse, help)->type_name("FIRST-LAST");
}

absl::StatusOr<Json> Follow(AdminClient& client, const std::string& path,
                            const std::function<bool(const Json&)>& finished) {
  const SystemClock clock;
  const Instant start = clock.Now();
  while (true) {
    auto answer = client.Get(path);
    if (!answer.ok() || finished(*answer)) return answer;
    std::this_thread::sleep_for(
        std::clamp((clock.Now() - start) / 50, kFollowGapMin, kFollowGapMax));
  }
}

std::string FirstObstacleIn(const Json& status) {
  const Json obstacles = status.value("obstacles", Json::array());
  return obstacles.empty() ? "" : "; " + obstacles.front().get<std::string>();
}

size_t CountLackingCopies(const Json& status) {
  if (status["replicated"]) return 0;
  const Json& tablets = status["tablets"];
  const size_t moving = std::ranges::count_if(tablets, [](const Json& tablet) {
    return tablet["state"] == NameOf(TabletState::kMoving) && tablet["started"] &&
           tablet["copies_missing"] == 0;
  });
  const size_t at_rest = std::ranges::count_if(
      tablets, [](const Json& tablet) { return tablet["state"] == NameOf(TabletState::kOk); });
  // Then the coordinator has heard no server yet, and has only the map's word.
  if (at_rest == tablets.size()) return std::max<size_t>(1, at_rest);
  return tablets.size() - at_rest - moving;
}

void SayIfInterrupted(const std::string& note) {
  // The earlier ones stay, since the handler may be reading one on another thread.
  static std::deque<std::string> notes;
  interruption_note = &notes.emplace_back("\n" + note + "\n");
  std::signal(SIGINT, OnInterrupt);
  std::signal(SIGTERM, OnInterrupt);
}

}  // namespace gimbal
