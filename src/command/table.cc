#include "command/table.h"

#include "command/collection_rows.h"
#include "command/data/handlers.h"
#include "command/multi/multi.h"
#include "command/node/handlers.h"
#include "command/script/scripts.h"
#include "command/slot_rows.h"
#include "command/table_rows.h"

namespace gimbal {
namespace {

using namespace rows;

constexpr Command ForScripts(Command command) {
  command.needs_right_to_scripts = true;
  return command;
}

// It runs on the node if it names no key.
constexpr Command Script(NodeHandler* without_keys, Command command) {
  command.on_node = without_keys;
  return After(InMulti::kQueued, Carrying(Carries::kScript, ForScripts(command)));
}

constexpr Command kStrings[] = {
    Read("get key", 2, kOneKey, h::Get, "Returns the value."),
    Splittable(Split::kOneForEachKey, Read("mget key...", -2, kAllKeys, h::MGet,
                                           "Returns several values as of one moment.")),
    Read("strlen key", 2, kOneKey, h::Strlen, "Returns the value's length."),
    Read("getrange key first last", 4, kOneKey, h::GetRange, "Returns a part of the value."),
    Write("set key value [NX|XX|IFEQ old] [GET] [EX s|PX ms|EXAT s|PXAT ms|KEEPTTL]", -3, kOneKey,
          h::Set, "Sets the value.", "Has IFEQ, from Redis 8.4, but not IFNE, IFDEQ or IFDNE."),
    Write("setex key seconds value", 4, kOneKey, h::SetEx, "Sets a value that expires."),
    Write("psetex key ms value", 4, kOneKey, h::PSetEx, "Sets a value that expires."),
    Write("setnx key value", 3, kOneKey, h::MSetNx, "Sets the value if the key is absent."),
    Splittable(Split::kAllOk, Write("mset key value...", -3, kKeysAndValues, h::MSet,
                                    "Sets several values atomically.")),
    Write("msetnx key value...", -3, kKeysAndValues, h::MSetNx,
          "Sets several values if all the keys are absent."),
    Write("getset key value", 3, kOneKey, h::GetSet, "Sets the value and returns the old one."),
    Removal("getdel key", 2, kOneKey, h::GetDel, "Returns the value and deletes the key."),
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
    Write("setv key value [IFVERSION n|NX] [PX ms] [ONCE client seq[@born] [SINCE v]]", -3, kOneKey,
          h::SetV, "Sets the value and returns its version.", kOwn),
    Removal("delv key [IFVERSION n] [ONCE client seq[@born] [SINCE v]]", -2, kOneKey, h::DelV,
            "Deletes the key and returns the deletion's version, or 0 if it was absent.", kOwn),
    Carrying(Carries::kOneRequest,
             Write("once client seq[@born] since command key [argument...]", -6,
                   {kOnceWords + 1, kOnceWords + 1, 1}, h::Once,
                   "Runs any command on keys, or a TRANSACT. A repeat within 60 s gets the first "
                   "reply and changes nothing; of the errors, only CONFLICT and those that came "
                   "with a write are kept in this way. "
                   "`since` is as for SETV, or 0. The reply is in RESP2 on any connection.",
                   kOwn)),
};

constexpr Command kKeys[] = {
    Splittable(Split::kSum,
               Read("exists key...", -2, kAllKeys, h::Exists, "Counts the keys that exist.")),
    Splittable(Split::kSum, Read("touch key...", -2, kAllKeys, h::Exists,
                                 "The same as EXISTS, since nothing is evicted.")),
    Read("type key", 2, kOneKey, h::Type, "Returns string, hash, set, zset, list or none."),
    Splittable(Split::kSum,
               Removal("del key...", -2, kAllKeys, h::Del, "Deletes keys and counts them.")),
    Splittable(Split::kSum, Removal("unlink key...", -2, kAllKeys, h::Del, "The same as DEL.")),
    Write("rename key new", 3, kTwoKeys, h::Rename,
          "Gives the value and its expiry to another key."),
    Write("renamenx key new", 3, kTwoKeys, h::RenameNx, "The same, if that key is absent."),
    Write("copy key new [DB 0] [REPLACE]", -3, kTwoKeys, h::Copy,
          "Copies the value and its expiry to another key."),
    Read("dump key [VALKEY]", -2, kOneKey, h::Dump, "The value, serialized as Redis does it.",
         "A hash whose fields expire is in Redis 7.4's form, or with VALKEY in Valkey 9's."),
    Write("restore key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds] [FREQ count]", -4, kOneKey,
          h::Restore, "Stores what DUMP gave, here or in Redis or Valkey.",
          "IDLETIME and FREQ have no effect. The payload may fill a request."),
    Removal("expire key seconds [NX|XX|GT|LT]", -3, kOneKey, h::Expire, "Sets the time to live."),
    Removal("pexpire key ms [NX|XX|GT|LT]", -3, kOneKey, h::PExpire, "Sets the time to live."),
    Removal("expireat key seconds [NX|XX|GT|LT]", -3, kOneKey, h::ExpireAt,
            "Sets the Unix time of expiry."),
    Removal("pexpireat key ms [NX|XX|GT|LT]", -3, kOneKey, h::PExpireAt,
            "Sets the Unix time of expiry."),
    Write("persist key", 2, kOneKey, h::Persist, "Removes the expiry."),
    Read("memory USAGE key [SAMPLES n]", -3, {2, 2, 1}, h::MemoryUsage,
         "Estimates the bytes that one copy of the key takes.", "No other subcommand."),
    AtOwner(Read(
        "object FREQ key", 3, {2, 2, 1}, h::ObjectFreq,
        "Estimates how many requests the key's owner has had for it in the last 10 to 20 s.",
        "No other subcommand. The number is not logarithmic. It comes from one request in 32, by "
        "its first key.")),
    Read("ttl key", 2, kOneKey, h::Ttl, "Returns the seconds left to live."),
    Read("pttl key", 2, kOneKey, h::PTtl, "Returns the milliseconds left to live."),
    Read("expiretime key", 2, kOneKey, h::ExpireTime, "Returns the Unix time of expiry."),
    Read("pexpiretime key", 2, kOneKey, h::PExpireTime, "The same in milliseconds."),
};

constexpr Command kTransactions[] = {
    After(InMulti::kRunsAtOnce,
          OfAConnection(Node(
              "multi", 1, h::Multi, "Starts queuing commands.",
              "Of the commands without keys, only PING, ECHO, SELECT and UNWATCH may be queued."))),
    After(InMulti::kExecutes,
          OfAConnection(OnSlot<Access::kNone>(
              "exec", 1, {}, h::Exec,
              "Runs the queued commands atomically, with one version for all their writes.",
              "All keys, watched ones too, must be in one slot. Sends and writes at most 8 MiB. "
              "One whose work is estimated at over 30 ms, such as seven passes over a hash of "
              "90,000 fields, gets an error and has no effect. MOVED and OOM come here, not as "
              "commands are queued; after WATCH, nil comes instead of MOVED, TRYAGAIN and "
              "CLUSTERDOWN."))),
    After(InMulti::kRunsAtOnce,
          OfAConnection(Node(
              "discard", 1, h::Discard, "Forgets the queued commands and the watches.",
              "Also succeeds once after an EXEC that got an error from its slot, such as MOVED."))),
    After(InMulti::kRunsAtOnce,
          WithKeys(kAllKeys,
                   OfAConnection(Node(
                       "watch key...", -2, h::Watch, "Makes EXEC fail if a key is written first.",
                       "Watching an absent key also fails if its tablet changes members, or "
                       "rarely if another key is deleted. It is refused from redis-py, ioredis and "
                       "GLIDE, which lose it in a move.")))),
    After(InMulti::kAnsweredAhead,
          OfAConnection(Node("unwatch", 1, h::Unwatch, "Forgets the watches."))),
    AtOwner(Read("stamp key...", -2, kAllKeys, h::Stamp,
                 "Returns a stamp for each key, with which TRANSACT can watch it.", kOwn)),
    Carrying(Carries::kTransaction,
             Read("transact key watches word...", -4, kOneKey, h::Transact,
                  "Does what WATCH, MULTI and EXEC do, in one request that may be sent on any "
                  "connection. The key selects the slot. The words are `watches` pairs of a key "
                  "and its stamp, and then the commands, each after the number of its own words. "
                  "With UNTILERROR for `watches` it runs no command after one that fails, and "
                  "returns OK, or how many succeeded and the error. With INTURN, which gateways "
                  "send, its version rises by one for each command that may write.",
                  kOwn)),
};

constexpr KeyPositions kScriptsKeys{.first = 3, .step = 1, .count_at = 2};

constexpr Command kScripts[] = {
    Script(h::EvalWithoutKeys,
           Write("eval script numkeys [key...] [argument...]", -3, kScriptsKeys, h::Eval,
                 "Runs a Lua script atomically, on the slot of its keys.",
                 "A script that raises an error changes nothing.")),
    Script(h::EvalShaWithoutKeys,
           Write("evalsha sha numkeys [key...] [argument...]", -3, kScriptsKeys, h::EvalSha,
                 "Runs a script that this node has been sent before.")),
    Script(h::EvalWithoutKeys,
           Read("eval_ro script numkeys [key...] [argument...]", -3, kScriptsKeys, h::EvalReadOnly,
                "Runs a script that only reads. A backup can do so too.")),
    Script(h::EvalShaWithoutKeys, Read("evalsha_ro sha numkeys [key...] [argument...]", -3,
                                       kScriptsKeys, h::EvalSha, "The same by its SHA-1.")),
    OfAConnection(Family("script", "Manages this node's scripts.")),
    ForScripts(Node("script|load script", 3, h::ScriptLoad,
                    "Keeps a script, and returns its SHA-1.",
                    "Beyond 1 MiB of scripts, the least recently used are forgotten.")),
    ForScripts(
        Node("script|exists sha...", -3, h::ScriptExists, "Says which of the scripts it has.")),
    Needing(Rights::kReadWrite, ForScripts(Node("script|flush [SYNC|ASYNC]", -2, h::ScriptFlush,
                                                "Forgets every script."))),
    ForScripts(Node("script|kill", 2, h::ScriptKill, "Returns NOTBUSY.",
                    "Never needed: a script is stopped after 30 ms.")),
};

constexpr Command kConnection[] = {
    Needing(Rights::kNone,
            OfAConnection(Node("hello [2|3 [AUTH user password] [SETNAME name]]", -1, h::Hello,
                               "Chooses the protocol and describes the server."))),
    Needing(Rights::kNone,
            OfAConnection(Node("auth [user] password", -2, h::Auth, "Authenticates.",
                               "Users come from --users-file, and are read-only or read-write."))),
    After(InMulti::kAnsweredAhead,
          Node("ping [message]", -1, h::Ping, "Returns PONG, or the message.")),
    After(InMulti::kAnsweredAhead, Node("echo message", 2, h::Echo, "Returns the message.")),
    After(InMulti::kAnsweredAhead, Node("select 0", 2, h::Select, "Accepts the only database.")),
    After(
        InMulti::kRunsAtOnce,
        Needing(Rights::kNone, OfAConnection(Node("quit", -1, h::Quit, "Closes the connection.")))),
    After(InMulti::kRunsAtOnce,
          Needing(Rights::kNone, OfAConnection(Node("reset", 1, h::Reset,
                                                    "Logs out, ends any transaction, and undoes "
                                                    "HELLO, READONLY and CLIENT SETNAME.")))),
    OfAConnection(Family("client", "Describes and ends connections.")),
    Node("client|id", 2, h::ClientId, "Returns the connection's number."),
    Node("client|getname", 2, h::ClientGetName, "Returns the connection's name."),
    Node("client|setname name", 3, h::ClientSetName, "Names the connection."),
    Node("client|setinfo LIB-NAME|LIB-VER text", 4, h::ClientSetInfo, "Names the client library."),
    Node("client|capa word [word ...]", -3, h::ClientCapa, "Says what the client can do.",
         "SKIP-FILLING: the client reads from complete members during a move. "
         "LARGE-APART: it sends large requests on another multiplexed connection. "
         "MAP-CHANGES: see GIMBAL MAP. "
         "KEEPS-WATCH: it sends EXEC on the connection of its WATCH. "
         "BATCH: its requests can wait for all others. "
         "MAX-COST-MS=n: at a server's own ports they have that limit, or their user's if it is "
         "lower."),
    Node("client|maint_notifications ON|OFF [MOVING-ENDPOINT-TYPE type]", -3,
         h::ClientMaintNotifications,
         "Has a gateway that stops name another, in a MOVING push of RESP3.",
         "Only at a gateway, and only MOVING."),
    Node("client|info", 2, h::ClientInfo, "Describes the connection.", "Has fewer fields."),
    Reaching(Reach::kEverything,
             Node("client|list [TYPE NORMAL|ID id...]", -2, h::ListClients,
                  "Describes the connections to all of this server's ports.", "Has fewer fields.")),
    Needing(
        Rights::kReadWrite,
        Node(
            "client|kill address [ID id] [ADDR address] [USER name] [TYPE NORMAL] [MAXAGE seconds] "
            "[IDLE seconds] [SKIPME YES|NO]",
            -3, h::ClientKill,
            "Ends the connection from that address or, with options in its place, those that fit "
            "them all. MAXAGE fits those that are at least that old, and IDLE those that have "
            "sent nothing for that long.",
            "No LADDR. IDLE is as in Valkey.")),
};

constexpr Command kCluster[] = {
    OfAConnection(Node("readonly", 1, h::ReadOnly, "Lets backups answer this connection's reads.",
                       "Those reads are linearizable, never stale.")),
    OfAConnection(Node("readwrite", 1, h::ReadWrite, "Undoes READONLY.")),
    Node("asking", 1, h::Ok, "Does nothing.", "Gimbal never sends ASK: ownership moves first."),
    Node("wait replicas ms", 3, h::Wait, "Returns 2.",
         "Never needed: a write is acknowledged only when both backups have it."),
    Routed(
        Routing::kWaitAof,
        Node(
            "waitaof numlocal numreplicas ms", 4, h::WaitAof,
            "Waits until the connection's writes are synced on that many disks, and hurries those. "
            "Returns how many have them, as a local and a replicas' count; with 0 ms it has no "
            "timeout.",
            "Any server's disk may stand for the local one. The reply is UNCERTAIN if a recovery "
            "came "
            "after a write, which may then be lost.")),
    Family("cluster", "Describes the cluster."),
    Node("cluster|slots", 2, h::ClusterSlots,
         "Lists ranges of slots, with their primaries and replicas.",
         "A server is one primary. Its replicas are [the servers that back up most of its "
         "slots](clients.md#primaries-and-replicas)."),
    Node("cluster|shards", 2, h::ClusterShards, "The same in Redis 7's form."),
    Node("cluster|nodes", 2, h::ClusterNodes, "The same as lines of text.",
         "A server that is down is left out."),
    Node("cluster|info", 2, h::ClusterInfo, "Summarises the cluster.",
         "The state stays `ok` while any slot can serve; `cluster_slots_fail` counts the others."),
    Node("cluster|myid", 2, h::ClusterMyId, "Returns this node's id.", "It changes at each start."),
    Node("cluster|keyslot key", 3, h::ClusterKeySlot, "Returns the key's slot."),
    Reaching(Reach::kNoKey,
             Node("cluster|countkeysinslot slot", 3, h::ClusterCountKeysInSlot,
                  "Counts the slot's keys.", "A node that does not own it answers MOVED, not 0.")),
    Reaching(Reach::kEverything,
             Node("cluster|getkeysinslot slot count", 4, h::ClusterGetKeysInSlot,
                  "Lists some of the slot's keys.", "Likewise. It lists at most 4 MiB.")),
    OfAConnection(Family("gimbal", "Serves Gimbal's own client and tests.")),
    Node("gimbal|cluster [tag [first known]]", -2, h::GimbalCluster,
         "Returns a number that tells this cluster from others, or 0 from a server that has no map "
         "yet. If `tag` is given and is not this cluster's, it answers WRONGCLUSTER, runs nothing "
         "that follows, and closes the connection. So it does unless its map has a version from "
         "`first` to `known`, or descends from `known`, which tells a copy of the cluster.",
         kOwn),
    Node("gimbal|map [known]", -2, h::GimbalMap,
         "Returns [version, [[first, last, epoch, [[host, port, filling]...], reached]...], "
         "[[host, first port, shards]...], tag]. The tablets list live members only, the owner "
         "first. "
         "`reached` is a version that the log has come to, or 0 while the tablet changes hands. "
         "The last list has the live servers, and `tag` is as from GIMBAL CLUSTER. If the version "
         "is `known`, it returns only [version]. A server sends about 4 MB of maps a second to "
         "those who give another `known`, and TRYAGAIN beyond that. "
         "After CLIENT CAPA MAP-CHANGES, a server's zone follows its shards, and a fifth element "
         "is a version: unless that is 0, "
         "the reply has only the tablets that have changed since then, and no servers if none has. "
         "If versions have been skipped since then, a sixth has the two around each gap.",
         kOwn),
    Node("gimbal|options [READ-DEADLINE-MS ms] [SPLIT-MULTI YES|NO] [ORDERED YES|NO]", -2,
         h::GimbalOptions,
         "At a gateway, sets these for the connection's later commands, or with no words lists "
         "them.",
         kOwn),
    Needing(Rights::kNone,
            Node("gimbal|challenge host port nonce", 5, h::GimbalChallenge,
                 "Returns a nonce, and the server's proof that it has the peer secret.", kOwn)),
    Needing(Rights::kNone,
            Node("gimbal|prove signature", 3, h::GimbalProve,
                 "Logs a gateway in, by its proof of the peer secret for that challenge.", kOwn)),
    Node("gimbal|changes cluster map positions committed", 6, h::GimbalChanges,
         "For the change feed: the encoded writes that this server has after those "
         "positions, and the servers if its map is newer.",
         kOwn),
    Node("gimbal|slotstate cluster slot reader step version", 7, h::GimbalSlotState,
         "For the change feed: as SLOTSNAPSHOT, but with many steps in a reply, and only the "
         "user's own keys.",
         kOwn),
    Node("gimbal|format", 2, h::GimbalFormat,
         "Returns the number of the format in which this server speaks to its peers.", kOwn),
    Node("gimbal|multiplex", 2, h::GimbalMultiplex,
         "Lets the connection reach every shard of the server. Later requests have no order, and "
         "each reply follows an integer: the number of its request, counted from 0. Only commands "
         "on keys (not WATCH), PING, GIMBAL MAP, CLOCK, DEADLINE and GAP are allowed after it.",
         kOwn),
    Node("gimbal|deadline [ms]", -2, h::GimbalDeadline,
         "Returns the server's monotonic clock in milliseconds. With `ms`, the connection's later "
         "writes to keys run only until that clock passes it, and get UNCERTAIN afterwards.",
         kOwn),
    Node("gimbal|gap ms", 3, h::GimbalGap,
         "On a multiplexed connection, lets a reply that has had to wait be kept for up to `ms` "
         "more, from 0 to 50, so that it shares a packet with the answers to the next input.",
         kOwn),
    Node("gimbal|clock [ms]", -2, h::GimbalClock,
         "Returns the server's monotonic clock and the cluster's wall time, in milliseconds; the "
         "latter is 0 until the server has heard its peers. If the monotonic clock has not reached "
         "`ms`, it may have stood still, so the connection's next reads wait for new leases.",
         kOwn),
    Reaching(
        Reach::kListedKeys,
        Node("gimbal|scan cursor [TOFLUSH] [MATCH pattern] [COUNT n] [TYPE type]", -3,
             h::GimbalScan,
             "As SCAN, but it passes over no slot, so one cursor covers the whole cluster, also "
             "during "
             "moves. Send it to the owner of slot (cursor - 1) / 2^32, or of slot 0 at the start; "
             "another node replies MOVED. With TOFLUSH it refuses a user who may not run FLUSHALL.",
             kOwn)),
    Needing(Rights::kReadWrite,
            Node("gimbal|standby [lag-ms]", -2, h::GimbalStandby,
                 "For a standby: notes the lag. Returns the feed's tag of the cluster, and the lag "
                 "as last noted with the time since, or -1.",
                 kOwn)),
    Needing(Rights::kReadWrite,
            Node("gimbal|digest first last", 4, h::GimbalDigest,
                 "Returns a digest of each slot's records, or nil without a "
                 "complete copy. It reads a few at a time, so it may take long, and is exact only "
                 "for a slot that is not written meanwhile.",
                 kOwn)),
    Needing(
        Rights::kReadWrite,
        Node("gimbal|salvage slot version cursor", 5, h::GimbalSalvage,
             "For `gimbal accept-loss`: returns the next cursor, and some encoded records above "
             "that version, from any copy that this shard has of the slot. Cursor 0 is both "
             "ends. Only a port for peers is sure to lead to its shard.",
             kOwn)),
};

constexpr Command kServer[] = {
    Node("info [section...]", -1, h::Info, "Describes this node.",
         "Has fewer fields. Memory is the whole server's, and avg_ttl is always 0. In a move or a "
         "repair, db0 can be a second behind."),
    Node("role", 1, h::ShowRole, "Says whether this address is a primary's or a replica's.",
         "Lists no replicas and no offsets. A replica names its own shard as its primary."),
    Node("time", 1, h::Time,
         "Returns the Unix time in seconds, and the microseconds since, by the median of the "
         "servers' clocks.",
         "Counts whole milliseconds at a server whose own clock is wrong."),
    Routed(Routing::kCountKeys,
           Node("dbsize", 1, h::DbSize, "Counts the keys in the slots that this node owns.",
                "While a move or a repair fills one of them it waits, and may end with TRYAGAIN. A "
                "replica owns none, and after READONLY refuses.")),
    Reaching(
        Reach::kListedKeys,
        Routed(
            Routing::kScan,
            Node("scan cursor [MATCH pattern] [COUNT n] [TYPE type]", -2, h::Scan,
                 "Lists the keys in the slots that this node owns. Waits for a slot that is "
                 "filling, "
                 "and "
                 "misses nothing in it.",
                 "COUNT stops at 1,000 and a pattern at 1 KiB; one that needs more than 10 million "
                 "steps "
                 "of backtracking in a slot is refused. It also lists slots that have lately left "
                 "the "
                 "node, if a scan of every primary could otherwise miss them. A replica owns none, "
                 "and "
                 "after READONLY refuses."))),
    Reaching(
        Reach::kListedKeys,
        WithKeys(
            kOneKey,
            Node("clusterscan cursor [MATCH pattern] [COUNT n] [TYPE type] [SLOT slot]", -2,
                 h::ClusterScan,
                 "Lists the keys of the whole cluster, or of one slot, as in Valkey 9.1. Clients "
                 "route the cursor like a key. Through moves and failovers it misses no key, and "
                 "lists none twice.",
                 "Any node takes the cursor 0. It has the limits of SCAN."))),
    Needing(
        Rights::kReadWrite,
        Routed(
            Routing::kFlush,
            Node("flushall [SYNC|ASYNC]", -1, h::FlushAll,
                 "Deletes the keys in the slots that this node owns.",
                 "It also empties slots that have lately left the node, if a flush of every "
                 "primary could otherwise miss them. Not atomic: it deletes a few thousand keys at "
                 "a time, for at most 1.4 s. If keys are left then, the reply is UNCERTAIN: repeat "
                 "it until every primary says OK in the same round, or run `gimbal flush`."))),
    Needing(Rights::kReadWrite,
            Routed(Routing::kFlush,
                   Node("flushdb [SYNC|ASYNC]", -1, h::FlushAll, "The same as FLUSHALL."))),
    Family("slowlog", "Shows slow requests."),
    Reaching(Reach::kEverything, Node("slowlog|get [count]", -2, h::SlowLogGet,
                                      "Lists the latest requests that waited 10 ms or more.",
                                      "Measures from arrival, with the wait in the socket. Of the "
                                      "arguments it gives the first key, and its slot.")),
    Reaching(Reach::kEverything, Node("slowlog|len", 2, h::SlowLogLen, "Counts them, up to 128.")),
    Needing(Rights::kReadWrite, Node("slowlog|reset", 2, h::SlowLogReset, "Forgets them.")),
    Family("latency", "Shows latency spikes."),
    Node("latency|latest", 2, h::LatencyLatest, "Returns no events, as Redis does by default.",
         "Cannot be switched on; use SLOWLOG."),
    Family("config", "Shows settings."),
    Node("config|get pattern...", -3, h::ConfigGet, "Returns settings.",
         "Only the few that tools ask for. The patterns may have 1 KiB in all."),
    Node("command", -1, h::CommandInfo, "Describes every command.",
         "No key specifications, and fewer flags and tips."),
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
    {"hash", "Expiry of fields", kFieldExpiry},
    {"set", "Sets", kSets},
    {"sorted-set", "Sorted sets", kSortedSets},
    {"list", "Lists", kLists},
    {"bitmap", "Bits", kBits},
    {"hyperloglog", "HyperLogLog", kHyperLogLogs},
    {"generic", "Keys", kKeys},
    {"slot", "Whole slots, for backup and restore", kSlots},
    {"transactions", "Transactions", kTransactions},
    {"scripting", "Scripts", kScripts},
    {"connection", "Connections", kConnection},
    {"cluster", "The cluster", kCluster},
    {"server", "The server", kServer},
};

}  // namespace

std::span<const CommandGroup> CommandTable() { return kGroups; }

}  // namespace gimbal
