#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "client/cluster_replies.h"
#include "client/net/lost_time.h"
#include "client/net/pipeline.h"
#include "client/net/speed.h"
#include "io/net/resolver.h"

namespace gimbal::client {

class Remotes;

struct RemoteSettings {
  std::vector<std::string> greeting;  // Commands that start every connection.
  TlsContext tls;
  size_t connections = 1;
  // The tag of the client's cluster, which each new connection demands; 0 while it is not known.
  int64_t cluster = 0;
  // Whether Speed is worth the cost of having the kernel stamp the replies.
  bool is_timed = false;
  // See SendWindow.
  bool gathers = false;
  // See Pipeline.
  bool sets_deadlines = false;
  // See Options.
  bool large_apart = false;
};

// Somewhere that a client sends requests, with its connections and its speed. It is either one
// shard, whose connections keep requests in order, or a whole server, whose connections are
// multiplexed.
class Remote {
 public:
  // A whole server has `ports` from the endpoint's up, and its first connection goes to the one at
  // `first_choice`. For a shard, `ports` is 0.
  struct Place {
    Endpoint endpoint;
    uint16_t ports = 0;
    size_t first_choice = 0;
    // A seed is asked only for the map, at its own address, whichever cluster it belongs to.
    bool is_seed = false;
  };

  Remote(Reactor& reactor, Remotes& all, const RemoteSettings& settings, Resolver& resolver,
         Place place, uint32_t id);

  // Small, and different for each remote of a client.
  uint32_t id() const { return id_; }
  bool IsWholeServer() const { return place_.ports > 0; }
  bool IsSeed() const { return place_.is_seed; }
  // Where to send requests for this shard that need no order: to its server, if that is known and
  // can multiplex.
  Remote& Preferred() { return server_ != nullptr && server_->multiplexes_ ? *server_ : *this; }
  // Also closes the connections that were made to the shard before its server was known.
  void SetServer(Remote& server);
  // Connects ahead of need, since a handshake would hurt most during a move or a failure.
  void Open();
  // These take effect from the reactor, so they may be called with a reply in hand.
  void CloseIdleSoon() { closing_.Set(Reactor::Now()); }
  void ReconnectSoon() { reconnecting_.Set(Reactor::Now()); }
  // As if they had broken.
  void AbandonConnections();

  // Requests of one batch share a connection; others take an idle one if there is any. Returns
  // false if the remote has just failed or is far behind.
  bool Send(Request& request, bool asking, Instant now);
  void Probe(Instant now);
  // Does nothing if it has never been needed, or has just failed.
  void ReadClock(Instant now);

  Speed& speed() { return speed_; }
  // Whether it has just failed, or has left a read unanswered for this long.
  bool Unresponsive(Instant now, Duration patience) const {
    return now < down_until_ || speed_.Silence(now) > patience;
  }

  // For its pipelines. Connect() returns a socket that is connecting, or -1; or nothing while
  // the host's name is being looked up, and then has them flushed again.
  std::optional<int> Connect(size_t pipeline);
  const std::vector<std::string>& greeting() const { return settings_.greeting; }
  int64_t cluster() const { return IsSeed() ? 0 : settings_.cluster; }
  bool gathers() const { return settings_.gathers; }
  bool sets_deadlines() const { return settings_.sets_deadlines; }
  bool is_timed() const { return settings_.is_timed; }
  Remotes& all() { return all_; }
  // The shards of a server share its clock.
  uint32_t clock_id() const { return server_ != nullptr ? server_->id_ : id_; }
  void NoteClock(int64_t ms, Instant asked, Instant answered);
  void NoteMultiplexed(bool agreed) { multiplexes_ = agreed; }
  void NoteBroken(std::string refusal);
  std::unique_ptr<TlsSession> StartTls() const { return settings_.tls.Dial(place_.endpoint.host); }
  std::string address() const {
    return place_.endpoint.host + ":" + std::to_string(place_.endpoint.port);
  }
  // Why the connection that broke last was refused, by TLS or as another cluster's, if it was.
  const std::string& refusal() const { return refusal_; }

 private:
  bool KeepsLargeApart() const { return settings_.large_apart && IsWholeServer(); }
  Pipeline& PipelineFor(const Request& request);
  Pipeline& PickLeastStuck();
  void OpenNext();

  // What choosing among remotes reads comes first, to share a cache line.
  Speed speed_;
  Instant down_until_;
  const uint32_t id_;
  // False after it has refused, as a server of an older release does, until its connection breaks.
  bool multiplexes_ = true;
  Remote* server_ = nullptr;

  Reactor& reactor_;
  Remotes& all_;
  const RemoteSettings& settings_;
  Resolver& resolver_;
  const Place place_;
  std::vector<std::unique_ptr<Pipeline>> pipelines_;
  // For large requests; it is made for the first of them.
  std::unique_ptr<Pipeline> large_;
  size_t current_ = 0;
  uint64_t batch_ = 0;
  size_t opened_ = 0;
  Reactor::Alarm look_up_alarm_;
  Reactor::Alarm opening_;
  Reactor::Alarm closing_;
  Reactor::Alarm reconnecting_;
  // Of the look-up that a connection is waiting for.
  std::optional<Instant> look_up_began_;
  std::string refusal_;
};

// Remotes that are asked for the map in turn.
class Rota {
 public:
  // `turn` should be random, so that clients do not all ask the same one.
  explicit Rota(size_t turn) : turn_(turn) {}

  // Null if there are none.
  Remote* Next() { return all.empty() ? nullptr : all[turn_++ % all.size()]; }

  std::vector<Remote*> all;

 private:
  size_t turn_;
};

// Every shard and server that a client has heard of. They are never forgotten, so pointers to them
// last; but one that has left the map is not dialled again, since anybody may have its address.
class Remotes {
 public:
  Remotes(Reactor& reactor, RemoteSettings settings);

  // The shard at this address; null if the address cannot be one.
  Remote* Find(std::optional<HostAndPort> address);
  // Notes that a server's shards listen on `shards` ports, from this one up, and adds them to
  // `listed`. Returns false if that cannot be.
  bool AddServer(std::optional<HostAndPort> first, int64_t shards, std::vector<Remote*>& listed);
  bool AddSeed(std::optional<HostAndPort> address);

  int64_t cluster() const { return settings_.cluster; }
  // Ends the connections that were made for another.
  void SetCluster(int64_t tag);

  // In the child of a fork(), gives up the connections and look-ups that are the parent's.
  void AfterFork();

  LostTime& lost_time() { return lost_time_; }
  // Reads the clocks of the map's servers, unless that was last begun less than `interval` ago.
  void ReadClocks(Instant now, Duration interval);

  // The shards of the latest map.
  Rota& current() { return current_; }
  Rota& seeds() { return seeds_; }

 private:
  Remote& FindOrAdd(HostAndPort address, uint16_t ports);

  Reactor& reactor_;
  RemoteSettings settings_;
  Resolver resolver_;
  std::deque<Remote> all_;
  std::map<std::tuple<uint16_t, uint16_t, std::string>, Remote*> by_place_;
  const size_t first_choice_;
  Rota current_;
  Rota seeds_;
  LostTime lost_time_;
  Instant clocks_read_at_ = Reactor::Now();
};

}  // namespace gimbal::client
