#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/cluster_replies.h"
#include "client/net/pipeline.h"
#include "io/net/resolver.h"

namespace gimbal::client {

struct RemoteSettings {
  std::vector<std::string> greeting;  // Commands that start every connection.
  TlsContext tls;
  size_t connections = 1;
  // Replies come in order, and a write waits for its backups: no read should queue behind one.
  bool writes_apart = false;
  // See SendWindow.
  bool gathers = false;
};

// What a client knows of one shard: its address, the connections to it, and whether it answers.
class Remote {
 public:
  Remote(Reactor& reactor, const RemoteSettings& settings, Resolver& resolver, Endpoint endpoint);

  // Requests of one batch share a connection; others take an idle one if there is any. Returns
  // false if the remote has just failed or is far behind.
  bool Send(Request& request, bool asking, Instant now);

  // Whether it has just failed, or has said nothing for this long since it was sent a read.
  bool Unresponsive(Instant now, Duration patience) const {
    return now < down_until_ || asked_at_ < now - patience;
  }
  // Silence may only mean that one read is held, with all behind it. This asks on another
  // connection, which then takes the new reads.
  void Probe(Instant now);

  // For its pipelines. Connect() returns a socket that is connecting, or -1; or nothing while
  // the host's name is being looked up, and then has them flushed again.
  std::optional<int> Connect();
  const std::vector<std::string>& greeting() const { return settings_.greeting; }
  bool gathers() const { return settings_.gathers; }
  void NoteHeard();
  void NoteAsideAnswered(Instant sent);
  void NoteBroken(std::string tls_error);
  std::unique_ptr<TlsSession> StartTls() const { return settings_.tls.Dial(endpoint_.host); }
  // Of the connection that broke last.
  const std::string& tls_error() const { return tls_error_; }

 private:
  struct Lane {
    std::deque<Pipeline> pipelines;
    size_t current = 0;
    uint64_t batch = 0;
    bool has_spares = false;

    Pipeline& PickLeastStuck();
  };

  void OpenNext();
  void FlushAllSoon();

  Reactor& reactor_;
  const RemoteSettings& settings_;
  Resolver& resolver_;
  Endpoint endpoint_;
  Reactor::Alarm look_up_alarm_;
  Reactor::Alarm opening_;
  size_t opened_ = 0;
  std::array<Lane, 2> lanes_;          // The second is for writes, if they go apart.
  Instant asked_at_ = Instant::max();  // The first read since it was last heard.
  bool probed_ = false;
  Instant down_until_;
  std::string tls_error_;
};

// Every shard that a client has heard of. They are never forgotten, so pointers to them last.
class Remotes {
 public:
  Remotes(Reactor& reactor, RemoteSettings settings);

  // Null if the address cannot be one.
  Remote* Find(std::optional<HostAndPort> address);

  // Each in turn; null if there are none.
  Remote* Next() { return all_.empty() ? nullptr : &all_[turn_++ % all_.size()]; }
  size_t size() const { return all_.size(); }

 private:
  Reactor& reactor_;
  RemoteSettings settings_;
  Resolver resolver_;
  std::deque<Remote> all_;
  std::map<std::pair<uint16_t, std::string>, Remote*> by_address_;
  size_t turn_;  // Starts at random, so that clients do not all ask the same shard for the map.
};

}  // namespace gimbal::client
