#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <functional>
#include <list>
#include <string>
#include <utility>
#include <vector>

#include "sim/world/random.h"
#include "sim/world/scheduler.h"
#include "sim/world/trace.h"
#include "wire/message.h"

namespace gimbal::sim {

// A machine. It outlives the processes that run on it.
using Host = uint32_t;

// How every link behaves.
struct Weather {
  // One way; each message takes between half and one and a half times this.
  Duration latency = 200us;
  // The chances that a message is held back for up to `straggle_max`, sent twice, or lost.
  double straggle = 0;
  Duration straggle_max = 20ms;
  double repeat = 0;
  double loss = 0;
  // Added on the bulk lane, so that even a little data takes a while to copy.
  Duration bulk_delay{};
};

class Receiver {
 public:
  virtual ~Receiver() = default;
  virtual void Receive(NodeId from, std::string bytes) = 0;
};

struct Envelope {
  NodeId from;
  NodeId to;
  const Message& message;
  // A tap may set these.
  bool lost = false;
  Duration held{};

  template <typename T>
  const T* As() const {
    return std::get_if<T>(&message);
  }
};

// Carries encoded messages between nodes, and knows the state of the links between hosts.
class Network {
 public:
  // Sees each message as it is sent, inside the sender's turn.
  using Tap = std::function<void(Envelope&)>;
  using TapId = std::list<Tap>::iterator;

  Network(Scheduler& scheduler, Random& random, Trace& trace)
      : scheduler_(scheduler), random_(random), trace_(trace) {}

  Host AddHost() { return hosts_++; }

  void Attach(NodeId node, Host host, Receiver& receiver) { nodes_[node] = {host, &receiver}; }
  // What the node has sent, and is still on its way, may or may not arrive.
  void Detach(NodeId node) { nodes_.erase(node); }
  void Send(NodeId from, NodeId to, const Message& message);

  TapId AddTap(Tap tap) { return taps_.insert(taps_.end(), std::move(tap)); }
  void RemoveTap(TapId tap) { taps_.erase(tap); }

  // Each is for one direction, and lasts until Heal().
  void Cut(Host from, Host to) { links_[{from, to}].cut = true; }
  void Slow(Host from, Host to, Duration extra) { links_[{from, to}].extra = extra; }
  void Heal();

  bool Passes(Host from, Host to) const { return !LinkBetween(from, to).cut; }
  Duration DrawDelay(Host from, Host to);

  Weather weather;

 private:
  struct Link {
    bool cut = false;
    Duration extra{};
  };
  struct Attachment {
    Host host = 0;
    Receiver* receiver = nullptr;
  };
  struct Packet {
    NodeId from;
    NodeId to;
    std::string bytes;
  };

  Link LinkBetween(Host from, Host to) const;
  void Launch(Packet packet, Duration delay);
  void Narrate(const Envelope& envelope) const;

  Scheduler& scheduler_;
  Random& random_;
  Trace& trace_;
  Host hosts_ = 0;
  absl::flat_hash_map<NodeId, Attachment> nodes_;
  absl::flat_hash_map<std::pair<Host, Host>, Link> links_;
  std::list<Tap> taps_;
  // Some of what meets a cut stays in a socket's buffer, and arrives long out of date.
  std::vector<Packet> behind_cuts_;
  std::string scratch_;
};

}  // namespace gimbal::sim
