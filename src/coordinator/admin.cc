#include "coordinator/admin.h"

#include <array>

namespace gimbal {

std::string_view NameOf(ServerState state) {
  constexpr std::array kNames = {"up", "down", "draining", "stopping"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view NameOf(PlannedAbsence absence) {
  constexpr std::array kNames = {"none", "restart", "maintenance"};
  return kNames.at(static_cast<size_t>(absence));
}

std::string_view NameOf(TabletState state) {
  constexpr std::array kNames = {"ok", "moving", "repairing", "unavailable"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view NameOf(OperationState state) {
  constexpr std::array kNames = {"running", "done", "overtaken", "cancelled"};
  return kNames.at(static_cast<size_t>(state));
}

std::string_view NameOf(Cause cause) {
  constexpr std::array kNames = {"none",      "balancer", "move",    "drain",
                                 "departure", "repair",   "recovery"};
  return kNames.at(static_cast<size_t>(cause));
}

std::string_view NameOf(Phase phase) {
  constexpr std::array kNames = {"waiting", "copying",   "handing-over", "pausing",
                                 "paused",  "releasing", "ended"};
  return kNames.at(static_cast<size_t>(phase));
}

std::string_view NameOf(Way way) {
  constexpr std::array kNames = {"auto", "copy-first", "ownership-first", "through-backups"};
  return kNames.at(static_cast<size_t>(way));
}

}  // namespace gimbal
