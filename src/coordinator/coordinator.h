#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "coordinator/admin.h"
#include "coordinator/meta_store.h"
#include "wire/message.h"

namespace gimbal {

struct CoordinatorConfig {
  std::string name;
  // Where its admin interface is, as HOST:PORT, for standbys to pass on.
  std::string address;
  // Must differ from one start to the next.
  uint64_t seed = 0;
  // Starts every key in the MetaStore.
  std::string key_prefix = "gimbal/";
  // How many tablets each shard owns after init; fewer in a large cluster.
  size_t tablets_per_shard = 4;
  // How much longer than usual a server or a link may be silent, even on a network that seems
  // steady.
  Duration grace{};
  // After a power cut, it orders the recovery itself.
  bool auto_recover = false;
  // Its driver calls OnDialled() for every server, so init can wait for that.
  bool dials_servers = false;
};

// Who is in charge, as far as this coordinator knows.
struct Leader {
  // Both are empty if it knows of none.
  std::string name;
  std::string address;
  bool is_self = false;
};

// One coordinator process, active or standing by. Not thread-safe. After any calls, callbacks from
// the MetaStore and admin calls included, the driver calls EndTurn(); it also does so by
// NextDeadline(). It sends only to shards from which it has had a message.
class Coordinator {
 public:
  Coordinator(CoordinatorConfig config, const Clock& clock, Outbox& outbox, MetaStore& store);
  ~Coordinator();

  void OnMessage(NodeId from, const Message& message);
  // The other end has closed the connection, as happens when its process ends. It need not be told.
  void OnHangUp(NodeId from);
  // A server has been refused because its format is too old.
  void OnOlderPeer(std::optional<ServerId> unproven);
  // It has dialled the address that the server announces, and got through or not.
  void OnDialled(ServerId id, bool reached);
  void EndTurn();
  Instant NextDeadline() const;

  // Gives up its term, if it has one, and seeks no other.
  void Resign();
  bool HasResigned() const;

  Leader leader() const;
  // kUnavailable on a standby; kFailedPrecondition if the store has lost what the servers have
  // seen. The pointer is good until the next call on this object or callback from the store.
  absl::StatusOr<Admin*> admin();
  // The latest map that it knows to be recorded. A standby's may be old.
  const ClusterMap& map() const;
  // Reports::look_ups().
  uint64_t look_ups() const;
  // The recent events after that sequence number, oldest first.
  std::vector<Event> EventsAfter(uint64_t sequence) const;
  void AddEvent(std::string_view kind, std::string_view text);
  // The last few minutes, oldest first.
  std::vector<LatencySecond> RecentLatency() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gimbal
