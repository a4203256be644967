#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/slot.h"
#include "command/reply.h"
#include "command/request_parser.h"
#include "tablet/transaction.h"
#include "wire/cluster_map.h"

namespace gimbal {

// What a connection has asked for.
struct ClientState {
  uint64_t id = 0;
  Protocol protocol = Protocol::kResp2;
  bool read_only = false;
  // Close once the replies so far are sent.
  bool quit = false;
  std::string name;
  std::string library_name;
  std::string library_version;
  // Has sent a bare INFO since its last CLUSTER SLOTS, which is how old redis-py shows itself.
  bool asked_info = false;
};

struct NodeFacts {
  size_t clients = 0;
  size_t memory_used = 0;
  // In the slots that this shard owns.
  size_t keys = 0;
  uint64_t commands = 0;
  Duration uptime{};
};

// What commands without keys may know of the shard that runs them.
class NodeView {
 public:
  virtual ~NodeView() = default;
  virtual NodeId Self() const = 0;
  virtual const ServerInfo& Server() const = 0;
  virtual const ClusterMap& Map() const = 0;
  virtual NodeFacts Facts() const = 0;
  // SlotStore::Digest() of this shard's complete copy as a member, if it has one.
  virtual std::optional<uint64_t> DigestOf(Slot slot) const = 0;
};

// A row of the command table.
struct Command;
class MapReplies;

// What a shard must know to route a request.
struct Route {
  // Null if the request was refused, and the error written.
  const Command* command = nullptr;
  // Empty for a command without keys.
  std::optional<Slot> slot;
  bool writes = false;
};

// Runs requests for one shard, and keeps what they share, such as the cached map replies.
class Commands {
 public:
  explicit Commands(NodeView& node);
  ~Commands();

  // Finds the command and checks its arity and its keys: their size, and that they share a slot.
  static Route Resolve(Args args, Reply& reply);

  // For a route with a slot. Writes exactly one reply.
  static void RunOnSlot(const Command& command, Args args, Transaction& transaction, Reply& reply);

  // For a route without. Appends exactly one reply to `out`.
  void RunOnNode(const Command& command, Args args, ClientState& client, std::string& out);

 private:
  NodeView& node_;
  std::unique_ptr<MapReplies> map_replies_;
};

}  // namespace gimbal
