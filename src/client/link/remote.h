#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/queueing.h"
#include "client/cluster_replies.h"
#include "client/environment.h"
#include "client/link/cluster_time.h"
#include "client/link/pipeline.h"
#include "client/link/speed.h"

namespace gimbal::client {

class Remotes;

// The versions that the client's map has had since it last skipped any. A copy of the cluster has
// the same tag, but has skipped to other versions.
struct MapRun {
  int64_t first = 0;
  int64_t last = 0;
};

struct RemoteSettings {
  std::string login;                  // The AUTH command, if there is one.
  std::vector<std::string> greeting;  // Commands that follow it on every connection.
  std::string tls_ca_file;
  size_t connections = 1;
  // See Options.
  std::string home;
  // The tag of the client's cluster, which each new connection demands; 0 while it is not known.
  int64_t cluster = 0;
  MapRun maps;
  // Whether a remote is a whole server, whose replies come in any order. Otherwise it is one port.
  bool multiplexes = false;
  // See Stream::Target.
  bool is_timed = false;
  // See SendWindow.
  bool gathers = false;
  // See Pipeline.
  bool sets_deadlines = false;
  // See Options.
  bool large_apart = false;
  bool looks_up_ahead = false;
  bool carries_many = false;
};

// Somewhere that a client sends requests, with its connections and its speed.
class Remote {
 public:
  struct Place {
    std::string host;
    // It listens on `ports` ports from this one up, and is dialled at the first.
    uint16_t port = 0;
    uint16_t ports = 1;
    // A seed is asked only for the map, at its own address, whichever cluster it belongs to. This
    // says which of its host's addresses that is.
    std::optional<size_t> seed_address;
  };

  Remote(Environment& environment, Remotes& all, Place place, uint32_t id);

  // Small, and different for each remote of a client.
  uint32_t id() const { return id_; }
  const Place& place() const { return place_; }
  std::string address() const { return place_.host + ":" + std::to_string(place_.port); }
  bool IsSeed() const { return place_.seed_address.has_value(); }
  // Whether it is in the client's zone.
  bool is_near() const { return is_near_; }
  // Whether it is on the client's machine.
  bool is_home() const { return is_home_; }
  // Whether one fault may silence both.
  bool FailsWith(const Remote& other) const {
    return &other == this || (!zone_.empty() && zone_ == other.zone_);
  }
  void Describe(uint16_t ports, std::string_view zone, bool is_near);

  // Connects ahead of need, since a handshake would hurt most during a move or a failure.
  void Open();
  // These take effect from an alarm, so they may be called with a reply in hand.
  void CloseIdleSoon() { closing_.Set(environment_.now()); }
  void ReconnectSoon() { reconnecting_.Set(environment_.now()); }
  // If it keeps naming the address that was dialled, the name led to another server.
  void NoteRedirectToItself(Instant now);
  // As if they had broken.
  void AbandonConnections();

  // Requests of one batch share a connection; others take an idle one if there is any. Returns
  // false if the remote has just failed or is far behind.
  bool Send(Request& request, bool asking, Instant now);
  bool Send(FirstAttempt& read, uint64_t batch, Instant now);
  void Probe(Instant now);

  // Whether a script's own error is an outcome of ONCE there, even with no write. Not in 0.2.0.
  bool keeps_script_errors() const { return knows_histories_; }

  // It has been dialled, and has not said that it knows once::kTrackMark.
  bool MayLackTracks() const { return !pipelines_.empty() && !knows_tracks_; }

  // See GapBetweenPackets().
  Duration Gap() const;

  Speed& speed() { return speed_; }
  // Whether it has just failed, or has left a read unanswered for this long.
  bool Unresponsive(Instant now, Duration patience) const {
    return now < down_until_ || speed_.Silence(now) > patience;
  }
  // For people, about the connection that broke last.
  std::string WhyBroken(bool had_sent) const;
  // And about a Send() that has failed since then.
  std::string WhyNotSent(Instant since) const;

  // For its pipelines.
  Remotes& all() { return all_; }
  Stream::Target Target() const;
  void NoteBroken(std::string refusal);
  void NoteWhetherItKnowsHistories(bool knows) { knows_histories_ = knows; }
  void NoteWhetherItKnowsTracks(bool knows);

 private:
  Pipeline::Takes MainConnectionsTake() const;
  Pipeline& PipelineFor(const Request& request);
  Pipeline& PipelineFor(uint64_t batch);
  Pipeline& PickLeastStuck();
  void OpenNext();
  void ForEachPipeline(void (Pipeline::*action)());

  // What choosing among remotes reads comes first, to share a cache line.
  Speed speed_;
  Instant down_until_;
  const uint32_t id_;
  bool is_near_ = false;
  bool is_home_ = false;
  bool knows_histories_ = false;
  bool knows_tracks_ = false;

  Environment& environment_;
  Remotes& all_;
  std::string zone_;
  Place place_;
  std::vector<std::unique_ptr<Pipeline>> pipelines_;
  // Each of these is made for the first request that needs it.
  std::unique_ptr<Pipeline> large_;
  std::unique_ptr<Pipeline> keyless_;
  size_t current_ = 0;
  uint64_t batch_ = 0;
  size_t opened_ = 0;
  Environment::Alarm opening_;
  Environment::Alarm closing_;
  Environment::Alarm reconnecting_;
  // Of the first redirect to itself in the present run of them.
  std::optional<Instant> first_loop_at_;
  // Why the connection that broke last was refused, by TLS or as another cluster's, if it was.
  std::string refusal_;
};

// Every server that a client has heard of. They are never forgotten, so pointers to them last; but
// one that has left the map is not dialled again, since anybody may have its address.
class Remotes {
 public:
  Remotes(Environment& environment, RemoteSettings settings);

  // Whatever listens at this address; null if it cannot be an address.
  Remote* Find(std::optional<HostAndPort> address);
  // Notes that a server listens on `ports` ports, from this one up. Null if that cannot be.
  Remote* AddServer(std::optional<HostAndPort> first, int64_t ports, std::string_view zone,
                    bool is_near);
  bool AddSeed(std::optional<HostAndPort> address);

  // The servers of the latest map.
  const std::vector<Remote*>& current() const { return current_; }
  void SetCurrent(std::vector<Remote*> servers);
  // Whether a server that joins is likely to have a name that should be looked up at once.
  bool expects_names() const { return expects_names_; }
  // While a cluster is being upgraded, a write's next owner might not find its outcome on a track.
  bool all_know_tracks() const { return all_know_tracks_; }
  void ReviewTracks();
  // One for each address that a seed's name is known to have.
  const std::vector<Remote*>& Seeds();

  const RemoteSettings& settings() const { return settings_; }
  int64_t cluster() const { return settings_.cluster; }
  // If it `is_another`, the connections that were made for the old one end.
  void SetCluster(int64_t tag, MapRun maps, bool is_another);
  uint64_t cluster_changes() const { return cluster_changes_; }
  // In the child of a fork(), gives up the connections that are the parent's.
  void AfterFork();

  Duration least_gap() const { return least_gap_; }
  void SetLeastGap(Duration gap) { least_gap_ = gap; }
  // Over all connections.
  Queueing& queueing() { return queueing_; }
  ClusterTime& time() { return time_; }
  const ClusterTime& time() const { return time_; }

 private:
  Remote& Add(Remote::Place place);

  Environment& environment_;
  RemoteSettings settings_;
  std::deque<Remote> all_;
  // By port and host, for each of a server's ports. It has no seeds.
  std::map<std::pair<uint16_t, std::string>, Remote*> by_address_;
  std::vector<Remote*> current_;
  std::vector<Remote*> seeds_;
  // The first `addresses_of_seed_.size()` of those are as given.
  std::vector<size_t> addresses_of_seed_;
  ClusterTime time_;
  Queueing queueing_;
  Duration least_gap_{};
  uint64_t cluster_changes_ = 0;
  bool expects_names_ = false;
  bool all_know_tracks_ = false;
};

}  // namespace gimbal::client
