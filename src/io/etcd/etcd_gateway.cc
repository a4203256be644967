#include "io/etcd/etcd_gateway.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "io/etcd/etcd_replies.h"
#include "io/net/http_client.h"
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

// Fewer are an election, which is no news.
constexpr int kFailuresToWarn = 8;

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
  const TlsContext trial(files);
  if (!trial.error().empty()) return absl::InvalidArgumentError(trial.error());
  if (trial.enabled() && !encrypted) {
    return absl::InvalidArgumentError("certificates for etcd are of no use without https://");
  }
  return EtcdCluster{*members, encrypted ? std::optional(files) : std::nullopt};
}

EtcdGateway::EtcdGateway(const EtcdCluster& cluster) : cluster_(cluster) {
  for (const Endpoint& member : cluster_.members) addresses_.emplace_back(member.host);
  MakeClients();
}

void EtcdGateway::MakeClients() {
  tls_version_ = *cluster_.tls_version;
  clients_.clear();
  for (const Endpoint& member : cluster_.members) {
    clients_.emplace_back(MakeHttpClient(member, cluster_.tls))->set_keep_alive(true);
  }
}

EtcdGateway::~EtcdGateway() = default;

absl::StatusOr<nlohmann::json> EtcdGateway::Call(const std::string& path,
                                                 const nlohmann::json& request,
                                                 size_t reply_bytes) {
  if (tls_version_ != *cluster_.tls_version) MakeClients();
  const Instant start = SystemClock().Now();
  const std::string body = request.dump();
  Pace& pace = paces_[path];
  if (start - std::exchange(pace.called_at, start) > kPaceKeptFor) pace = {.called_at = start};
  auto reply = Post(path, body, pace.Timeout(body.size() + reply_bytes));
  pace.failures_in_a_row = reply.ok() ? 0 : pace.failures_in_a_row + 1;
  if (reply.ok()) {
    if (failures_in_a_row_ >= kFailuresToWarn) spdlog::info("etcd answers again");
    failures_in_a_row_ = 0;
    pace.latency = std::max(SystemClock().Now() - start, pace.latency * 3 / 4);
  } else {
    if (++failures_in_a_row_ == kFailuresToWarn) {
      spdlog::error("cannot use etcd, and will keep trying; the last attempt, at {}: {}",
                    cluster_.members[current_].ToString(), std::string(reply.status().message()));
    }
    addresses_[current_].NoteFailure();
    current_ = (current_ + 1) % clients_.size();
  }
  return reply;
}

absl::StatusOr<nlohmann::json> EtcdGateway::Post(const std::string& path, const std::string& body,
                                                 Duration timeout) {
  httplib::ClientImpl& client = *clients_[current_];
  if (!addresses_[current_].Direct(client, timeout)) {
    return absl::UnavailableError("its name does not resolve");
  }
  client.set_connection_timeout(timeout);
  client.set_write_timeout(timeout);
  client.set_read_timeout(timeout);
  const httplib::Result result = client.Post(path, body, "application/json");
  if (!result) return absl::UnavailableError(WhyNoAnswer(result.error()));
  auto reply = ParseEtcdReply(result->body);
  if (result->status != 200 || !reply) {
    return absl::UnavailableError(fmt::format("HTTP {}: {:.200}", result->status, result->body));
  }
  return *std::move(reply);
}

Duration EtcdGateway::Pace::Timeout(size_t bytes) const {
  const int doublings = std::min(failures_in_a_row / kFailuresPerDoubling, kDoublingsMax);
  const Duration usual = std::max(kTimeoutMin * (1 << doublings), 3 * latency);
  return std::min(usual, kTimeoutMax) + kTimePerByte * static_cast<int64_t>(bytes);
}

}  // namespace gimbal
