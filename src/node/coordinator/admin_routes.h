#pragma once

#include <functional>
#include <span>

#include "coordinator/coordinator.h"
#include "node/coordinator/admin_json.h"
#include "node/coordinator/snapshots.h"

namespace gimbal {

// One call of the admin API. Its handler runs on the active coordinator's thread, and may throw
// on malformed arguments before it has changed anything.
struct AdminRoute {
  struct Call {
    Coordinator& coordinator;
    Admin& admin;
    // The request's body, and as "id" the number in its path.
    const Json& arguments;
    Admin::Reply<Json> reply;
  };

  enum class Method : uint8_t { kGet, kPost };

  // Answers malformed arguments with a refusal.
  void Run(const Call& call) const;

  Method method;
  const char* path_pattern;
  void (*handle)(const Call& call);
  // The names that its arguments may have, between spaces. A misspelt `dry_run` or `waves` must not
  // pass for one that was left out.
  const char* fields = "";
};

std::span<const AdminRoute> AdminRoutes();

// A GET that shows the whole cluster. That is much work, so it is done on an HTTP thread, from a
// snapshot of the active coordinator.
struct AdminView {
  const char* path;
  Json (*show)(const CoordinatorSnapshot& snapshot);
};

std::span<const AdminView> AdminViews();

// Not an object if the body is malformed.
Json ParseArguments(const std::string& body);

}  // namespace gimbal
