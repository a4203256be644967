#pragma once

// Gimbal's client library. It depends on nothing but the C++20 standard library, OpenSSL and Linux.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "gimbal/reply.h"

namespace gimbal::client {

enum class Policy : uint8_t {
  // Reads from whichever member will answer soonest, and applies each write once.
  kGimbal,
  // Behaves as stock Redis Cluster clients do, and so works with any such server.
  kStock,
};

struct Login {
  std::string user = "default";
  // If empty, no AUTH is sent.
  std::string password;
  // A PEM file. With it every connection uses TLS, to a server whose certificate this authority
  // signed for its host.
  std::string tls_ca_file;
};

struct Options {
  // "host:port" of some servers; the rest are learnt from them.
  std::vector<std::string> seeds;
  Login login;
  Policy policy = Policy::kGimbal;
  // For a request with all its retries. At most 50 s, as servers remember a write for 60; and
  // at most 8 s for a command with an undated ONCE of the caller's, which may be a repeat already.
  std::chrono::nanoseconds timeout = std::chrono::seconds(3);
  // To each server, or with Policy::kStock to each shard. Requests are pipelined, so one is best
  // unless a single client needs more than one of a server's threads.
  size_t connections = 1;
  // Further requests are turned away, so that an outage cannot exhaust the caller's memory.
  size_t requests_max = 100'000;
  // How many reads may be sent a second time because they are late, as a share of all reads.
  double hedge_share = 0.05;
  // While a server has a queue, requests for it wait for its last answers and then leave in one
  // packet. Only with Gimbal's policy.
  bool gather = true;
  // Requests that are large, costly or have long replies go to each server on a second connection,
  // so that they hold up no others. It costs each long reply a round trip, in which the server says
  // that it is large. Only with Gimbal's policy.
  // It is off because a single caller seldom gains from that; turn it on when one client carries
  // the requests of many, as the proxy does. Beside a hundred readers of 1 MiB, the slowest short
  // request took 0.12 s (journal/bugs/bug-a-crowd-shut-a-client-out-of-the-proxy.md).
  bool large_apart = false;
  // The client's zone, as servers name theirs with --zone. A read then goes to a copy in that zone,
  // unless that is slow, missing or still being filled. Only with Gimbal's policy.
  std::string zone;
  // "host:port" of a server on the client's own machine, as the map names it. Its copies come even
  // before the zone's.
  std::string home;
  // Servers run this client's requests when they have no others, which keeps a bulk job out of
  // others' latency. It is off because it slows the client; turn it on for loads and exports. See
  // journal/leaving-sockets-unread.md.
  bool is_batch = false;
  // Servers refuse its commands that would take longer, as for a user with max-cost-ms. Zero is no
  // limit.
  uint8_t cost_max_ms = 0;
  // Where servers have host names, it asks for the map every second, and looks a new server's name
  // up before that server has slots. A lost name server then stops no write for 5 s in a move. Only
  // with Gimbal's policy. It is off because fork() waits for look-ups; turn it on in a program that
  // does not fork (journal/bugs/bug-a-move-to-a-new-server-waits-for-a-lost-name-server.md).
  bool looks_up_ahead = false;
  // Each write's outcome replaces that of the client's last write to its slot, instead of staying
  // for 75 s beside it. Only with Gimbal's policy. It is off because a client that seldom writes a
  // slot twice gains nothing for 8 bytes more; turn it on at over 500 writes a second
  // (journal/gathering-at-gateways.md).
  bool carries_many = false;
};

enum class Outcome : uint8_t {
  kOk,
  kNotFound,   // Of a read or a deletion; for Call(), the reply was nil.
  kConflict,   // A write's condition did not hold; `version` is the key's, or 0.
  kRefused,    // Not applied; `error` says why.
  kTimedOut,   // Not applied.
  kUncertain,  // A write that may have been applied, or may yet be.
  // A script ran, and returned an `error` of its own. Whatever it wrote is applied.
  kScriptError,
};

// Where a write went, for Writes.
struct WritePlace {
  uint16_t slot = 0;
  // The slot's tablet and its epoch, and a version that the write came after.
  uint16_t tablet_first = 0;
  uint16_t tablet_last = 0;
  uint32_t epoch = 0;
  uint64_t after = 0;
  // On the library's own clock.
  std::chrono::nanoseconds sent_at{};
};

// Its views last until the callback returns.
struct Result {
  Outcome outcome = Outcome::kTimedOut;
  std::string_view value;
  uint64_t version = 0;  // From GetVersioned, and from writes unless the policy is kStock.
  std::string_view error;
  // Only with kStock: the write was sent twice, and the other copy may yet be applied.
  bool may_repeat = false;
  // A counter's new value, or a count.
  int64_t integer = 0;
  // From Call() and Execute(): the server's whole reply. It is set unless the outcome is kRefused,
  // kTimedOut or kUncertain.
  const Reply* reply = nullptr;
  std::span<const WritePlace> written;
};

// The writes that a WAITAOF is about. A client keeps those of all its requests; a caller that
// serves several users through one client can keep these for each, and call Client::WaitAof().
class Writes {
 public:
  Writes();
  Writes(Writes&& other) noexcept;
  Writes& operator=(Writes&& other) noexcept;
  ~Writes();

  // Give it every result. Those of reads change nothing.
  void Add(const Result& result);
  size_t MemoryBytes() const;

 private:
  friend class Client;

  struct Slots;
  std::unique_ptr<Slots> slots_;
};

// A command's name, then its arguments.
using Words = std::span<const std::string_view>;

struct Field {
  std::string_view name;
  std::string_view value;
};

// Commands that run together, as between MULTI and EXEC. All their keys must be in one slot.
// It copies what it is given.
class Transaction {
 public:
  // The transaction runs only if the key has not been written since Client::Stamp() gave `stamp`.
  Transaction& Watch(std::string_view key, std::string_view stamp);
  Transaction& Add(Words command);
  Transaction& Add(std::initializer_list<std::string_view> command) { return Add(Words(command)); }
  // For commands that stand for separate requests: the version rises by one for each that writes.
  // It needs Client::has_only_current_servers(), and no watch.
  void RunInTurn() { is_in_turn_ = true; }

 private:
  friend class Client;

  std::vector<std::string> watched_;
  // Each command follows the number of its words.
  std::vector<std::string> commands_;
  std::optional<std::string> key_;
  bool writes_ = false;
  bool is_in_turn_ = false;
};

// With any of these set, a write needs a Gimbal server, whatever the policy.
struct WriteOptions {
  std::optional<uint64_t> if_version;
  // It makes a write conditional. It is off because a plain Set overwrites; turn it on to create a
  // key only once. No gain was measured, and the journal has no entry for it.
  bool if_absent = false;                           // Only for Set.
  std::optional<std::chrono::milliseconds> expiry;  // Only for Set.
};

struct Counters {
  uint64_t redirects = 0;  // MOVED and ASK.
  uint64_t retries = 0;    // After TRYAGAIN, UNCERTAIN, CLUSTERDOWN or a broken connection.
  uint64_t hedges = 0;     // Sent to another server while the first had not answered.
  uint64_t map_loads = 0;
  // Its cluster had stopped answering, and a seed led it to another.
  uint64_t cluster_changes = 0;
  // Servers' answers to small requests, whether or not they were still awaited; and those of them
  // that came over 200 ms after the request was made, or refused it for an overload.
  uint64_t answers = 0;
  uint64_t slow_answers = 0;
};

class ReadBatch;

// An asynchronous, pipelined client for one thread. Calls only queue requests; Poll() sends them
// and runs their callbacks, each exactly once. A callback may queue more, but must not call Poll()
// or destroy the client. Requests in flight together may take effect in any order.
//
// A call returns false, and its callback never runs, if `requests_max` would be exceeded.
// Destroying the client drops the callbacks of unfinished requests.
//
// After a fork() outside a callback, parent and child may both go on using it. The child makes
// connections of its own, and must ask for descriptor() before it waits on that again.
class Client {
 public:
  using Callback = std::function<void(const Result&)>;
  using MultiCallback = std::function<void(std::span<const Result>)>;

  using HashCallback = std::function<void(const Result&, std::span<const Field>)>;
  // Nothing stands for Options::timeout.
  using Timeout = std::optional<std::chrono::nanoseconds>;

  // Throws std::invalid_argument if there is no seed, or one is not "host:port".
  explicit Client(Options options);
  // For Gimbal's simulator, which supplies the time, the randomness and the connections.
  template <typename Simulated>
  Client(Options options, Simulated& environment);
  ~Client();

  [[nodiscard]] bool Get(std::string_view key, Callback done);
  [[nodiscard]] bool GetVersioned(std::string_view key, Callback done);
  [[nodiscard]] bool Set(std::string_view key, std::string_view value, Callback done,
                         const WriteOptions& options = {});
  [[nodiscard]] bool Delete(std::string_view key, Callback done, const WriteOptions& options = {});

  // Reads keys from any servers, and gives their results in order: when all are in, or else when
  // `budget` has passed, with the rest kTimedOut. Each read is linearizable by itself; together
  // they are not a snapshot. Also returns false if there are no keys.
  [[nodiscard]] bool MultiGet(std::span<const std::string_view> keys,
                              std::chrono::nanoseconds budget, MultiCallback done);

  // Result::integer is the new value. An absent key counts as 0.
  [[nodiscard]] bool Increment(std::string_view key, int64_t by, Callback done);

  // kNotFound if there is no such field.
  [[nodiscard]] bool HashGet(std::string_view key, std::string_view field, Callback done);
  // An absent key has no fields.
  [[nodiscard]] bool HashGetAll(std::string_view key, HashCallback done);
  // Result::integer counts the fields that were added, or removed.
  [[nodiscard]] bool HashSet(std::string_view key, std::span<const Field> fields, Callback done);
  [[nodiscard]] bool HashDelete(std::string_view key, Words fields, Callback done);
  // Result::integer is the field's new value.
  [[nodiscard]] bool HashIncrement(std::string_view key, std::string_view field, int64_t by,
                                   Callback done);

  // With Options::large_apart: asked when a server has found a request large, and has not run it.
  // If it says no, the request ends as kRefused with this error.
  using HasRoom = std::function<bool()>;
  static constexpr std::string_view kNoRoom = "LARGE the caller has no room for the reply";

  // Any command of docs/commands.md, with its answer in Result::reply. A write is applied once,
  // like those above. SCAN, DBSIZE and FLUSHALL cover the whole cluster, in steps that each have
  // the timeout. Other commands without keys go to one shard. Those that would change a connection,
  // such as MULTI and HELLO, are refused.
  [[nodiscard]] bool Call(Words command, Callback done, Timeout timeout = {},
                          HasRoom has_room = {});
  [[nodiscard]] bool Call(std::initializer_list<std::string_view> command, Callback done) {
    return Call(Words(command), std::move(done));
  }
  // Call() for a command that only reads keys of that slot, and picks nothing at random. Equal ones
  // that wait for the same packet are fetched once, which is as linearizable, and spares a hot key.
  [[nodiscard]] bool SharedRead(uint16_t slot, Words command, Callback done, Timeout timeout = {});
  // The same for many at once, at a fraction of the cost for each. It is for Gimbal's gateway.
  [[nodiscard]] bool ReadTogether(std::shared_ptr<ReadBatch> batch, Timeout timeout = {});
  // FLUSHALL with an end. It asks for the time left before each step, which gets no more than that.
  // When none is left it stops, as kUncertain.
  using TimeLeft = std::function<std::chrono::nanoseconds()>;
  [[nodiscard]] bool Flush(TimeLeft time_left, Callback done);
  // The same for DBSIZE, which stops as kTimedOut.
  [[nodiscard]] bool CountKeys(TimeLeft time_left, Callback done);

  // `command` is WAITAOF with its arguments. As with Call(), it waits until writes whose callbacks
  // have run are on that many disks, or for its own timeout. Result::integer is the number of
  // disks, and the outcome is kUncertain if a recovery may have lost some. But this is only about
  // `writes`, which must last until `done` is called, and it also ends when there is no time left.
  [[nodiscard]] bool WaitAof(Writes& writes, Words command, TimeLeft time_left, Callback done);

  // Result::value is the key's stamp, for Transaction::Watch(). Take it before reading the key.
  [[nodiscard]] bool Stamp(std::string_view key, Callback done);
  // Result::reply has an element for each command; kConflict if a watched key has changed. It is
  // applied once.
  [[nodiscard]] bool Execute(const Transaction& transaction, Callback done, Timeout timeout = {},
                             HasRoom has_room = {});

  // With Options::carries_many: spaces its packets to each server by about this much, as it does by
  // itself where they queue.
  void SetLeastGap(std::chrono::nanoseconds gap);

  // Does what is ready; if nothing is, it first waits up to `wait` for something.
  void Poll(std::chrono::nanoseconds wait = {});

  // For use inside another event loop: call Poll() after queueing requests, when this descriptor
  // is readable, and when NextTimeout() has passed.
  int descriptor() const;
  std::chrono::nanoseconds NextTimeout() const;

  // Whether the cluster's map has been loaded. Requests queued before then wait for it.
  bool ready() const;
  // The latest reason for a retry, such as the server that could not be reached. It explains why
  // the client is not ready.
  const std::string& last_trouble() const;
  // With Options::carries_many: whether no server is of a release before 0.4.0.
  bool has_only_current_servers() const;
  // A number that the slots of one tablet share, as far as the client knows.
  uint16_t TabletOf(uint16_t slot) const;
  size_t unfinished() const;
  // What counts against Options::requests_max. Shared reads count for less while all goes well.
  size_t load() const;
  const Counters& counters() const;
  // The servers' Unix time in milliseconds, within about a second, for dating a ONCE of one's own.
  // It is this machine's until the client is ready.
  int64_t ClusterTime() const;
  // How much time the machine's monotonic clock seems to have missed, by the servers' clocks.
  std::chrono::nanoseconds time_missed() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace gimbal::client
