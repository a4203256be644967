// What a session records about its slow requests, for operators.

#include <fmt/format.h>

#include "command/table.h"
#include "shard/session.h"

namespace gimbal {
namespace {

// In an overload every input is late, and the entries would take the log's lock for each.
constexpr Duration kLateInputLoggedEvery = 1ms;

}  // namespace

void Session::LogSlow(const Route& route, const SlowLog::KeyExcerpt& key, Duration waited) {
  services_.commands.slow_log().Add({services_.clock.WallNow(),
                                     waited,
                                     NameOf(*route.counted_as),
                                     key,
                                     *route.slot,
                                     {client_.address, client_.name}});
}

void Session::NoteDelay(const Request& request) {
  const Route& route = request.call.route;
  if (request.waited >= SlowLog::kThreshold) {
    LogSlow(route, request.at_connection.key, *request.waited);
  }
  if (!request.costly) return;
  services_.commands.shared().delay_notes->NoteCostly(
      {fmt::format("{} {}", NameOf(*route.counted_as), request.at_connection.key.ToString()),
       client_.name.empty() ? client_.address
                            : fmt::format("{} ({})", client_.address, client_.name),
       services_.clock.Now() - request.arrived});
}

// The requests that came together have waited equally long, so the first stands for them all.
void Session::NoteLateInput(const Route& route, Args args) {
  if (route.command == nullptr || !route.slot) return;
  const Duration waited = std::exchange(input_waited_, {});
  Instant& logged_at = services_.meters.late_input_logged_at;
  if (received_at_ < logged_at + kLateInputLoggedEvery) return;
  logged_at = received_at_;
  SlowLog::KeyExcerpt key;
  if (route.key_at != 0) key.Assign(args[route.key_at]);
  LogSlow(route, key, waited);
}

}  // namespace gimbal
