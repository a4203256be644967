#include "io/etcd/etcd_replies.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace gimbal {
namespace {

using Json = nlohmann::json;

// The gateway leaves empty fields out, and writes numbers as strings.
std::string TextAt(const Json& object, const char* name) {
  const auto field = object.find(name);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

std::optional<int64_t> NumberAt(const Json& object, const char* name) {
  int64_t number = 0;
  return absl::SimpleAtoi(TextAt(object, name), &number) && number >= 0 ? std::optional(number)
                                                                        : std::nullopt;
}

// A negative one counts as 0.
std::optional<int64_t> MetricIn(std::string_view text, const std::string& name) {
  const std::string start = "\n" + name + " ";
  const size_t at = text.find(start);
  if (at == std::string_view::npos) return std::nullopt;
  text.remove_prefix(at + start.size());
  double number = 0;
  if (!absl::SimpleAtod(std::string(text.substr(0, text.find('\n'))), &number) ||
      !(number < 0x1p62)) {
    return std::nullopt;
  }
  return static_cast<int64_t>(std::max(number, 0.0));
}

}  // namespace

std::optional<Json> ParseEtcdReply(std::string_view body) {
  Json reply = Json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!reply.contains("header")) return std::nullopt;
  return std::make_optional(std::move(reply));
}

std::optional<std::vector<KeyValue>> PairsInEtcdReply(const Json& reply) {
  std::vector<KeyValue> pairs;
  if (!reply.contains("kvs")) return pairs;
  for (const Json& found : reply["kvs"]) {
    KeyValue& pair = pairs.emplace_back();
    if (!absl::Base64Unescape(TextAt(found, "key"), &pair.key) ||
        !absl::Base64Unescape(TextAt(found, "value"), &pair.value)) {
      return std::nullopt;
    }
  }
  return pairs;
}

std::string RaftTermInEtcdReply(const Json& reply) { return TextAt(reply["header"], "raft_term"); }
std::string TokenInEtcdReply(const Json& reply) { return TextAt(reply, "token"); }
int64_t CountInEtcdReply(const Json& reply) { return NumberAt(reply, "count").value_or(0); }

std::optional<int64_t> RevisionInEtcdReply(const Json& reply) {
  return NumberAt(reply["header"], "revision");
}
std::optional<int64_t> LogIndexInEtcdReply(const Json& reply) {
  return NumberAt(reply, "raftIndex");
}

std::optional<std::string> MessageInEtcdError(std::string_view body) {
  const std::string message =
      TextAt(Json::parse(body, nullptr, /*allow_exceptions=*/false), "message");
  return message.empty() ? std::nullopt : std::optional(message.substr(0, 200));
}

TxnOutcome OutcomeInEtcdReply(const Json& reply, int64_t& revision) {
  const std::optional<int64_t> found = RevisionInEtcdReply(reply);
  if (!found) return TxnOutcome::kUnknown;
  revision = *found;
  const bool succeeded = reply.contains("succeeded") && reply["succeeded"] == true;
  return succeeded ? TxnOutcome::kCommitted : TxnOutcome::kRefused;
}

absl::StatusOr<EtcdMetrics> ParseEtcdMetrics(std::string_view text) {
  const auto quota = MetricIn(text, "etcd_server_quota_backend_bytes");
  const auto in_use = MetricIn(text, "etcd_mvcc_db_total_size_in_use_in_bytes");
  if (!quota || !in_use) return absl::FailedPreconditionError("they lack its size or its quota");
  return EtcdMetrics{*quota, *in_use, MetricIn(text, "etcd_debugging_mvcc_keys_total")};
}

}  // namespace gimbal
