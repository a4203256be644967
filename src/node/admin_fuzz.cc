// Any bodies for the admin API, one a line after a byte that picks the call, on a real coordinator.

#include <absl/strings/str_split.h>

#include "node/coordinator/admin_routes.h"
#include "node/fuzz_rig.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  fuzzing::ActiveCoordinator active;
  const std::vector<std::string> lines =
      absl::StrSplit(std::string(data, data + size), '\n', absl::SkipEmpty());
  for (const std::string& line : lines) {
    const AdminRoute& route = AdminRoutes()[static_cast<uint8_t>(line[0]) % AdminRoutes().size()];
    const Json arguments = ParseArguments(line.substr(1));
    const auto admin = active.coordinator.admin();
    if (!arguments.is_object() || !admin.ok()) continue;
    route.Run({active.coordinator, **admin, arguments, [](const absl::StatusOr<Json>&) {}});
    active.Run(100ms);
  }
  const auto snapshot = CoordinatorSnapshot::Of(active.coordinator, {});
  for (const AdminView& view : AdminViews()) {
    if (snapshot.cluster.ok()) view.show(snapshot);
  }
  return 0;
}
