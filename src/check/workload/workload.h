#pragma once

// Makes requests whose answers can be judged, and turns the answers into a history. No I/O.
//
// A driver takes a request from Next(), sends it once to the owner of `op.slot` (or, if
// `any_member`, to any member after READONLY), and passes what happened to one of the three calls
// that end it. It never resends: it only corrects its map. Refused requests and ONCE repeats come
// out of Next() again.

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <random>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>
#include "check/operation.h"
#include "check/workload/commands.h"

namespace gimbal::check {

struct WorkloadOptions {
  uint64_t seed = 1;
  // Workloads whose histories are judged together need the same prefix and different numbers.
  uint16_t recorder = 0;
  std::string prefix = "k";
  // Only commands that any Redis Cluster has, and no reads at replicas.
  bool plain = false;
  // Hashes, MULTI and WATCH, instead of single commands on strings.
  bool compound = false;
  // Most commands on strings are sent as scripts.
  bool scripts = false;
  // Sorted sets and hashes that are large enough to have pages, instead of strings. With
  // `scripts`, lists and sets.
  bool collections = false;
  // Every key hashes into this range.
  SlotRange slots = kAllSlots;
  uint32_t hot_keys = 16;
  // After this time the hot keys go cold and new ones take over, which bounds each key's history.
  Duration hot_period = 10s;
  // Bounds the workload's memory and the time that the read-back takes.
  uint32_t cold_keys_max = 50'000;
  uint32_t value_bytes_max = 200;
  // Bounds the judge's search, whose time can be exponential in this number.
  uint8_t in_flight_per_key_max = 4;
  bool expiry = true;
};

struct Request {
  Operation op;
  std::vector<Command> commands;
  bool any_member = false;
};

class Workload {
 public:
  explicit Workload(WorkloadOptions options);

  // Always has a request, until the read-back starts; then nothing while none is due.
  std::optional<Request> Next(Instant now);
  // Asks again for keys whose requests failed or are being held, and that have not been served
  // since: for one read and one write in each range at most. A driver that sends these regularly,
  // besides the others, sees an outage that is too narrow for requests at random to show.
  std::vector<Request> Probes(Instant now);

  // `reply` is a whole RESP2 reply to each of the commands, as received.
  Operation OnReply(const Request& request, EndpointId from, std::string_view reply, Instant now);
  // The connection broke after the request may have left, or the client gave up waiting.
  Operation OnNoReply(const Request& request, EndpointId from, Instant now);
  Operation OnNotSent(const Request& request, EndpointId to, Instant now);

  // From here on, Next() only reads each key that was ever written, until it has an answer.
  void StartReadBack();
  size_t KeysLeftToReadBack() const { return unread_; }

  // The key's name or, for a group, its hash tag.
  std::string NameOf(KeyId key) const;

 private:
  struct KeyUse {
    uint64_t version_seen = 0;
    uint64_t version_seen_before = 0;
    uint32_t in_flight = 0;  // Of those sent since `counted_from`.
    Instant counted_from{};
    uint32_t salt = 0;  // Puts the name into `options_.slots`.
    bool written = false;
  };

  uint64_t Below(uint64_t bound) { return random_() % bound; }
  bool Chance(uint64_t percent) { return Below(100) < percent; }
  KeyUse& Use(KeyId key);
  bool Busy(KeyId key, Instant now);
  Operation Draw(Instant now);
  Operation DrawCold(Instant now);
  Operation DrawRead(KeyId key);
  Operation DrawWrite(KeyId key);
  Operation DrawStringWrite(KeyId key);
  void DrawVersioned(Operation& op);
  Request Issue(Operation op, Instant now);
  Operation Finish(const Request& request, Operation result, EndpointId endpoint, Instant now);
  void PlanRepeat(const Operation& sent, const Operation& result);
  void UpdateSuspects(const Operation& result);

  WorkloadOptions options_;
  std::mt19937_64 random_;
  uint64_t serial_ = 0;
  uint32_t cold_keys_ = 0;
  absl::flat_hash_map<KeyId, KeyUse> keys_;
  std::vector<KeyId> written_;
  absl::btree_multimap<Instant, Operation> repeats_;
  // When each ONCE request that may still be repeated was first sent.
  absl::flat_hash_map<uint64_t, Instant> first_sent_;
  // The keys to probe, by their range and by whether a read failed.
  absl::btree_map<std::pair<size_t, bool>, KeyId> suspects_;
  // When each was sent, its key, and whether it reads.
  absl::btree_multiset<std::tuple<Instant, KeyId, bool>> unanswered_;
  bool reading_back_ = false;
  size_t unread_ = 0;
};

}  // namespace gimbal::check
