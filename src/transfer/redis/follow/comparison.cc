#include "transfer/redis/follow/comparison.h"

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <deque>

#include "client/resp_writer.h"
#include "transfer/redis/whole_keys.h"

namespace gimbal::transfer {
namespace {

struct Fingerprint {
  Fingerprint(const rdb::Value& value, WallMs key_deadline)
      : kind(value.kind), digest(KeyedHash()(value.string)), deadline(key_deadline) {
    for (const auto& [name, text, order] : value.elements) {
      const bool expires = kind == collection::Kind::kHash && order != 0;
      const uint64_t parts[] = {KeyedHash()(name), KeyedHash()(text), expires ? 1 : order};
      digest += KeyedHash()(std::string_view(reinterpret_cast<const char*>(parts), sizeof parts));
      expiring_fields += expires ? 1 : 0;
      field_deadlines += expires ? static_cast<double>(order) : 0;
    }
  }

  bool Expires() const { return deadline != 0 || expiring_fields != 0; }

  // A deadline is carried as a time to live, so each reading gives a slightly different one.
  bool Matches(const Fingerprint& other) const {
    constexpr WallMs kSlackMs = 1000;
    return kind == other.kind && digest == other.digest &&
           std::abs(deadline - other.deadline) <= kSlackMs &&
           std::abs(field_deadlines - other.field_deadlines) <= expiring_fields * kSlackMs;
  }

  std::optional<collection::Kind> kind;
  // It does not depend on the order of the elements. A list's have their places in their names.
  uint64_t digest;
  WallMs deadline;
  // Their number, and the sum of their deadlines.
  double expiring_fields = 0;
  double field_deadlines = 0;
};

using Fingerprints = absl::flat_hash_map<std::string, Fingerprint>;

WholeKeys::OnKey FingerprintInto(Fingerprints& prints) {
  return [&prints](std::string_view key, const rdb::Value& value, WallMs deadline) {
    prints.insert_or_assign(std::string(key), Fingerprint(value, deadline));
    return absl::OkStatus();
  };
}

absl::StatusOr<Fingerprints> FingerprintsAt(SourceReader& source, std::vector<std::string> keys) {
  Fingerprints prints;
  WholeKeys sink(FingerprintInto(prints));
  const absl::Status read =
      source.Copy(std::move(keys), sink, [](auto, auto) { return absl::OkStatus(); });
  if (!read.ok()) return read;
  return prints;
}

}  // namespace

Differences FindWrongKeys(const Options& cluster, SlotRange slots, SourceReader& source) {
  Fingerprints ours;
  WholeKeys sink(FingerprintInto(ours));
  if (absl::Status read = ReadCluster(cluster, sink, slots); !read.ok()) return read;
  if (sink.tally().left_out > 0) {
    return absl::DataLossError("in the cluster, " + sink.tally().left_out_examples.front());
  }
  std::vector<std::string> keys;
  for (const auto& [key, print] : ours) keys.push_back(key);
  const absl::StatusOr<Fingerprints> theirs = FingerprintsAt(source, std::move(keys));
  if (!theirs.ok()) return theirs.status();

  std::vector<Difference> differences;
  for (const auto& [key, print] : ours) {
    const auto found = theirs->find(key);
    if (found != theirs->end() && found->second.Matches(print)) continue;
    differences.push_back({key, print.Expires()});
  }
  return differences;
}

Differences FindMissingKeys(const Options& cluster, std::vector<std::string> keys,
                            SourceReader& source) {
  // One request counts several keys of a slot. Only if some are missing does each get its own.
  constexpr size_t kKeysPerRequestMax = 64;
  using Group = std::span<const std::string>;
  std::map<Slot, std::deque<Group>> asked;
  std::vector<std::string> missing;
  const auto ask = [&](Courier& through, Slot slot, Group all, size_t at_once) {
    for (size_t i = 0; i < all.size(); i += at_once) {
      const Group group =
          asked[slot].emplace_back(all.subspan(i, std::min(at_once, all.size() - i)));
      Courier::Job job{.writes = false};
      AppendCommandHeader(1 + group.size(), job.command);
      AppendArgument("EXISTS", job.command);
      for (const std::string& key : group) AppendArgument(key, job.command);
      through.Add(slot, std::move(job));
    }
  };
  Courier courier(cluster.cluster, [&](Slot slot, const RespValue& reply) {
    const Group group = asked[slot].front();
    asked[slot].pop_front();
    if (reply.integer != std::ssize(group)) {
      group.size() == 1 ? missing.push_back(group[0]) : ask(courier, slot, group, 1);
    }
    return absl::OkStatus();
  });
  std::vector<std::vector<std::string>> by_slot(kSlotCount);
  for (std::string& key : keys) {
    const Slot slot = SlotOfKey(key);
    if (key.size() <= kKeyBytesMax) by_slot[slot].push_back(std::move(key));
  }
  for (const Slot slot : kAllSlots.Each()) ask(courier, slot, by_slot[slot], kKeysPerRequestMax);
  if (absl::Status delivered = courier.Deliver(); !delivered.ok()) return delivered;

  const absl::StatusOr<Fingerprints> theirs = FingerprintsAt(source, std::move(missing));
  if (!theirs.ok()) return theirs.status();
  std::vector<Difference> differences;
  for (const auto& [key, print] : *theirs) differences.push_back({key, print.Expires()});
  return differences;
}

}  // namespace gimbal::transfer
