#pragma once

// What the subcommands that talk to a coordinator share.

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "base/slot.h"
#include "cli/admin/admin_client.h"

namespace gimbal {

struct AdminFlags {
  std::vector<Endpoint> at;
  AdminLogin login;
  bool json = false;

  // Adds --at, --json and the flags for credentials.
  void AddTo(CLI::App& app);
  AdminClient Client() const { return {at, login}; }

  // Prints a result as JSON or, by `describe`, for people. Passes a failure on.
  absl::Status Print(const absl::StatusOr<Json>& result,
                     const std::function<std::string(const Json&)>& describe) const;
};

// The positional argument FIRST-LAST, or one slot.
CLI::Option* AddSlotsArgument(CLI::App& app, SlotRange& slots, const std::string& help);

// Asks for `path` until `finished` says so of the answer, and returns that answer.
absl::StatusOr<Json> Follow(AdminClient& client, const std::string& path,
                            const std::function<bool(const Json&)>& finished);

// For the end of a line of progress. Empty if the status names none.
std::string FirstObstacleIn(const Json& status);
// The tablets that do not serve with three complete copies. As for `/readyz`, a move's donors
// count, since a capped move may last for days.
size_t CountLackingCopies(const Json& status);

// From now on Ctrl-C or SIGTERM prints the note, and ends the program with exit code 1.
void SayIfInterrupted(const std::string& note);

}  // namespace gimbal
