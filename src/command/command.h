#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "command/multi/multi_state.h"
#include "command/node/slow_log.h"
#include "command/node/sweep_guard.h"
#include "command/procedure.h"
#include "command/reply.h"
#include "command/request_parser.h"
#include "command/users.h"
#include "store/slot_store.h"
#include "tablet/transaction.h"
#include "wire/cluster_map.h"

namespace gimbal {

// A Redis node is a primary or a replica, and a shard is both. So clients know it as two nodes,
// each with an address and an id. Commands on keys are the same at both, but the backup owns no
// slots. See journal/one-node-two-roles.md.
enum class Role : uint8_t { kPrimary, kBackup };

// What a connection has asked for.
struct ClientState {
  uint64_t id = 0;
  // Of the address that it dialled.
  Role role = Role::kPrimary;
  Protocol protocol = Protocol::kResp2;
  bool read_only = false;
  // It has said that it sends no reads to a member that is filling.
  bool skips_filling = false;
  // It has sent CLIENT CAPA LARGE-APART.
  bool keeps_large_apart = false;
  // It has sent GIMBAL MULTIPLEX.
  bool multiplexed = false;
  // From GIMBAL DEADLINE, for the writes that follow it.
  Instant writes_deadline = Instant::max();
  Rights rights = Rights::kReadWrite;
  uint8_t wrong_passwords = 0;
  // Whom it has logged in as, if anyone, and which list of users that was last checked against.
  uint32_t users_version = 0;
  std::unique_ptr<const User> user;
  // Close once the replies so far are sent.
  bool quit = false;
  std::string name;
  std::string library_name;
  std::string library_version;
  MultiState multi;
  SweepGuard::Known known_losses{};
  // Left by a command instead of a reply, for the shard to run and then reset.
  std::unique_ptr<Procedure> procedure;

  size_t MemoryBytes() const {
    return name.capacity() + library_name.capacity() + library_version.capacity() +
           multi.MemoryBytes() + (procedure ? procedure->MemoryBytes() : 0);
  }
};

struct NodeFacts {
  size_t clients = 0;
  uint64_t connections_made = 0;
  size_t memory_used = 0;
  // In the slots that this shard owns.
  size_t keys = 0;
  size_t expiring_keys = 0;
  uint64_t commands = 0;
  // Background slices that overran, and the longest of all.
  uint64_t stalls = 0;
  Duration longest_slice{};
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
  // The same for all the shards of a server.
  virtual Instant MonotonicNow() const = 0;
  // A few records' part of the digest of this shard's complete copy as a member, if it has one.
  virtual std::optional<DigestPart> DigestOf(Slot slot, uint32_t hash_from) const = 0;
  // A scan misses the slots that move during it, so the balancer is told to wait.
  virtual void OnScan() = 0;
};

void ReplyTryAgain(Reply& reply, std::string_view why);

// Why a request that needs a whole slot has timed out. Tools know it, and go on waiting.
inline constexpr std::string_view kSlotIsFilling = "a slot is still being copied to this node";

// A row of the command table.
struct Command;
std::string_view NameOf(const Command& command);

class MapReplies;

// What a shard must know to route a request.
struct Route {
  // Null if the request needs no running, and its reply has been written; or for a step.
  const Command* command = nullptr;
  // Empty for a command without keys.
  std::optional<Slot> slot;
  bool writes = false;
  // An EXEC after WATCH, which can succeed only on this connection.
  bool watches = false;
  // It also reads the later slots of its tablet.
  bool spans_slots = false;
  // For a step of a procedure, which writes no reply.
  Procedure* procedure = nullptr;
  // A write must not run after this.
  Instant deadline = Instant::max();
};

// Whether two requests for the same slot may read or write the same key. The answer is yes for a
// request that does not name its keys, such as EXEC, and where there are too many to compare.
bool MayShareAKey(const Route& one, Args one_args, const Route& other, Args other_args);

inline constexpr std::string_view kTooMuchWork = "ERR the request would take too long: split it up";

struct MeteredRun {
  // An estimate.
  Duration work{};
  // It needs more than the budget that it was given, which was less than kRequestWorkMax. It has
  // written no reply and changed nothing, and can be run again.
  bool stopped = false;
};

// Runs requests for one shard, and keeps what they share, such as the cached map replies.
// It must outlive the ClientStates that it is given.
class Commands {
 public:
  explicit Commands(NodeView& node, Users users = {});
  ~Commands();

  // Those of a new connection.
  Rights FirstRights() const { return users_.empty() ? Rights::kReadWrite : Rights::kNone; }

  // A connection whose user is no longer listed, with the same password and rights, gets NOAUTH for
  // its next request and is closed.
  void SetUsers(Users users);

  // Finds the command and checks the right to run it, its arity and its keys: their size, and that
  // they share a slot. Inside MULTI it queues the request; for EXEC it replaces `args`, until the
  // next call.
  Route Resolve(Args& args, ClientState& client, Reply& reply);

  // Every command is run by one of the next three, under a WorkMeter. One that needs more than
  // kRequestWorkMax changes nothing, and its reply is an error.

  // For a route with a slot. Writes exactly one reply, unless it is stopped.
  static MeteredRun RunOnSlot(const Route& route, Args args, Transaction& transaction, Reply& reply,
                              WorkBudget budget = {});

  // For a route without. Appends exactly one reply to `out`, or leaves a procedure, unless it is
  // stopped.
  MeteredRun RunOnNode(const Command& command, Args args, ClientState& client, std::string& out,
                       WorkBudget budget = {});

  // Procedure::NextRound() for the client's procedure, which is reset once it has replied.
  static std::vector<Slot> NextRound(ClientState& client, const Procedure::RoundOutcome& last,
                                     std::string& out);

  SlowLog& slow_log() { return slow_log_; }
  SweepGuard& sweep_guard() { return sweep_guard_; }

 private:
  void CheckLogin(ClientState& client) const;
  Route ResolveForTransaction(const Route& route, Args& args, ClientState& client, Reply& reply);

  NodeView& node_;
  Users users_;
  uint32_t users_version_ = 0;
  SlowLog slow_log_;
  SweepGuard sweep_guard_;
  std::vector<std::string> exec_request_;
  std::vector<std::string_view> exec_args_;
  std::unique_ptr<MapReplies> map_replies_;
};

}  // namespace gimbal
