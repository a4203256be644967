#include "node/coordinator/admin_routes.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "io/net/address.h"

namespace gimbal {
namespace {

using Call = AdminRoute::Call;

Admin::Done ReplyWith(const Call& call, Json answer) {
  return [reply = call.reply, answer = std::move(answer)](const absl::Status& status) {
    status.ok() ? reply(answer) : reply(status);
  };
}

template <typename T>
Admin::Reply<T> ReplyAs(const Call& call, const char* name) {
  return [reply = call.reply, name](const absl::StatusOr<T>& result) {
    result.ok() ? reply(Json::object({{name, *result}})) : reply(result.status());
  };
}

void GetActive(const Call& call) {
  const Leader leader = call.coordinator.leader();
  call.reply(Json{{"coordinator", leader.name}, {"address", leader.address}});
}

Json ShowStatus(const CoordinatorSnapshot& snapshot) {
  Json status = *snapshot.cluster;
  status["operations"] = snapshot.operations;
  const std::optional<EtcdSpace>& space = snapshot.etcd.space;
  status["etcd"] = {{"quota_bytes", space ? Json(space->quota) : Json()},
                    {"free_bytes", space ? Json(space->free) : Json()},
                    {"warnings", snapshot.etcd.warnings}};
  return status;
}

void GetEvents(const Call& call) {
  call.reply(Json::object({{"events", call.coordinator.EventsAfter(0)}}));
}

void GetLatency(const Call& call) {
  call.reply(Json::object({{"seconds", call.coordinator.RecentLatency()}}));
}

// In the form of Prometheus's HTTP service discovery.
Json ShowTargets(const CoordinatorSnapshot& snapshot) {
  Json groups = Json::array();
  for (const ServerStatus& server : snapshot.cluster->servers) {
    const ServerInfo& info = server.info;
    groups.push_back({{"targets", Json::array({Endpoint{info.host, info.HttpPort()}.ToString()})},
                      {"labels", {{"server", info.name}, {"zone", info.zone}}}});
  }
  return groups;
}

void GetMoves(const Call& call) { call.reply(Json::object({{"moves", call.admin.Moves()}})); }

void GetOperations(const Call& call) {
  call.reply(Json::object({{"operations", call.admin.Operations(/*with_ended=*/true)}}));
}

void GetMove(const Call& call) {
  const auto move = call.admin.MoveProgress(call.arguments.at("id"));
  move.ok() ? call.reply(Json(*move)) : call.reply(move.status());
}

void Init(const Call& call) {
  call.admin.Init(call.arguments.at("servers"), ReplyWith(call, Json::object()));
}

void StartMove(const Call& call) {
  call.admin.StartMove(call.arguments.get<MoveRequest>(), ReplyAs<OperationId>(call, "id"));
}

void CancelMove(const Call& call) {
  const OperationId id = call.arguments.at("id");
  call.admin.CancelMove(id, ReplyWith(call, Json::object({{"id", id}})));
}

void SetWay(const Call& call) {
  const OperationId id = call.arguments.at("id");
  const Way way = WayNamed(call.arguments.at("way").get<std::string>());
  call.admin.SetWay(id, way, ReplyWith(call, {{"id", id}, {"way", NameOf(way)}}));
}

void Pause(const Call& call) {
  const OperationId id = call.arguments.at("id");
  call.admin.AllowWaves(id, 0, ReplyWith(call, Json::object({{"id", id}})));
}

void Resume(const Call& call) {
  const OperationId id = call.arguments.at("id");
  call.admin.AllowWaves(id, WavesIn(call.arguments), ReplyWith(call, Json::object({{"id", id}})));
}

void Drain(const Call& call) {
  const std::string server = call.arguments.at("server");
  const bool cancel = call.arguments.value("cancel", false);
  Admin::Done done = ReplyWith(call, {{"server", server}, {"draining", !cancel}});
  cancel ? call.admin.CancelDrain(server, std::move(done))
         : call.admin.Drain(server, call.arguments.value("force", false), std::move(done));
}

void PlanAbsence(const Call& call, const AbsenceRequest& request) {
  call.admin.PlanAbsence(request, [reply = call.reply](const auto& servers) {
    if (!servers.ok()) return reply(servers.status());
    Json answer;
    for (const ServerInfo& server : *servers) {
      answer["servers"].push_back(server.name);
      answer["incarnations"][server.name] = IncarnationOf(server);
    }
    reply(answer);
  });
}

void Restart(const Call& call) {
  PlanAbsence(call, {.name = call.arguments.at("name"), .kind = PlannedAbsence::kRestart});
}

void SetMaintenance(const Call& call) {
  AbsenceRequest request{.name = call.arguments.at("name")};
  if (!call.arguments.value("end", false)) request.kind = PlannedAbsence::kMaintenance;
  const Json seconds = call.arguments.value("seconds", Json(request.length / 1s));
  if (!seconds.is_number_integer() || seconds < 1 || seconds > kMaintenanceMax / 1s) {
    throw std::invalid_argument("seconds must be a number from 1 to " +
                                std::to_string(kMaintenanceMax / 1s));
  }
  request.length = seconds.get<int64_t>() * 1s;
  PlanAbsence(call, request);
}

void Rebalance(const Call& call) {
  call.admin.Rebalance(call.arguments.value("dry_run", false),
                       ReplyAs<std::vector<PlannedMove>>(call, "moves"));
}

void SetBalancer(const Call& call) {
  const bool on = call.arguments.at("on");
  call.admin.SetBalancer(on, ReplyWith(call, Json::object({{"balancer", on}})));
}

void OrderRecovery(const Call& call, const RecoveryRequest& request) {
  call.admin.Recover(request, [reply = call.reply,
                               request](const absl::StatusOr<RecoveryPlan>& plan) {
    if (!plan.ok()) return reply(plan.status());
    if (plan->is_recorded || request.dry_run) return reply(Json(*plan));
    reply(absl::FailedPreconditionError(
        "some writes came after ones that are lost, and have not been saved. `gimbal accept-loss` "
        "saves them"));
  });
}

void AcceptLoss(const Call& call) {
  auto request = call.arguments.get<RecoveryRequest>();
  request.slots = call.arguments.at("slots");
  request.accept_loss = true;
  OrderRecovery(call, request);
}

void Recover(const Call& call) { OrderRecovery(call, call.arguments.get<RecoveryRequest>()); }

void ShutDown(const Call& call) {
  call.admin.ShutDown(call.arguments.value("force", false), ReplyWith(call, Json::object()));
}

using enum AdminRoute::Method;

constexpr AdminRoute kRoutes[] = {
    {kGet, "/v1/active", GetActive},
    {kGet, "/v1/events", GetEvents},
    {kGet, "/v1/latency", GetLatency},
    {kGet, "/v1/moves", GetMoves},
    {kGet, "/v1/operations", GetOperations},
    {kGet, R"(/v1/(?:moves|operations)/(\d{1,20}))", GetMove, "id"},
    {kPost, "/v1/init", Init, "servers"},
    {kPost, "/v1/moves", StartMove, "slots to new_backups way copy_first max_rate waves paused"},
    {kPost, "/v1/drain", Drain, "server cancel force"},
    {kPost, "/v1/restart", Restart, "name"},
    {kPost, "/v1/maintenance", SetMaintenance, "name seconds end"},
    {kPost, "/v1/rebalance", Rebalance, "dry_run"},
    {kPost, "/v1/balancer", SetBalancer, "on"},
    {kPost, "/v1/accept-loss", AcceptLoss, "slots dry_run salvaged"},
    {kPost, "/v1/recover", Recover, "dry_run salvaged"},
    {kPost, "/v1/shutdown", ShutDown, "force"},
    {kPost, R"(/v1/(?:moves|operations)/(\d{1,20})/cancel)", CancelMove, "id"},
    {kPost, R"(/v1/(?:moves|operations)/(\d{1,20})/way)", SetWay, "id way"},
    {kPost, R"(/v1/(?:moves|operations)/(\d{1,20})/pause)", Pause, "id"},
    {kPost, R"(/v1/(?:moves|operations)/(\d{1,20})/resume)", Resume, "id waves"},
};

constexpr AdminView kViews[] = {{"/v1/status", ShowStatus}, {"/v1/targets", ShowTargets}};

}  // namespace

std::span<const AdminView> AdminViews() { return kViews; }

std::span<const AdminRoute> AdminRoutes() { return kRoutes; }

void AdminRoute::Run(const Call& call) const try {
  const std::vector<std::string> known = absl::StrSplit(fields, ' ', absl::SkipEmpty());
  for (const auto& field : call.arguments.items()) {
    if (std::ranges::count(known, field.key()) == 0) {
      throw std::invalid_argument(fmt::format("this call has no field '{:.64}'", field.key()));
    }
  }
  handle(call);
} catch (const std::exception& error) {
  call.reply(absl::InvalidArgumentError(error.what()));
}

Json ParseArguments(const std::string& body) {
  // Every number in the API is a count, and the library would cast any number to one unchecked.
  bool in_range = true;
  const auto keep = [&](int depth, Json::parse_event_t, Json& value) {
    if (value.is_number_float()) {
      const auto real = value.get<double>();
      in_range = in_range && real >= 0 && real < 0x1p63 && real == std::floor(real);
      value = static_cast<uint64_t>(in_range ? real : 0);
    }
    in_range = in_range && (!value.is_number() || value.is_number_unsigned());
    return depth < 8;
  };
  Json arguments = Json::parse(body, keep, /*allow_exceptions=*/false);
  // The library stops reading at a zero byte.
  if (!in_range || body.find('\0') != std::string::npos) arguments = Json::value_t::discarded;
  return arguments;
}

}  // namespace gimbal
