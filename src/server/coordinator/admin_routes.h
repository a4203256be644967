#pragma once

#include <functional>
#include <span>

#include "coordinator/coordinator.h"
#include "server/coordinator/admin_json.h"

namespace gimbal {

// One call of the admin API. Its handler runs on the active coordinator's thread, and may throw
// on malformed arguments before it has changed anything.
struct AdminRoute {
  struct Call {
    Coordinator& coordinator;
    Admin& admin;
    // The request's body, with the number in its path added as "id".
    const Json& arguments;
    Admin::Reply<Json> reply;
  };

  enum class Method : uint8_t { kGet, kPost };

  // Answers malformed arguments with a refusal.
  void Run(const Call& call) const;

  Method method;
  const char* path_pattern;
  void (*handle)(const Call& call);
};

std::span<const AdminRoute> AdminRoutes();

// The result is not an object if the body is malformed.
Json ParseArguments(const std::string& body);

}  // namespace gimbal
