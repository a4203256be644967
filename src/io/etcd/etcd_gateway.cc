#include "io/etcd/etcd_gateway.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "io/etcd/etcd_replies.h"
#include "io/system_clock.h"

namespace gimbal {
namespace {

// A call that reaches etcd during an election hangs for seconds, though a new one would succeed as
// soon as the election is over. So give up early, unless etcd has shown that it is merely slow.
constexpr Duration kTimeoutMin = 100ms;
constexpr Duration kTimeoutMax = 2s;
constexpr int kFailuresPerDoubling = 4;
constexpr int kDoublingsMax = 5;
constexpr Duration kTimePerByte = 200ns;
// A standby writes nothing for days, and its next claim must not wait as long as its last had to.
constexpr Duration kPaceKeptFor = 10s;

// A name server may be lost with the member in use, and a look-up then takes seconds. So the other
// members' addresses are kept at hand.
constexpr Duration kLookUpInterval = 2s;

// Fewer are an election, which is no news.
constexpr int kFailuresToWarn = 8;
// With the advised settings an election takes at most 600 ms, and with etcd's own at least 1 s.
constexpr Duration kSlowElection = 900ms;
// etcd hashes the password, slowly on purpose.
constexpr Duration kLoginTime = 500ms;

bool IsRefusal(const HttpMessage& response) {
  return response.status >= 400 && response.status < 500 && response.status != 408;
}

absl::Status FailureIn(const HttpMessage& response) {
  if (response.status == 404) {
    return absl::FailedPreconditionError("it has no JSON gateway; set its enable-grpc-gateway");
  }
  const std::string words =
      MessageInEtcdError(response.body)
          .value_or(fmt::format("HTTP {}: {:.200}", response.status, response.body));
  if (absl::StrContains(words, "mvcc: required revision")) return absl::OutOfRangeError(words);
  const bool is_lasting = IsRefusal(response) || words.ends_with("permission denied");
  return is_lasting ? absl::FailedPreconditionError(words) : absl::UnavailableError(words);
}

}  // namespace

absl::StatusOr<EtcdCluster> EtcdCluster::Parse(const std::string& urls, const TlsFiles& files) {
  const bool encrypted = urls.starts_with("https://");
  const std::string bare =
      absl::StrReplaceAll(urls + ",", {{encrypted ? "https://" : "http://", ""}, {"/,", ","}});
  const auto members = Endpoint::ParseList(std::string_view(bare).substr(0, bare.size() - 1));
  if (!members.ok() || bare.find('/') != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("'{}' is not http://HOST:PORT[,...], nor all https://", urls));
  }
  const TlsContext tls = encrypted ? TlsContext::ForDialling(files) : TlsContext(files);
  if (!tls.error().empty()) return absl::InvalidArgumentError(tls.error());
  if (tls.enabled() && !encrypted) {
    return absl::InvalidArgumentError("certificates for etcd are of no use without https://");
  }
  return EtcdCluster{*members, files, tls};
}

EtcdGateway::EtcdGateway(const EtcdCluster& cluster, Use use) : cluster_(cluster), use_(use) {
  for (const Endpoint& member : cluster_.members) clients_.emplace_back(member, cluster_.tls);
}

absl::StatusOr<nlohmann::json> EtcdGateway::Call(const std::string& path,
                                                 const nlohmann::json& request,
                                                 size_t reply_bytes) {
  const Instant start = SystemClock().Now();
  if (start >= next_look_up_) {
    next_look_up_ = start + kLookUpInterval;
    for (HttpClient& client : clients_) client.RefreshAddress();
  }
  const std::string body = request.dump();
  Pace& pace = paces_[path];
  if (start - std::exchange(pace.called_at, start) > kPaceKeptFor) pace = {.called_at = start};
  auto reply = PostLoggedIn(
      path, body, use_ == Use::kUpkeep ? kTimeoutMax : pace.Timeout(body.size() + reply_bytes));
  const Instant now = SystemClock().Now();
  pace.failures_in_a_row = absl::IsUnavailable(reply.status()) ? pace.failures_in_a_row + 1 : 0;
  if (reply.ok()) {
    pace.latency = std::max(now - std::max(start, logged_in_at_), pace.latency * 3 / 4);
    ++counts_.answered;
    if (path != kEtcdStatusPath) NoteAnswer(*reply, now);
  } else if (absl::IsOutOfRange(reply.status())) {
    ++counts_.answered;
  } else {
    NoteFailure(reply.status(), start);
  }
  return reply;
}

absl::StatusOr<std::string> EtcdGateway::ReadMetrics() {
  const Instant start = SystemClock().Now();
  auto response = Send({.method = "GET", .path = "/metrics"}, kTimeoutMax);
  if (response.ok() && response->status == 200) {
    ++counts_.answered;
    return std::move(response->body);
  }
  const absl::Status why =
      response.ok() ? absl::Status(IsRefusal(*response) ? absl::StatusCode::kFailedPrecondition
                                                        : absl::StatusCode::kUnavailable,
                                   fmt::format("HTTP {}", response->status))
                    : response.status();
  NoteFailure(why, start);
  return why;
}

void EtcdGateway::NoteAnswer(const nlohmann::json& reply, Instant now) {
  if (use_ == Use::kUpkeep) {
    failures_in_a_row_ = 0;
    return;
  }
  const std::string term = RaftTermInEtcdReply(reply);
  if (failures_in_a_row_ >= kFailuresToWarn) spdlog::info("etcd answers again");
  if (failures_in_a_row_ > 0 && !raft_term_.empty() && term != raft_term_ &&
      now - failing_since_ >= kSlowElection) {
    ++counts_.slow_elections;
    spdlog::warn(
        "etcd was {} ms without a leader. A server that fails in such a time is replaced too late: "
        "give etcd --heartbeat-interval 30 --election-timeout 300",
        (now - failing_since_) / 1ms);
  }
  raft_term_ = term;
  failures_in_a_row_ = 0;
}

void EtcdGateway::NoteFailure(const absl::Status& why, Instant began) {
  ++(absl::IsFailedPrecondition(why) ? counts_.refused : counts_.unanswered);
  if (failures_in_a_row_ == 0) failing_since_ = began;
  if (++failures_in_a_row_ == kFailuresToWarn && use_ == Use::kRecording) {
    spdlog::error("cannot use etcd, and will keep trying; the last attempt, at {}: {}",
                  clients_[current_].to().ToString(), std::string(why.message()));
  }
  // A token names an index of etcd's log. A restored etcd does not refuse it, but waits to get
  // there.
  if (failures_in_a_row_ % kFailuresToWarn == 0) token_.clear();
  clients_[current_].TryNextAddress();
  current_ = (current_ + 1) % clients_.size();
}

// A token expires, and another member may not know it. What etcd refuses it has not carried out.
absl::StatusOr<nlohmann::json> EtcdGateway::PostLoggedIn(const std::string& path,
                                                         const std::string& body,
                                                         Duration timeout) {
  if (cluster_.user.empty()) return Post(path, body, timeout);
  if (!token_.empty()) {
    auto reply = Post(path, body, timeout);
    if (!absl::IsFailedPrecondition(reply.status())) return reply;
    token_.clear();
  }
  const nlohmann::json login = {{"name", cluster_.user}, {"password", cluster_.password}};
  auto granted = Post("/v3/auth/authenticate",
                      login.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
                      timeout + kLoginTime);
  if (!granted.ok()) return granted;
  token_ = TokenInEtcdReply(*granted);
  logged_in_at_ = SystemClock().Now();
  return Post(path, body, timeout);
}

absl::StatusOr<nlohmann::json> EtcdGateway::Post(const std::string& path, const std::string& body,
                                                 Duration timeout) {
  HttpMessage request{.method = "POST",
                      .path = path,
                      .headers = {{"Content-Type", "application/json"}},
                      .body = body};
  if (!token_.empty()) request.headers["Authorization"] = token_;
  const auto response = Send(std::move(request), timeout);
  if (!response.ok()) return response.status();
  auto reply = ParseEtcdReply(response->body);
  if (response->status != 200 || !reply) return FailureIn(*response);
  return *std::move(reply);
}

absl::StatusOr<HttpMessage> EtcdGateway::Send(HttpMessage request, Duration timeout) {
  auto response = clients_[current_].Send(std::move(request), timeout, timeout);
  if (absl::IsUnauthenticated(response.status())) {
    return absl::FailedPreconditionError(response.status().message());
  }
  return response;
}

Duration EtcdGateway::Pace::Timeout(size_t bytes) const {
  const int doublings = std::min(failures_in_a_row / kFailuresPerDoubling, kDoublingsMax);
  const Duration usual = std::max(kTimeoutMin * (1 << doublings), 3 * latency);
  return std::min(usual, kTimeoutMax) + kTimePerByte * static_cast<int64_t>(bytes);
}

}  // namespace gimbal
