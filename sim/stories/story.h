#pragma once

#include <functional>
#include <source_location>
#include <string>
#include <string_view>

#include "sim/scenario/checks.h"

namespace gimbal::sim {

// Loses or holds back some messages, until it is lifted or destroyed.
class Obstacle {
 public:
  using Filter = std::function<bool(const Envelope&)>;

  // With no `hold`, they are lost.
  Obstacle(Network& network, Filter filter, Duration hold);
  Obstacle(const Obstacle&) = delete;
  ~Obstacle() { Lift(); }

  void Lift();
  size_t hits() const { return hits_; }

 private:
  Network& network_;
  std::optional<Network::TapId> tap_;
  size_t hits_ = 0;
};

// A scenario about one slot, with short words for what scripts do to it. Keys are given by a short
// name, which it puts in that slot. The checker's workload runs alongside, on the same few slots.
class Story : public Scenario {
 public:
  static constexpr Slot kSlot = 100;
  static constexpr SlotRange kSlots{kSlot, kSlot + 15};
  static constexpr std::string_view kNil = "$-1\r\n";

  // It has at least ten servers. The number of coordinators in `shape` is ignored.
  Story(World& world, Shape shape);

  const Tablet& tablet() const { return cluster.TabletOf(kSlot); }
  ServerNumber Outsider() { return Scenario::Outsider(kSlot); }

  bool SharesATablet(ServerNumber server, const Nodes& with) const;

  // `line` is a command whose second word, if it has one, is a key.
  static Command Parse(std::string_view line);
  Awaited Begin(std::string_view line);
  Awaited BeginAt(NodeId node, std::string_view line);
  // On that client's one connection to the node.
  static Awaited SendOn(Client& client, NodeId node, const Command& command);
  std::string Do(std::string_view line) { return Await(Begin(line)); }

  // The reply must start with `expected`; a string stands for its own text.
  void See(const Awaited& reply, std::string_view expected,
           std::source_location where = std::source_location::current());
  void See(std::string_view line, std::string_view expected,
           std::source_location where = std::source_location::current()) {
    See(Begin(line), expected, where);
  }
  // There must be no reply for a while yet.
  void SeeWaiting(const Awaited& reply,
                  std::source_location where = std::source_location::current());

  // A story is about one way, which is ownership first unless the request names another.
  void Move(MoveRequest request) { Scenario::Move(Forced(std::move(request))); }
  void OrderMove(MoveRequest request) { Scenario::OrderMove(Forced(std::move(request))); }

  // Each returns once the new epoch has started, with the new owner.
  NodeId MoveTo(ServerNumber target, bool new_backups = false);
  NodeId AwaitEpochAfter(Epoch epoch);

  // Only gives the order.
  void Drain(ServerNumber server);

  void Crash(NodeId node) { faults.Crash(ServerOf(node)); }
  void Pause(NodeId node) { faults.Pause(ServerOf(node)); }
  void Saw(std::string_view mark) const { ExpectMark(*this, mark); }
  void AwaitMark(std::string_view mark);

  template <typename T>
  Obstacle Lose(Obstacle::Filter which = nullptr) {
    return Hold<T>(Duration{}, std::move(which));
  }
  template <typename T>
  Obstacle Hold(Duration hold, Obstacle::Filter which = nullptr) {
    return {world.network,
            [which](const Envelope& e) { return e.As<T>() != nullptr && (!which || which(e)); },
            hold};
  }
  // Shows `see` each such message as it is sent, as (envelope, message), and hinders none.
  template <typename T, typename Observer>
  Obstacle Watch(Observer see) {
    return Lose<T>([see](const Envelope& envelope) {
      see(envelope, *envelope.As<T>());
      return false;
    });
  }
  // Sends `message` the same way as the one in the envelope, just after it.
  void Forge(const Envelope& like, Message message);

  // From now on it asks for the longest promises, as on a slow link. They outlast a verdict on it.
  void LengthenPromises(NodeId holder);

  // Until it is lifted, the node hears that its peers' wall clocks are this far ahead.
  Obstacle MisleadAboutTime(NodeId node, Duration ahead);

  Losses losses = Losses::kTolerable;

 private:
  static MoveRequest Forced(MoveRequest request) {
    if (request.way == Way::kAuto) request.way = Way::kOwnershipFirst;
    return request;
  }
};

inline Obstacle::Filter To(NodeId node) {
  return [node](const Envelope& envelope) { return envelope.to == node; };
}
inline Obstacle::Filter From(NodeId node) {
  return [node](const Envelope& envelope) { return envelope.from == node; };
}

// The number in an integer reply.
int64_t IntegerIn(std::string_view reply);

}  // namespace gimbal::sim
