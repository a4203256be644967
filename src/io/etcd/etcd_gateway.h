#pragma once

#include <absl/status/statusor.h>

#include <atomic>
#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "crypto/tls.h"
#include "io/net/address.h"
#include "io/net/http_client.h"

namespace gimbal {

// A member answers this by itself, so an answer does not show that etcd has a leader.
inline constexpr const char* kEtcdStatusPath = "/v3/maintenance/status";

struct EtcdCluster {
  // http://HOST:PORT[,...], or all with https, for which `files` are used.
  static absl::StatusOr<EtcdCluster> Parse(const std::string& urls, const TlsFiles& files);

  std::vector<Endpoint> members;
  TlsFiles tls_files;
  TlsContext tls;
  // Empty unless etcd has authentication on.
  std::string user;
  std::string password;
  // Starts every key of this cluster.
  std::string prefix = "gimbal/";
};

// Any thread may read them.
struct EtcdCounts {
  std::atomic<uint64_t> answered = 0;
  std::atomic<uint64_t> refused = 0;
  std::atomic<uint64_t> unanswered = 0;
  // Elections of etcd's leader that took too long for a failover to be in time.
  std::atomic<uint64_t> slow_elections = 0;
};

// Blocking calls to an etcd cluster's JSON gateway. Each call is one attempt, at one member; after
// a failure the next goes to another.
class EtcdGateway {
 public:
  enum class Use : uint8_t {
    // Calls are frequent and urgent. They give up early, and show how etcd fares.
    kRecording,
    // Calls are rare, and wait longer.
    kUpkeep,
  };

  explicit EtcdGateway(const EtcdCluster& cluster, Use use = Use::kRecording);

  // It allows time for the request, and for a reply of `reply_bytes`. A refusal that a repeat will
  // not mend is kFailedPrecondition, in etcd's own words. A revision that etcd does not have is
  // kOutOfRange.
  absl::StatusOr<nlohmann::json> Call(const std::string& path, const nlohmann::json& request,
                                      size_t reply_bytes = 0);
  // In Prometheus's text format.
  absl::StatusOr<std::string> ReadMetrics();

  const EtcdCounts& counts() const { return counts_; }

 private:
  // How one kind of call has fared lately. Writes wait for disks, so reads say nothing of them.
  struct Pace {
    Duration Timeout(size_t bytes) const;

    int failures_in_a_row = 0;
    Duration latency{};
    Instant called_at;
  };

  absl::StatusOr<nlohmann::json> PostLoggedIn(const std::string& path, const std::string& body,
                                              Duration timeout);
  absl::StatusOr<nlohmann::json> Post(const std::string& path, const std::string& body,
                                      Duration timeout);
  absl::StatusOr<HttpMessage> Send(HttpMessage request, Duration timeout);
  void NoteAnswer(const nlohmann::json& reply, Instant now);
  void NoteFailure(const absl::Status& why, Instant began);

  const EtcdCluster cluster_;
  const Use use_;
  std::vector<HttpClient> clients_;
  size_t current_ = 0;
  Instant next_look_up_ = Instant::min();
  std::string token_;
  Instant logged_in_at_;
  int failures_in_a_row_ = 0;
  Instant failing_since_;
  std::string raft_term_;
  EtcdCounts counts_;
  // By path.
  std::map<std::string, Pace> paces_;
};

}  // namespace gimbal
