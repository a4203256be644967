#pragma once

// Finds the slots whose copies differ, while the cluster serves. It runs in the operator's program
// and only reads, so no failover waits for it. See journal/comparing-copies-under-writes.md.

#include <CLI/CLI.hpp>

#include "cli/admin/admin_command.h"

namespace gimbal {

// {"differing": [{"slot", "keys", "key", "versions": {SERVER: version or null}}]}, in slot order.
// `keys` counts those that differ, and the rest is about one of them.
absl::StatusOr<Json> CompareCopies(const AdminFlags& admin, client::Login login);
// The failure that such a result is, or else OK.
absl::Status CheckThatNoneDiffer(const Json& result);

struct ComparisonFlags {
  client::Login server_login;
  bool skips = false;

  void AddTo(CLI::App& app);
};

// An upgrade begins when no running server has this program's version. It would promote and copy a
// wrong copy as readily as a right one, and so leave no trace of the right ones.
absl::Status CompareBeforeAnUpgrade(const AdminFlags& admin, const ComparisonFlags& flags);

}  // namespace gimbal
