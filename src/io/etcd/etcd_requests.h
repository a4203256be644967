#pragma once

// Requests to etcd's JSON gateway.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "coordinator/meta_store.h"

namespace gimbal {

inline constexpr const char* kEtcdRangePath = "/v3/kv/range";
inline constexpr const char* kEtcdTxnPath = "/v3/kv/txn";

// These two are for kEtcdRangePath.
nlohmann::json EtcdKey(const std::string& key);
nlohmann::json EtcdRangeUnder(const std::string& prefix);

nlohmann::json EtcdTxn(const MetaTxn& txn);

}  // namespace gimbal
