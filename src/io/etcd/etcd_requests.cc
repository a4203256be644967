#include "io/etcd/etcd_requests.h"

#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>
#include <utility>

namespace gimbal {
namespace {

using Json = nlohmann::json;

std::string ToBase64(const std::string& bytes) { return absl::Base64Escape(bytes); }

Json RangeOf(const KeyRange& range) {
  return {{"key", ToBase64(range.first)}, {"range_end", ToBase64(range.end)}};
}

Json ComparisonOf(const KeyValue& guard) {
  Json comparison = {{"key", ToBase64(guard.key)}, {"result", "EQUAL"}};
  if (guard.value.empty()) {
    comparison.update({{"target", "CREATE"}, {"create_revision", "0"}});
  } else {
    comparison.update({{"target", "VALUE"}, {"value", ToBase64(guard.value)}});
  }
  return comparison;
}

}  // namespace

Json EtcdKey(const std::string& key) { return {{"key", ToBase64(key)}}; }

// Keys are printable, so none goes on with this byte.
Json EtcdRangeUnder(const std::string& prefix) { return RangeOf({prefix, prefix + '\xff'}); }

Json EtcdTxn(const MetaTxn& txn) {
  Json operations = Json::array();
  for (const KeyRange& range : txn.deletes) {
    operations.push_back({{"request_delete_range", RangeOf(range)}});
  }
  for (const auto& [key, value] : txn.puts) {
    operations.push_back({{"request_put", {{"key", ToBase64(key)}, {"value", ToBase64(value)}}}});
  }
  return {{"compare", Json::array({ComparisonOf(txn.guard)})}, {"success", std::move(operations)}};
}

}  // namespace gimbal
