#include "io/etcd/etcd_store.h"

#include <absl/strings/escaping.h>
#include <pthread.h>

#include <nlohmann/json.hpp>

#include "io/etcd/etcd_replies.h"

namespace gimbal {
namespace {

using Json = nlohmann::json;

// etcd keeps every revision until told otherwise, and stops taking writes at 2 GB. Between this
// many and twice as many are left.
constexpr int64_t kRevisionsKept = 1000;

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

EtcdStore::EtcdStore(EventLoop& loop, const EtcdCluster& cluster)
    : loop_(loop), gateway_(cluster), worker_([this] {
        pthread_setname_np(pthread_self(), "etcd");
        while (!stopping_) calls_.Poll(Instant::max());
      }) {}

EtcdStore::~EtcdStore() {
  calls_.Post([this] { stopping_ = true; });
  worker_.join();
}

void EtcdStore::Read(const std::string& prefix, ReadDone done) {
  PostRead(prefix, 0, std::move(done));
}

void EtcdStore::ReadLarge(const std::string& prefix, ReadDone done) {
  PostRead(prefix, kTxnBytesMax, std::move(done));
}

void EtcdStore::PostRead(const std::string& prefix, size_t reply_bytes, ReadDone done) {
  calls_.Post([this, prefix, reply_bytes, done = std::move(done)]() mutable {
    loop_.Post([done = std::move(done), pairs = ReadNow(prefix, reply_bytes)]() mutable {
      done(std::move(pairs));
    });
  });
}

void EtcdStore::Commit(const MetaTxn& txn, TxnDone done) {
  calls_.Post([this, txn, done = std::move(done)]() mutable {
    const TxnOutcome outcome = CommitNow(txn);
    loop_.Post([done = std::move(done), outcome] { done(outcome); });
    if (outcome == TxnOutcome::kCommitted) CompactIfDue();
  });
}

std::optional<std::vector<KeyValue>> EtcdStore::ReadNow(const std::string& prefix,
                                                        size_t reply_bytes) {
  // Keys are printable, so none goes on with this byte.
  auto reply = gateway_.Call("/v3/kv/range", RangeOf({prefix, prefix + '\xff'}), reply_bytes);
  return reply.ok() ? PairsInEtcdReply(*reply) : std::nullopt;
}

TxnOutcome EtcdStore::CommitNow(const MetaTxn& txn) {
  Json operations = Json::array();
  for (const KeyRange& range : txn.deletes) {
    operations.push_back({{"request_delete_range", RangeOf(range)}});
  }
  for (const auto& [key, value] : txn.puts) {
    operations.push_back({{"request_put", {{"key", ToBase64(key)}, {"value", ToBase64(value)}}}});
  }
  auto reply = gateway_.Call("/v3/kv/txn", {{"compare", Json::array({ComparisonOf(txn.guard)})},
                                            {"success", std::move(operations)}});
  return reply.ok() ? OutcomeInEtcdReply(*reply, revision_) : TxnOutcome::kUnknown;
}

// A failure needs no repeat: someone else has compacted further, or the next round will.
void EtcdStore::CompactIfDue() {
  // An etcd that was emptied or put back from a snapshot counts from there again.
  if (revision_ < compacted_) compacted_ = 0;
  if (revision_ < compacted_ + 2 * kRevisionsKept) return;
  compacted_ = revision_ - kRevisionsKept;
  gateway_.Call("/v3/kv/compaction", {{"revision", std::to_string(compacted_)}}).IgnoreError();
}

}  // namespace gimbal
