#include "cli/admin/shutdown.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <map>
#include <string>
#include <thread>

#include "cli/admin/admin_command.h"
#include "cli/display.h"
#include "cli/subcommand.h"
#include "io/system_clock.h"
#include "wire/disk_status.h"

namespace gimbal {
namespace {

struct Flags : AdminFlags {
  bool force = false;
};

// A server stays for as long as it cannot save, but the command must end.
constexpr Duration kFailingDiskPatience = 8s;
constexpr Duration kSlowDiskPatience = 30s;

// What has become of each server, over all the statuses seen. A status alone forgets a server that
// was told to stop, once it has been restarted or another coordinator has taken over.
class Fates {
 public:
  enum class Fate { kSaving, kSaved, kUnsaved, kRunning, kDown };

  // A forced server gives a failing disk up by itself, so it is waited for as a slow one is.
  explicit Fates(bool force)
      : failing_patience_(force ? kSlowDiskPatience : kFailingDiskPatience) {}

  void Note(const Json& status) {
    for (const Json& server : status["servers"]) {
      const std::string name = server["name"];
      const Json& disk = server["disk"];
      if (disk["stopping"] && disk["closed"]) {
        fates_[name] = Fate::kSaved;
      } else if (server["state"] == NameOf(ServerState::kStopping)) {
        if (fates_[name] != Fate::kSaved) fates_[name] = Fate::kSaving;
        for (const Json& alarm : disk["alarms"]) NoteAlarm(name, alarm);
      } else if (server["state"] != NameOf(ServerState::kDown)) {
        fates_[name] = Fate::kRunning;
      } else if (!fates_.contains(name)) {
        fates_[name] = disk["stopping"] == true ? Fate::kUnsaved : Fate::kDown;
      } else if (fates_[name] != Fate::kSaved && fates_[name] != Fate::kDown) {
        fates_[name] = Fate::kUnsaved;
      }
    }
  }

  Json Names(Fate fate) const {
    Json names = Json::array();
    for (const auto& [name, its_fate] : fates_) {
      if (its_fate == fate) names.push_back(name);
    }
    return names;
  }

  // Empty unless some server has had trouble with its disk for too long.
  const std::string& stuck() const { return stuck_; }

 private:
  void NoteAlarm(const std::string& name, const std::string& alarm) {
    const bool fails = alarm.starts_with(kDiskIsFailing);
    if (!fails && !alarm.starts_with(kDiskIsSlow)) return;
    const Instant now = SystemClock().Now();
    const Instant since = troubled_since_.try_emplace(name, now).first->second;
    if (now - since < (fails ? failing_patience_ : kSlowDiskPatience)) return;
    stuck_ = fmt::format("{} says that {}", name, alarm);
  }

  const Duration failing_patience_;
  std::map<std::string, Fate> fates_;
  std::map<std::string, Instant> troubled_since_;
  std::string stuck_;
};

// A disk that is only behind, as after a burst of writes, is given some time to catch up.
absl::StatusOr<Json> TellToStop(AdminClient& client, bool force, Duration patience) {
  const Instant deadline = SystemClock().Now() + patience;
  for (;; std::this_thread::sleep_for(100ms)) {
    auto told = client.Post("/v1/shutdown", Json::object({{"force", force}}), patience);
    const bool is_behind =
        absl::StrContains(told.status().message(), std::string(kDiskIsSlow)) ||
        absl::StrContains(told.status().message(), std::string(kDiskIsCatchingUp));
    if (!is_behind || SystemClock().Now() >= deadline) return told;
  }
}

std::string Describe(const Json& result) {
  const std::string unsaved =
      result["unsaved"].empty()
          ? ""
          : fmt::format(" Stopped without saving: {}.", ShowNames(result["unsaved"]));
  const std::string down =
      result.contains("down")
          ? fmt::format(" Down, and so not told to stop: {}.", ShowNames(result["down"]))
          : "";
  return fmt::format("Saved and stopped: {}.{}{} The coordinators and etcd can now be stopped too.",
                     ShowNames(result["saved"]), unsaved, down);
}

Action Define(CLI::App& app) {
  auto flags = std::make_shared<Flags>();
  // It stops a cluster whose disks fail or that has none. It is off because what is not saved is
  // then lost; turn it on only to give that data up. No gain was measured. See
  // journal/bugs/bug-shutdown-exited-without-saving.md.
  app.add_flag("--force", flags->force, "Even if some server cannot save its data");
  flags->AddTo(app);
  app.footer(
      "Every server writes its exact state to its --data-dir, and exits. Start them again with\n"
      "the same command lines, and the cluster goes on by itself with nothing lost.\n\n"
      "Example:\n  gimbal shutdown --at 127.0.0.1:7400");
  return [flags] {
    AdminClient client = flags->Client();
    return flags->Print(ShutDownServers(client, flags->force, kAdminPatience), Describe);
  };
}

const Subcommand kShutdown("shutdown", "Save everything to disk, and stop every server", Define);

}  // namespace

absl::StatusOr<Json> ShutDownServers(AdminClient& client, bool force, Duration patience) {
  using enum Fates::Fate;
  Fates fates(force);
  auto before = client.Get("/v1/status", patience);
  if (!before.ok()) return before;
  fates.Note(*before);
  auto told = TellToStop(client, force, patience);
  if (!told.ok()) return told;
  auto status = Follow(client, "/v1/status", [&](const Json& now) {
    fates.Note(now);
    return fates.Names(kSaving).empty() || !fates.stuck().empty();
  });
  if (!status.ok()) return status;
  if (const Json saving = fates.Names(kSaving); !saving.empty()) {
    return absl::AbortedError(fmt::format(
        "{}. These have stopped serving, and stay until they have saved: {}. Do not switch them "
        "off: mend the disks and run this again, or give their data up by --force",
        fates.stuck(), ShowNames(saving)));
  }
  if (const Json running = fates.Names(kRunning); !running.empty()) {
    return absl::AbortedError(fmt::format(
        "these were started during the shutdown, and are running: {}. If they crashed before that, "
        "they have not saved everything. See their logs, and run this again to stop them",
        ShowNames(running)));
  }
  const Json unsaved = fates.Names(kUnsaved);
  Json result{{"saved", fates.Names(kSaved)}, {"unsaved", unsaved}};
  if (!fates.Names(kDown).empty()) result["down"] = fates.Names(kDown);
  if (unsaved.empty() || force) return result;
  return absl::DataLossError(
      fmt::format("these stopped without saying that they had saved everything: {}. See their logs",
                  ShowNames(unsaved)));
}

}  // namespace gimbal
