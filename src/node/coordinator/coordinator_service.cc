#include "node/coordinator/coordinator_service.h"

#include <spdlog/spdlog.h>

#include <future>
#include <mutex>

#include "node/coordinator/admin_routes.h"
#include "node/coordinator/coordinator_thread.h"
#include "node/http/http_status.h"
#include "node/monitor/coordinator_checkup.h"
#include "node/monitor/dashboard.h"

namespace gimbal {
namespace {

constexpr size_t kHttpThreads = 16;

// Longer than a coordinator that cannot record a change stays active.
constexpr Duration kAnswerWaitMax = 5s;

struct Answer {
  static Answer Refusal(const absl::Status& why) {
    return {HttpStatusOf(why), Json::object({{"error", std::string(why.message())}})};
  }

  int status = kHttpOk;
  Json body;
};

Answer PointToActive(const Leader& leader, const absl::Status& why_not_here) {
  Answer answer = Answer::Refusal(why_not_here);
  if (!leader.is_self && !leader.address.empty()) {
    answer.status = kHttpRedirect;
    answer.body["active"] = leader.address;
  }
  return answer;
}

void Dispatch(Coordinator& coordinator, const AdminRoute& route, const Json& arguments,
              const std::shared_ptr<std::promise<Answer>>& answer) {
  const auto admin = coordinator.admin();
  if (!admin.ok()) return answer->set_value(PointToActive(coordinator.leader(), admin.status()));
  const auto reply = [answer](absl::StatusOr<Json> body) {
    answer->set_value(body.ok() ? Answer{.body = *std::move(body)}
                                : Answer::Refusal(body.status()));
  };
  route.Run({coordinator, **admin, arguments, reply});
}

Answer Ask(CoordinatorThread& thread, const AdminRoute& route, const HttpMessage& request,
           const std::string& id) {
  Json arguments = Json::object();
  if (route.method == AdminRoute::Method::kPost) {
    // Insisting on the type keeps a web page from posting here through the operator's browser.
    const bool typed = request.Header("Content-Type").starts_with("application/json");
    arguments = ParseArguments(request.body);
    if (!typed || !arguments.is_object()) {
      return Answer::Refusal(absl::InvalidArgumentError(
          "send a JSON object, as application/json, with no fraction or negative number"));
    }
  }
  if (!id.empty()) arguments["id"] = std::strtoull(id.c_str(), nullptr, 10);
  auto answer = std::make_shared<std::promise<Answer>>();
  std::future<Answer> future = answer->get_future();
  thread.Post([&route, arguments, answer](Coordinator& coordinator) {
    Dispatch(coordinator, route, arguments, answer);
  });
  if (future.wait_for(kAnswerWaitMax) == std::future_status::ready) return future.get();
  return Answer::Refusal(absl::UnavailableError("the change is not recorded yet, but may be"));
}

HttpMessage Respond(const Answer& answer, const std::string& scheme, const HttpMessage& request) {
  HttpMessage response{
      .status = answer.status,
      .headers = {{"Content-Type", "application/json"}},
      .body = answer.body.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
  if (answer.status == kHttpRedirect) {
    response.headers["Location"] = scheme + "://" + answer.body.value("active", "") + request.path;
  }
  return response;
}

// Answers the requests for one view. It writes each snapshot out once, and one at a time, so that
// many callers take one core at most.
class ViewPage {
 public:
  ViewPage(const AdminView& view, CoordinatorThread& thread, std::string scheme)
      : view_(view), thread_(thread), scheme_(std::move(scheme)) {}

  HttpMessage Get(const HttpMessage& request) {
    const Snapshots::Future future = thread_.RequestSnapshot();
    if (future.wait_for(kAnswerWaitMax) != std::future_status::ready) {
      const auto why = absl::UnavailableError("the coordinator's thread does not answer");
      return Respond(Answer::Refusal(why), scheme_, request);
    }
    const CoordinatorSnapshot& snapshot = future.get();
    if (!snapshot.cluster.ok()) {
      return Respond(PointToActive(snapshot.leader, snapshot.cluster.status()), scheme_, request);
    }
    const std::lock_guard lock(mutex_);
    // A later snapshot is as good.
    if (snapshot.number > shown_number_) {
      shown_ = Respond({.body = view_.show(snapshot)}, scheme_, request);
      shown_number_ = snapshot.number;
    }
    return shown_;
  }

 private:
  const AdminView& view_;
  CoordinatorThread& thread_;
  const std::string scheme_;
  std::mutex mutex_;
  HttpMessage shown_;
  uint64_t shown_number_ = 0;
};

}  // namespace

absl::StatusOr<std::unique_ptr<CoordinatorService>> CoordinatorService::Start(
    const CoordinatorOptions& options) {
  const Identity& identity = options.identity;
  if (absl::Status valid = identity.Check(kCoordinatorPortCount); !valid.ok()) return valid;
  RaiseDescriptorLimit();
  auto peers = Socket::Listen(identity.Bound(CoordinatorPeerPort(identity.port)));
  if (!peers.ok()) return peers.status();
  auto http = HttpServer::Listen(identity, identity.port, kHttpThreads);
  if (!http.ok()) return http.status();
  spdlog::info("coordinator listening at {}:{}", identity.host, identity.port);
  return std::make_unique<CoordinatorService>(options, *std::move(peers), *std::move(http));
}

CoordinatorService::CoordinatorService(const CoordinatorOptions& options, Socket peer_listener,
                                       std::unique_ptr<HttpServer> http)
    : credentials_(options.identity.credentials), etcd_(options.etcd), http_(std::move(http)) {
  const Identity& identity = options.identity;
  const CoordinatorConfig config{.name = identity.name,
                                 .address = Endpoint{identity.host, identity.port}.ToString(),
                                 .seed = DrawIncarnation(),
                                 .key_prefix = options.etcd.prefix,
                                 .grace = options.grace,
                                 .auto_recover = options.auto_recover,
                                 .dials_servers = true};
  coordinator_ = std::make_unique<CoordinatorThread>(config, std::move(peer_listener),
                                                     identity.credentials.ForPeers(), options.etcd);
  for (const AdminRoute& route : AdminRoutes()) {
    http_->routes().Add(
        route.method == AdminRoute::Method::kGet ? "GET" : "POST", route.path_pattern,
        [this, &route](const HttpMessage& request, const std::string& id) {
          return Respond(Ask(*coordinator_, route, request, id), http_->scheme(), request);
        });
  }
  for (const AdminView& view : AdminViews()) {
    const auto page = std::make_shared<ViewPage>(view, *coordinator_, http_->scheme());
    http_->routes().Add("GET", view.path, [page](const HttpMessage& request, const std::string&) {
      return page->Get(request);
    });
  }
  http_->routes().Add(
      "GET", "/v1/lateness", [this](const HttpMessage& request, const std::string&) {
        return Respond({.body = coordinator_->lateness().Show()}, http_->scheme(), request);
      });
  AddMonitorRoutes(
      *http_, [this, name = identity.name] { return CheckUpCoordinator(name, *coordinator_); });
  AddDashboardRoutes(*http_);
  http_->Start();
}

absl::Status CoordinatorService::ReloadCredentials() {
  const TlsContext trial =
      etcd_.tls.enabled() ? TlsContext::ForDialling(etcd_.tls_files) : TlsContext();
  if (!trial.error().empty()) return absl::InvalidArgumentError(trial.error());
  if (absl::Status reloaded = credentials_.Reload(); !reloaded.ok()) return reloaded;
  etcd_.tls.Adopt(trial);
  return absl::OkStatus();
}

void CoordinatorService::Leave() { coordinator_->Post(&Coordinator::Resign); }

bool CoordinatorService::HasLeft() const { return coordinator_->HasResigned(); }

CoordinatorService::~CoordinatorService() = default;

}  // namespace gimbal
