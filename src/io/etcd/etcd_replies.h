#pragma once

// Reads the answers of etcd's JSON gateway. Safe on any bytes.

#include <absl/status/statusor.h>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/meta_store.h"

namespace gimbal {

// Nothing unless it is an object with a header.
std::optional<nlohmann::json> ParseEtcdReply(std::string_view body);

std::optional<std::vector<KeyValue>> PairsInEtcdReply(const nlohmann::json& reply);
TxnOutcome OutcomeInEtcdReply(const nlohmann::json& reply, int64_t& revision);
// Each is empty if the reply has none.
std::string RaftTermInEtcdReply(const nlohmann::json& reply);
std::string TokenInEtcdReply(const nlohmann::json& reply);
std::optional<int64_t> RevisionInEtcdReply(const nlohmann::json& reply);
std::optional<int64_t> LogIndexInEtcdReply(const nlohmann::json& reply);
int64_t CountInEtcdReply(const nlohmann::json& reply);

std::optional<std::string> MessageInEtcdError(std::string_view body);

struct EtcdMetrics {
  // 0 if it has none.
  int64_t quota = 0;
  int64_t bytes_in_use = 0;
  // Of all its users. etcd does not promise to keep this metric.
  std::optional<int64_t> keys;
};

// Takes the answer to GET /metrics.
absl::StatusOr<EtcdMetrics> ParseEtcdMetrics(std::string_view text);

}  // namespace gimbal
