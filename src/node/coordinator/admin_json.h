#pragma once

// The JSON of the admin API, which `--json` prints unchanged; see docs/admin-api.md. These are the
// names by which nlohmann-json finds conversions.

#include <nlohmann/json.hpp>

#include "coordinator/admin.h"

namespace gimbal {

using Json = nlohmann::ordered_json;

void to_json(Json& json, const SlotRange& slots);
void to_json(Json& json, const ServerStatus& server);
void to_json(Json& json, const TabletStatus& tablet);
void to_json(Json& json, const ClusterStatus& cluster);
// Throws if there is none of that name.
Way WayNamed(std::string_view name);
std::optional<uint32_t> WavesIn(const Json& arguments);
void to_json(Json& json, const MoveRequest& request);
void to_json(Json& json, const OperationStatus& move);
void to_json(Json& json, const PlannedMove& move);
void to_json(Json& json, const RecoveryPlan& plan);
void to_json(Json& json, const Event& event);
void to_json(Json& json, const LatencySecond& second);

// These throw std::exception on malformed input, as the library does.
void from_json(const Json& json, SlotRange& slots);
void from_json(const Json& json, MoveRequest& request);
// Only the options that `gimbal recover` and `gimbal accept-loss` share.
void from_json(const Json& json, RecoveryRequest& request);

// As in the server's log.
std::string IncarnationOf(const ServerInfo& server);

}  // namespace gimbal
