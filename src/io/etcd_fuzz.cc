// Any bytes as an answer from etcd, and whatever values they hold as what coordinators store.

#include <nlohmann/json.hpp>

#include "coordinator/decide/operation.h"
#include "coordinator/ledger/commit_record.h"
#include "coordinator/ledger/migration.h"
#include "coordinator/ledger/schema.h"
#include "io/etcd/etcd_replies.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace gimbal;
  const std::string_view body(reinterpret_cast<const char*>(data), size);
  ParseEtcdMetrics(body).IgnoreError();
  const auto reply = ParseEtcdReply(body);
  if (!reply) return 0;
  int64_t revision = 0;
  OutcomeInEtcdReply(*reply, revision);
  ClusterMap map;
  for (const KeyValue& pair : PairsInEtcdReply(*reply).value_or(std::vector<KeyValue>())) {
    coordination::ReadHead(pair.value);
    coordination::ReadNote("move/2", pair.value);
    coordination::FromStored<coordination::Operation>(pair.value);
    const coordination::CommitRecord commits(
        {{"commits", pair.value}, {"commits-since", pair.value}});
    coordination::ReadMoveNote(pair.value);
    coordination::FromStored<std::vector<ServerId>>(pair.value);
    if (const auto update = coordination::ReadMapUpdate(pair.value)) map.Apply(*update);
  }
  return 0;
}
