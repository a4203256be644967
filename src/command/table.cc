#include "command/table.h"

#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/node/handlers.h"

namespace gimbal {
namespace {

namespace h = handlers;

constexpr KeyPositions kOneKey{1, 1, 1};
constexpr KeyPositions kTwoKeys{1, 2, 1};
constexpr KeyPositions kAllKeys{1, -1, 1};
constexpr KeyPositions kKeysAndValues{1, -1, 2};

// `usage` is the name, then a space and the arguments if there are any.
constexpr Command Row(std::string_view usage, int arity, std::string_view summary,
                      std::string_view difference) {
  const size_t space = std::min(usage.find(' '), usage.size());
  return {.name = usage.substr(0, space),
          .syntax = usage.substr(space),
          .arity = arity,
          .summary = summary,
          .difference = difference};
}

template <Access access>
constexpr Command OnSlot(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                         std::string_view summary, std::string_view difference) {
  Command command = Row(usage, arity, summary, difference);
  command.access = access;
  command.needs = access == Access::kWrite ? Rights::kReadWrite : Rights::kRead;
  command.in_multi = InMulti::kQueued;
  command.keys = keys;
  command.on_slot = handler;
  return command;
}

constexpr Command Read(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                       std::string_view summary, std::string_view difference = {}) {
  return OnSlot<Access::kRead>(usage, arity, keys, handler, summary, difference);
}

constexpr Command Write(std::string_view usage, int arity, KeyPositions keys, SlotHandler* handler,
                        std::string_view summary, std::string_view difference = {}) {
  return OnSlot<Access::kWrite>(usage, arity, keys, handler, summary, difference);
}

constexpr Command Node(std::string_view usage, int arity, NodeHandler* handler,
                       std::string_view summary, std::string_view difference = {}) {
  Command command = Row(usage, arity, summary, difference);
  command.on_node = handler;
  return command;
}

constexpr Command Family(std::string_view name, std::string_view summary) {
  return Row(name, -2, summary, {});
}

constexpr Command After(InMulti in_multi, Command command) {
  command.in_multi = in_multi;
  return command;
}

constexpr Command Needing(Rights rights, Command command) {
  command.needs = rights;
  return command;
}

// For clients to route by, though the command does not simply run on their slot.
constexpr Command WithKeys(KeyPositions keys, Command command) {
  command.keys = keys;
  return command;
}

constexpr Command OnWholeSlot(Command command) {
  command.reads_whole_slot = true;
  return command;
}

constexpr Command Sweeping(Command command) {
  command.sweeps = true;
  return After(InMulti::kRefused, OnWholeSlot(command));
}

constexpr Command SpanningSlots(Command command) {
  command.spans_slots = true;
  return Sweeping(command);
}

constexpr Command Carrying(Carries carries, Command command) {
  command.carries = carries;
  return After(InMulti::kRefused, OnWholeSlot(command));
}

// A read that only the owner can answer. It is routed as a write is.
constexpr Command AtOwner(Command command) {
  command.access = Access::kWrite;
  return After(InMulti::kRefused, command);
}

constexpr std::string_view kOwn = "Gimbal's own.";

constexpr Command kStrings[] = {
    Read("get key", 2, kOneKey, h::Get, "Returns the value."),
    Read("mget key...", -2, kAllKeys, h::MGet, "Returns several values as of one moment."),
    Read("strlen key", 2, kOneKey, h::Strlen, "Returns the value's length."),
    Read("getrange key first last", 4, kOneKey, h::GetRange, "Returns a part of the value."),
    Write("set key value [NX|XX|IFEQ old] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", -3, kOneKey,
          h::Set, "Sets the value.", "Has IFEQ, from Redis 8.4, but not IFNE, IFDEQ or IFDNE."),
    Write("setex key seconds value", 4, kOneKey, h::SetEx, "Sets a value that expires."),
    Write("psetex key ms value", 4, kOneKey, h::PSetEx, "Sets a value that expires."),
    Write("setnx key value", 3, kOneKey, h::MSetNx, "Sets the value if the key is absent."),
    Write("mset key value...", -3, kKeysAndValues, h::MSet, "Sets several values atomically."),
    Write("msetnx key value...", -3, kKeysAndValues, h::MSetNx,
          "Sets several values if all the keys are absent."),
    Write("getset key value", 3, kOneKey, h::GetSet, "Sets the value and returns the old one."),
    Write("getdel key", 2, kOneKey, h::GetDel, "Returns the value and deletes the key."),
    Write("getex key [EX s|PX ms|EXAT s|PXAT ms|PERSIST]", -2, kOneKey, h::GetEx,
          "Returns the value and changes its expiry."),
    Write("append key value", 3, kOneKey, h::Append, "Adds to the end of the value.",
          "Rewrites the whole value."),
    Write("setrange key offset bytes", 4, kOneKey, h::SetRange, "Overwrites a part of the value.",
          "Rewrites the whole value."),
    Write("incr key", 2, kOneKey, h::Incr, "Adds one."),
    Write("decr key", 2, kOneKey, h::Decr, "Subtracts one."),
    Write("incrby key n", 3, kOneKey, h::IncrBy, "Adds an integer."),
    Write("decrby key n", 3, kOneKey, h::DecrBy, "Subtracts an integer."),
    Write("incrbyfloat key x", 3, kOneKey, h::IncrByFloat, "Adds a floating-point number."),
};

constexpr Command kVersions[] = {
    Read("getv key", 2, kOneKey, h::GetV, "Returns the value and its version, or nil.", kOwn),
    Write("setv key value [IFVERSION n|NX] [PX ms] [ONCE client seq [SINCE v]]", -3, kOneKey,
          h::SetV, "Sets the value and returns its version.", kOwn),
    Write("delv key [IFVERSION n] [ONCE client seq [SINCE v]]", -2, kOneKey, h::DelV,
          "Deletes the key and returns the deletion's version, or 0 if it was absent.", kOwn),
    Carrying(Carries::kOneRequest,
             Write("once client seq since command key [argument...]", -6,
                   {kOnceWords + 1, kOnceWords + 1, 1}, h::Once,
                   "Runs any command on keys, or a TRANSACT. A repeat within 60 s gets the first "
                   "reply and changes nothing; of the errors, only CONFLICT is kept in this way. "
                   "`since` is as for SETV, or 0. The reply is in RESP2 on any connection.",
                   kOwn)),
};

constexpr Command kSlots[] = {
    Sweeping(
        Read("slotdump key cursor", 3, kOneKey, h::SlotDump,
             "Returns the next cursor and some encoded records of the key's slot; cursor 0 is both "
             "ends.",
             kOwn)),
    OnWholeSlot(Write(
        "slotload key REPLACE|NX|NEWER records...", -4, kOneKey, h::SlotLoad,
        "Stores such records in the key's slot, with a new version, and counts them. They may be "
        "cut into several arguments anywhere. NX replaces no key, and NEWER only one of a lower "
        "version.",
        kOwn)),
    Sweeping(
        Write("slotflush key cursor", 3, kOneKey, h::SlotFlush,
              "Deletes some records of the key's slot. Returns the next cursor, their number and "
              "their bytes.",
              kOwn)),
    SpanningSlots(Read("slotcount key", 2, kOneKey, h::SlotCount,
                       "Counts the keys from the key's slot to the end of its tablet, as "
                       "DBSIZE would. Returns that number and the last of those slots.",
                       kOwn)),
};

constexpr Command kHashes[] = {
    Read("hget key field", 3, kOneKey, h::HGet, "Returns a field's value."),
    Read("hmget key field...", -3, kOneKey, h::HMGet, "Returns several fields' values."),
    Read("hgetall key", 2, kOneKey, h::HGetAll, "Returns every field and value."),
    Read("hexists key field", 3, kOneKey, h::HExists, "Says whether a field exists."),
    Read("hlen key", 2, kOneKey, h::HLen, "Counts the fields."),
    Read("hstrlen key field", 3, kOneKey, h::HStrlen, "Returns the length of a field's value."),
    Read("hscan key cursor [MATCH pattern] [COUNT n]", -3, kOneKey, h::HScan,
         "Returns the fields that match, with their values.",
         "All at once, as Redis does for a small hash. Patterns are limited as for SCAN."),
    Read("hkeys key", 2, kOneKey, h::HKeys, "Returns every field's name."),
    Read("hvals key", 2, kOneKey, h::HVals, "Returns every field's value."),
    Write("hset key field value...", -4, kOneKey, h::HSet, "Sets fields and counts the new ones.",
          "A hash is one record of at most 1 MiB, and every change rewrites it."),
    Write("hmset key field value...", -4, kOneKey, h::HMSet, "Sets fields."),
    Write("hsetnx key field value", 4, kOneKey, h::HSetNx, "Sets a field if it is absent."),
    Write("hdel key field...", -3, kOneKey, h::HDel, "Deletes fields, and the key with the last."),
    Write("hincrby key field n", 4, kOneKey, h::HIncrBy, "Adds an integer to a field."),
    Write("hincrbyfloat key field x", 4, kOneKey, h::HIncrByFloat,
          "Adds a floating-point number to a field."),
};

constexpr Command kKeys[] = {
    Read("exists key...", -2, kAllKeys, h::Exists, "Counts the keys that exist."),
    Read("touch key...", -2, kAllKeys, h::Exists, "The same as EXISTS, since nothing is evicted."),
    Read("type key", 2, kOneKey, h::Type, "Returns string, hash or none."),
    Write("del key...", -2, kAllKeys, h::Del, "Deletes keys and counts them."),
    Write("unlink key...", -2, kAllKeys, h::Del, "The same as DEL."),
    Write("rename key new", 3, kTwoKeys, h::Rename,
          "Gives the value and its expiry to another key."),
    Write("renamenx key new", 3, kTwoKeys, h::RenameNx, "The same, if that key is absent."),
    Write("expire key seconds [NX|XX|GT|LT]", -3, kOneKey, h::Expire, "Sets the time to live."),
    Write("pexpire key ms [NX|XX|GT|LT]", -3, kOneKey, h::PExpire, "Sets the time to live."),
    Write("expireat key seconds [NX|XX|GT|LT]", -3, kOneKey, h::ExpireAt,
          "Sets the Unix time of expiry."),
    Write("pexpireat key ms [NX|XX|GT|LT]", -3, kOneKey, h::PExpireAt,
          "Sets the Unix time of expiry."),
    Write("persist key", 2, kOneKey, h::Persist, "Removes the expiry."),
    Read("ttl key", 2, kOneKey, h::Ttl, "Returns the seconds left to live."),
    Read("pttl key", 2, kOneKey, h::PTtl, "Returns the milliseconds left to live."),
    Read("expiretime key", 2, kOneKey, h::ExpireTime, "Returns the Unix time of expiry."),
    Read("pexpiretime key", 2, kOneKey, h::PExpireTime, "The same in milliseconds."),
};

constexpr Command kTransactions[] = {
    After(InMulti::kRunsAtOnce,
          Node("multi", 1, h::Multi, "Starts queuing commands.",
               "Of the commands without keys, only PING, ECHO, SELECT and UNWATCH may be queued.")),
    After(InMulti::kExecutes,
          OnSlot<Access::kNone>(
              "exec", 1, {}, h::Exec,
              "Runs the queued commands atomically, with one version for all their writes.",
              "All keys, watched ones too, must be in one slot. Sends and writes at most 8 MiB. "
              "One whose work is estimated at over 30 ms, such as seven passes over a hash of "
              "90,000 fields, gets an error and has no effect. MOVED and OOM come here, not as "
              "commands are queued; after WATCH, nil comes instead of MOVED, TRYAGAIN and "
              "CLUSTERDOWN.")),
    After(InMulti::kRunsAtOnce,
          Node("discard", 1, h::Discard, "Forgets the queued commands and the watches.",
               "Also succeeds once after an EXEC that got an error from its slot, such as MOVED.")),
    After(InMulti::kRunsAtOnce,
          WithKeys(kAllKeys,
                   Node("watch key...", -2, h::Watch, "Makes EXEC fail if a key is written first.",
                        "Watching an absent key also fails if its tablet changes members, or "
                        "rarely if another key is deleted."))),
    After(InMulti::kAnsweredAhead, Node("unwatch", 1, h::Unwatch, "Forgets the watches.")),
    AtOwner(Read("stamp key...", -2, kAllKeys, h::Stamp,
                 "Returns a stamp for each key, with which TRANSACT can watch it.", kOwn)),
    Carrying(Carries::kTransaction,
             Read("transact key watches word...", -4, kOneKey, h::Transact,
                  "Does what WATCH, MULTI and EXEC do, in one request that may be sent on any "
                  "connection. The key selects the slot. The words are `watches` pairs of a key "
                  "and its stamp, and then the commands, each after the number of its own words.",
                  kOwn)),
};

constexpr Command kConnection[] = {
    Needing(Rights::kNone, Node("hello [2|3 [AUTH user password] [SETNAME name]]", -1, h::Hello,
                                "Chooses the protocol and describes the server.")),
    Needing(Rights::kNone, Node("auth [user] password", -2, h::Auth, "Authenticates.",
                                "Users come from --users-file, and are read-only or read-write.")),
    After(InMulti::kAnsweredAhead,
          Node("ping [message]", -1, h::Ping, "Returns PONG, or the message.")),
    After(InMulti::kAnsweredAhead, Node("echo message", 2, h::Echo, "Returns the message.")),
    After(InMulti::kAnsweredAhead, Node("select 0", 2, h::Select, "Accepts the only database.")),
    After(InMulti::kRunsAtOnce,
          Needing(Rights::kNone, Node("quit", -1, h::Quit, "Closes the connection."))),
    Family("client", "Describes this connection."),
    Node("client|id", 2, h::ClientId, "Returns the connection's number."),
    Node("client|getname", 2, h::ClientGetName, "Returns the connection's name."),
    Node("client|setname name", 3, h::ClientSetName, "Names the connection."),
    Node("client|setinfo LIB-NAME|LIB-VER text", 4, h::ClientSetInfo, "Names the client library."),
    Node("client|capa word [word ...]", -3, h::ClientCapa, "Says what the client can do.",
         "SKIP-FILLING: the client reads from complete members during a move. "
         "LARGE-APART: it sends large requests on another multiplexed connection."),
    Node("client|info", 2, h::ClientInfo, "Describes the connection.", "Has fewer fields."),
};

constexpr Command kCluster[] = {
    Node("readonly", 1, h::ReadOnly, "Lets backups answer this connection's reads.",
         "Those reads are linearizable, never stale."),
    Node("readwrite", 1, h::ReadWrite, "Undoes READONLY."),
    Node("asking", 1, h::Ok, "Does nothing.", "Gimbal never sends ASK: ownership moves first."),
    Node("wait replicas ms", 3, h::Wait, "Returns 2.",
         "Never needed: a write is acknowledged only when both backups have it."),
    Family("cluster", "Describes the cluster."),
    Node("cluster|slots", 2, h::ClusterSlots, "Lists each tablet with its owner and backups.",
         "A replica backs up ranges of several primaries."),
    Node("cluster|shards", 2, h::ClusterShards, "The same in Redis 7's form.",
         "One entry for each tablet."),
    Node("cluster|nodes", 2, h::ClusterNodes, "Lists the live primaries and the slots they own.",
         "Lists no replicas but the one that is asked: this form gives each only one primary."),
    Node("cluster|info", 2, h::ClusterInfo, "Summarises the cluster.",
         "The state stays `ok` while any slot can serve; `cluster_slots_fail` counts the others."),
    Node("cluster|myid", 2, h::ClusterMyId, "Returns this node's id.", "It changes at each start."),
    Node("cluster|keyslot key", 3, h::ClusterKeySlot, "Returns the key's slot."),
    Family("gimbal", "Serves Gimbal's own client and tests."),
    Node("gimbal|cluster [tag]", -2, h::GimbalCluster,
         "Returns a number that tells this cluster from others, or 0 from a server that has no map "
         "yet. If `tag` is given and is not this cluster's, it answers WRONGCLUSTER, runs nothing "
         "that follows, and closes the connection.",
         kOwn),
    Node("gimbal|map [known]", -2, h::GimbalMap,
         "Returns [version, [[first, last, epoch, [[host, port, filling]...], reached]...], "
         "[[host, first port, shards]...], tag]. The tablets list live members only, the owner "
         "first. "
         "`reached` is a version that the log has come to, or 0 while the tablet changes hands. "
         "The last list has the live servers, and `tag` is as from GIMBAL CLUSTER. If the version "
         "is `known`, it returns only [version]. A server sends about 4 MB of maps a second to "
         "those who give another `known`, and TRYAGAIN beyond that.",
         kOwn),
    Node("gimbal|multiplex", 2, h::GimbalMultiplex,
         "Lets the connection reach every shard of the server. Later requests have no order, and "
         "each reply follows an integer: the number of its request, counted from 0. Only commands "
         "on keys (not WATCH), PING, GIMBAL MAP and GIMBAL DEADLINE are allowed after it.",
         kOwn),
    Node("gimbal|deadline [ms]", -2, h::GimbalDeadline,
         "Returns the server's monotonic clock in milliseconds. With `ms`, the connection's later "
         "writes to keys run only until that clock passes it, and get UNCERTAIN afterwards.",
         kOwn),
    Node("gimbal|scan cursor [MATCH pattern] [COUNT n] [TYPE type]", -3, h::GimbalScan,
         "As SCAN, but it passes over no slot, so one cursor covers the whole cluster, also during "
         "moves. Send it to the owner of slot (cursor - 1) / 2^32, or of slot 0 at the start; "
         "another node replies MOVED.",
         kOwn),
    Needing(Rights::kReadWrite,
            Node("gimbal|digest first last", 4, h::GimbalDigest,
                 "Returns a digest of each slot's records, or nil without a "
                 "complete copy. It reads a few at a time, so it may take long, and is exact only "
                 "for a slot that is not written meanwhile.",
                 kOwn)),
};

constexpr Command kServer[] = {
    Node("info [section...]", -1, h::Info, "Describes this node.",
         "Has fewer fields. Memory is the whole server's, and avg_ttl is always 0. In a move or a "
         "repair, db0 can be a second behind."),
    Node("role", 1, h::ShowRole, "Says whether this address is a primary's or a replica's.",
         "Lists no replicas and no offsets. A replica names its own shard as its primary."),
    Node("dbsize", 1, h::DbSize, "Counts the keys in the slots that this node owns.",
         "While a move or a repair fills one of them it waits, and may end with TRYAGAIN. A "
         "replica owns none, and after READONLY refuses."),
    Node("scan cursor [MATCH pattern] [COUNT n] [TYPE type]", -2, h::Scan,
         "Lists the keys in the slots that this node owns. Waits for a slot that is filling, and "
         "misses nothing in it.",
         "COUNT stops at 1,000 and a pattern at 1 KiB; one that needs more than 10 million steps "
         "of backtracking in a slot is refused. It fails with ERR if a slot that the client may "
         "miss has left the node: "
         "then scan every primary again. The balancer's routine steps wait. A replica "
         "owns none, and after READONLY refuses."),
    Needing(Rights::kReadWrite,
            Node("flushall [SYNC|ASYNC]", -1, h::FlushAll,
                 "Deletes the keys in the slots that this node owns.",
                 "Not atomic: it deletes a few thousand at a time, for at most 1.4 s. If keys are "
                 "left then, or a move or a fault ends it, the reply is UNCERTAIN: repeat it until "
                 "every primary says OK in the same round, or run `gimbal flush`.")),
    Needing(Rights::kReadWrite,
            Node("flushdb [SYNC|ASYNC]", -1, h::FlushAll, "The same as FLUSHALL.")),
    Family("slowlog", "Shows slow requests."),
    Node("slowlog|get [count]", -2, h::SlowLogGet,
         "Lists the latest requests that waited 10 ms or more.",
         "Measures waiting for commits, pulls and handovers, not running. Gives the slot instead "
         "of the arguments, and no address."),
    Node("slowlog|len", 2, h::SlowLogLen, "Counts them, up to 128."),
    Needing(Rights::kReadWrite, Node("slowlog|reset", 2, h::SlowLogReset, "Forgets them.")),
    Family("latency", "Shows latency spikes."),
    Node("latency|latest", 2, h::LatencyLatest, "Returns no events, as Redis does by default.",
         "Cannot be switched on; use SLOWLOG."),
    Family("config", "Shows settings."),
    Node("config|get pattern...", -3, h::ConfigGet, "Returns settings.",
         "Only the few that tools ask for. The patterns may have 1 KiB in all."),
    Node("command", -1, h::CommandInfo, "Describes every command.",
         "No tips or key specifications, and only the read and write flags."),
    Node("command|info [name...]", -2, h::CommandInfo, "Describes commands."),
    Node("command|count", 2, h::CommandCount, "Counts the commands."),
    Node("command|list", 2, h::CommandList, "Names the commands.",
         "No FILTERBY, and no subcommands."),
    Node("command|docs [name...]", -2, h::CommandDocs, "Summarises commands.", "No arguments."),
    Node("command|getkeys command [argument...]", -3, h::CommandGetKeys,
         "Picks the keys out of a request."),
};

constexpr CommandGroup kGroups[] = {
    {"string", "Strings", kStrings},
    {"version", "Versioned commands", kVersions},
    {"hash", "Hashes", kHashes},
    {"generic", "Keys", kKeys},
    {"slot", "Whole slots, for backup and restore", kSlots},
    {"transactions", "Transactions", kTransactions},
    {"connection", "Connections", kConnection},
    {"cluster", "The cluster", kCluster},
    {"server", "The server", kServer},
};

}  // namespace

std::span<const CommandGroup> CommandTable() { return kGroups; }

}  // namespace gimbal
