#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "base/written_slots.h"
#include "command/multi/multi_state.h"
#include "command/node/request_counts.h"
#include "command/node/shared_state.h"
#include "command/node/sweep_relay.h"
#include "command/node/swept_slots.h"
#include "command/procedure.h"
#include "command/reply.h"
#include "command/request_parser.h"
#include "command/script/script_resolver.h"
#include "command/users.h"
#include "store/slot_store.h"
#include "tablet/cluster_clock.h"
#include "tablet/transaction.h"
#include "tablet/uncertain_writes.h"
#include "wire/cluster_map.h"
#include "wire/message.h"

namespace gimbal {

// A row of the command table.
struct Command;

// A connection's first request after its greeting, which tells something of its library.
enum class Opening : uint8_t { kNoneYet, kReadyCheck, kMap, kInLowerCase, kOther };

// What a connection has asked for.
struct ClientState {
  uint64_t id = 0;
  // The client's, as host:port.
  std::string address;
  // Whom it means to reach; empty if that is not known.
  std::string dialled_host;
  Instant connected_at;
  // When it last sent anything.
  Instant heard_at;
  uint64_t requests = 0;
  const Command* last_command = nullptr;
  // Commands on keys are the same at every port, but only the primary's owns slots.
  PortOffset port = kPrimaryPort;
  Protocol protocol = Protocol::kResp2;
  bool read_only = false;
  // It has said that it sends no reads to a member that is filling.
  bool skips_filling = false;
  // It has sent CLIENT CAPA LARGE-APART.
  bool keeps_large_apart = false;
  // GIMBAL MAP sends it only what has changed.
  bool takes_map_changes = false;
  // It has sent CLIENT CAPA KEEPS-WATCH.
  bool keeps_watch = false;
  Opening opening = Opening::kNoneYet;
  // It sent its library's version without waiting for the reply to its name.
  bool greets_in_one_go = false;
  // It goes where a MOVING push sends it. See CLIENT MAINT_NOTIFICATIONS.
  bool follows_moving = false;
  // It has sent CLIENT CAPA BATCH.
  bool is_batch = false;
  // From CLIENT CAPA MAX-COST-MS, or 0.
  uint8_t cost_max_ms = 0;
  // From GIMBAL GAP.
  uint8_t reply_gap_ms = 0;
  // It has sent GIMBAL MULTIPLEX.
  bool multiplexed = false;
  // It is a gateway's client. A gateway splits the commands that can be by slot.
  bool may_span_slots = false;
  // It is a shard, which passes one of its own clients' requests on to the gateway.
  bool is_passed_on = false;
  // The reply of its procedure must be narrowed to the user's keys.
  bool hides_keys = false;
  // From GIMBAL DEADLINE, for the writes that follow it.
  Instant writes_deadline = Instant::max();
  // When the server's monotonic clock was last found behind, by this client or by the server.
  Instant clock_doubted_at = Instant::min();
  Rights rights = Rights::kReadWrite;
  uint8_t wrong_passwords = 0;
  // Whom it has logged in as, if anyone, and which list of users that was last checked against.
  uint32_t users_version = 0;
  std::unique_ptr<const User> user;
  // Of matching keys against that user's patterns, until the caller has taken it for its turn.
  Duration matching_work{};
  // Null unless that user has a `rate_max`.
  RateLimit* rate_limit = nullptr;
  // Between GIMBAL CHALLENGE and GIMBAL PROVE.
  std::string awaited_signature;
  GatewayOptions gateway;
  // Close once the replies so far are sent.
  bool quit = false;
  // It has closed its connection, or the sending half.
  bool input_ended = false;
  WrittenSlots written;
  UncertainWrites uncertain;
  std::string name;
  std::string library_name;
  std::string library_version;
  MultiState multi;
  // Left by a command instead of a reply, for the shard to run and then reset.
  std::unique_ptr<Procedure> procedure;

  bool IsBatch() const { return is_batch || (user && user->is_batch); }
  // The lower of its own and its user's; 0 if neither has one.
  uint8_t CostMaxMs() const {
    const uint8_t of_user = user ? user->cost_max_ms : 0;
    return of_user != 0 && (cost_max_ms == 0 || of_user < cost_max_ms) ? of_user : cost_max_ms;
  }
  size_t MemoryBytes() const {
    return name.capacity() + library_name.capacity() + library_version.capacity() +
           multi.MemoryBytes() + written.MemoryBytes() + uncertain.MemoryBytes() +
           (procedure ? procedure->MemoryBytes() : 0);
  }
};

struct KeyCounts {
  // The lookups of commands that only read.
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t expired = 0;
};

struct NodeFacts {
  size_t clients = 0;
  uint64_t connections_made = 0;
  // For lack of memory.
  uint64_t connections_refused = 0;
  size_t memory_used = 0;
  // In the slots that this shard owns.
  size_t keys = 0;
  size_t expiring_keys = 0;
  uint64_t commands = 0;
  // Background slices that overran, and the longest of all.
  uint64_t stalls = 0;
  Duration longest_slice{};
  Duration uptime{};
  KeyCounts key_counts;
};

// A place in the copies that a shard has of one slot. It is all zeros at both ends.
struct SalvageCursor {
  uint64_t copy = 0;
  uint64_t position = 0;
};

struct SalvageStep {
  std::string records;
  SalvageCursor next;
};

class Commands;
class DiskCounts;
namespace feed {
class ChangeLog;
}

// What commands without keys may know of the shard that runs them.
class NodeView {
 public:
  virtual ~NodeView() = default;
  virtual NodeId Self() const = 0;
  virtual const ServerInfo& Server() const = 0;
  virtual const ClusterMap& Map() const = 0;
  virtual NodeFacts Facts() const = 0;
  // Null at a proxy, which runs no procedures.
  virtual DiskCounts* disk_counts() { return nullptr; }
  // Null at a gateway, which applies no writes.
  virtual feed::ChangeLog* change_log() { return nullptr; }
  // The same for all the shards of a server.
  virtual Instant MonotonicNow() const = 0;
  // The clock that is told to others, and on which they set deadlines. It also counts the time for
  // which the monotonic one is known to have stood still.
  virtual Instant DeadlineNow() const { return MonotonicNow(); }
  virtual const Clock& clock() const = 0;
  // Nothing before other servers have been heard.
  virtual std::optional<ClusterClock::Time> ClusterTime() const { return std::nullopt; }
  // What TIME gives. Callers set deadlines by it.
  WallMs BestTime() const {
    const std::optional<ClusterClock::Time> time = ClusterTime();
    return time ? time->latest : clock().WallNow();
  }
  // A few records' part of the digest of this shard's complete copy as a member, if it has one.
  virtual std::optional<DigestPart> DigestOf(Slot slot, uint32_t hash_from) const = 0;
  // See shard/salvage.h. Only a shard has anything.
  virtual std::optional<SalvageStep> Salvage(Slot /*slot*/, Version /*after*/,
                                             SalvageCursor /*cursor*/) const {
    return std::nullopt;
  }

  // The threads that a survey asks: a server's shards, or those of a gateway.
  virtual uint16_t CountThreads() const { return Server().shards; }
  virtual uint16_t OwnThread() const { return Self().shard; }
  // Has one of those run the task soon, unless it is not running.
  virtual bool PostTo(uint16_t /*shard*/, std::function<void(Commands&)> /*task*/) { return false; }

  // For sweeps. The defaults are those of a node that is alone.
  virtual void OnSweep(Sweep /*sweep*/) {}
  // Whether no node had a newer map at that time than this one has now. If that is not known, it
  // begins to find out.
  virtual bool HasEveryMapShownBy(Instant /*time*/) { return true; }
  virtual void Send(NodeId /*to*/, const Message& /*message*/) {}
};

// What the sweeps at one node share.
struct SweepServices {
  SweptSlots slots;
  SweepRelay relay;
};

void ReplyTryAgain(Reply& reply, std::string_view why);

// Why a request that needs a whole slot has timed out. Tools know it, and go on waiting.
inline constexpr std::string_view kSlotIsFilling = "a slot is still being copied to this node";

std::string_view NameOf(const Command& command);

class GimbalMapReplies;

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
  // Its keys are in several slots, and `slot` is the first one's. See ClientState::may_span_slots.
  bool must_be_split = false;
  // For a step of a procedure, which writes no reply.
  Procedure* procedure = nullptr;
  // The request is counted under this: the command itself, or the one that its ONCE carries.
  const Command* counted_as = nullptr;
  // Which argument is its first key, or 0.
  uint8_t key_at = 0;
  // Its user's, or 0.
  uint8_t cost_max_ms = 0;
  // What it counts as against its user's rate: a transaction is as many as it carries.
  uint32_t commands = 1;
  // A write must not run after this.
  Instant deadline = Instant::max();
  // A read must not rest on promises from before this.
  Instant clock_doubted_at = Instant::min();
};

// Whether two requests for the same slot may read or write the same key. The answer is yes for a
// request that does not name its keys, such as EXEC, and where there are too many to compare.
bool MayShareAKey(const Route& one, Args one_args, const Route& other, Args other_args);

inline constexpr std::string_view kTooMuchWork = "ERR the request would take too long: split it up";

struct MeteredRun {
  // An estimate of the time that the run took.
  Duration work{};
  // The command needs more than the budget that it was given, which was less than kRequestWorkMax.
  // It has written no reply and changed nothing, and can be run again.
  bool stopped = false;
  // It needs more than any request may have, and has replied so.
  bool too_costly = false;
};

// One thread's connections, by their ids.
struct ListedClient {
  ClientState* state;
  // Ends the connection at once, but destroys nothing before it returns.
  std::function<void()> disconnect;
};
using ClientList = std::map<uint64_t, ListedClient>;

// Runs requests for one shard, and keeps what they share.
// It must outlive the ClientStates that it is given.
class Commands {
 public:
  explicit Commands(NodeView& node, Users users = {},
                    std::shared_ptr<SharedNodeState> shared = std::make_shared<SharedNodeState>());
  ~Commands();

  // The rights of a new connection.
  Rights FirstRights() const { return users_.empty() ? Rights::kReadWrite : Rights::kNone; }

  // A connection whose user is no longer listed, with the same password and rights, gets NOAUTH for
  // its next request and is closed.
  void SetUsers(Users users);

  void TurnScriptsOff() { scripts_are_off_ = true; }

  // Finds the command and checks the right to run it, its arity and its keys: their size, and that
  // they share a slot. Inside MULTI it queues the request. For EXEC, and for the EVALSHA of a known
  // script, it replaces `args` until the next call.
  Route Resolve(Args& args, ClientState& client, Reply& reply);
  // The same for a read that another server has resolved, and has checked against its user.
  Route ResolveRelayed(Args& args, Slot slot, Reply& reply);

  // Every command is run by one of the next three, under a WorkMeter. One that needs more than
  // kRequestWorkMax changes nothing, and its reply is an error.

  // Runs a command that has a slot. It writes exactly one reply, unless it is stopped.
  static MeteredRun RunOnSlot(const Route& route, Args args, Transaction& transaction, Reply& reply,
                              WorkBudget budget = {});

  // Runs a command that has no slot. It appends exactly one reply to `out` or leaves a procedure,
  // unless it is stopped.
  MeteredRun RunOnNode(const Command& command, Args args, ClientState& client, std::string& out,
                       WorkBudget budget = {});

  // Procedure::NextRound() for the client's procedure, which is reset once it has replied.
  static std::vector<Slot> NextRound(ClientState& client, const Procedure::RoundOutcome& last,
                                     std::string& out);

  RequestCounts& counts() { return counts_; }
  const RequestCounts& counts() const { return counts_; }
  ClientList& clients() { return clients_; }
  NodeView& node() { return node_; }
  SharedNodeState& shared() { return *shared_; }
  SlowLog& slow_log() { return shared_->slow_log; }
  // They last until the next call.
  const MapReplies& map_replies();
  SweepRelay& sweep_relay() { return sweeps_.relay; }
  const SweepRelay& sweep_relay() const { return sweeps_.relay; }

 private:
  void CheckLogin(ClientState& client) const;
  Route ResolveForTransaction(const Route& route, Args& args, ClientState& client, Reply& reply);

  NodeView& node_;
  Users users_;
  uint32_t users_version_ = 0;
  bool scripts_are_off_ = false;
  RequestCounts counts_;
  ClientList clients_;
  SweepServices sweeps_{SweptSlots(node_), SweepRelay(node_)};
  std::vector<std::string> exec_request_;
  std::vector<std::string_view> exec_args_;
  std::unique_ptr<GimbalMapReplies> gimbal_map_;
  std::shared_ptr<SharedNodeState> shared_;
  std::shared_ptr<const MapReplies> map_replies_;
  ScriptResolver script_resolver_{shared_->scripts};
};

}  // namespace gimbal
