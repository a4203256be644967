#pragma once

// Which servers hold a Redis's keys, and whether scanning them finds all.

#include <absl/status/statusor.h>

#include <bitset>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "transfer/cluster/link.h"

namespace gimbal::transfer {

struct SourceNode {
  // Its id in the cluster; empty for a server that stands alone.
  std::string id;
  std::bitset<kSlotCount> slots;

  std::bitset<kSlotCount> HeldSlots() const { return id.empty() ? ~slots : slots; }
  bool operator==(const SourceNode&) const = default;
};
using SourceLayout = std::map<Endpoint, SourceNode>;

// The server at `seed`, or every primary of its cluster.
absl::StatusOr<SourceLayout> AskForLayout(const Endpoint& seed, const client::Login& login);

// Fails unless it is that node that answers, it has just those slots, and none is migrating.
absl::StatusOr<Link> OpenSourceNode(const Endpoint& at, const SourceNode& node,
                                    const client::Login& login);

// How far a server has come in a history of writes.
struct Replication {
  enum class Role : uint8_t { kPrimary, kReadOnlyReplica, kWritableReplica };

  std::optional<Endpoint> primary;
  std::string history;
  uint64_t offset = 0;
  Role role = Role::kPrimary;
};
absl::StatusOr<Replication> AskForReplication(Link& link);

// While a server sends a snapshot, its writes can double its memory. It can afford that if its
// machine has as much, or if it forks anyway, for its files or its replicas.
absl::StatusOr<bool> CanAffordAFork(Link& link);

// What a scan of database 0 does not show.
struct SourceFacts {
  uint64_t keys_of_other_databases = 0;
  // False if it does not tell.
  bool has_expiring_fields = false;
  // Since its servers started.
  uint64_t evicted_keys = 0;
  uint64_t writes = 0;
  // At a replica that takes writes of its own, where its primary's expiries look the same.
  uint64_t deletions_or_expiries = 0;
  // By name, the commands of which the source does not tell whether they wrote.
  std::map<std::string, uint64_t> unclear_calls;
  // A server that may have keys tells none of those.
  bool hides_changes = false;
  // Of all its servers.
  uint64_t used_bytes = 0;
  // The least that one of its servers can take before it evicts, as far as they tell.
  uint64_t spare_bytes = UINT64_MAX;
  // Of a cluster's primaries. One that gains a slot takes a new epoch.
  std::vector<std::string> epochs;
};
// For a replica, it first waits until that has all that its primary had. It fails if the primary
// cannot be asked, or the replica stops catching up.
absl::StatusOr<SourceFacts> InspectSource(const SourceLayout& layout, const client::Login& login);

}  // namespace gimbal::transfer
