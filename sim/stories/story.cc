#include "sim/stories/story.h"

#include <absl/strings/str_split.h>

#include "client/resp_reader.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

// Enough for a tablet to take new backups twice, and for two coordinators to fail.
Shape WithRoomToMove(Shape shape) {
  shape.servers = std::max<size_t>(shape.servers, 10);
  shape.coordinators = 3;
  return shape;
}

}  // namespace

Obstacle::Obstacle(Network& network, Filter filter, Duration hold) : network_(network) {
  tap_ = network.AddTap([this, filter = std::move(filter), hold](Envelope& envelope) {
    if (!filter(envelope)) return;
    ++hits_;
    envelope.lost |= hold == Duration{};
    envelope.held += hold;
  });
}

void Obstacle::Lift() {
  if (tap_) network_.RemoveTap(*std::exchange(tap_, std::nullopt));
}

Story::Story(World& world, Shape shape)
    : Scenario(world, WithRoomToMove(shape),
               {.workload = {.seed = world.random.Next(),
                             .slots = {kSlot + 1, kSlots.last},
                             .cold_keys_max = 50}}) {
  traffic.Start();
  traffic.Burst(100, 10ms);
  RunFor(20ms);
}

bool Story::SharesATablet(ServerNumber server, const Nodes& with) const {
  return std::ranges::any_of(cluster.map().tablets(), [&](const Tablet& tablet) {
    return std::ranges::count(tablet.members, server, NumberOf) > 0 &&
           std::ranges::find_first_of(tablet.members, with) != tablet.members.end();
  });
}

Command Story::Parse(std::string_view line) {
  Command command = absl::StrSplit(std::string(line), ' ');
  const size_t key = command[0] == "ONCE" ? 5 : 1;
  if (command.size() > key) command[key] = KeyIn(kSlot, command[key]);
  return command;
}

Awaited Story::Begin(std::string_view line) { return console.Send(Parse(line)); }

Awaited Story::BeginAt(NodeId node, std::string_view line) {
  return console.Send(Address::Of(node), Parse(line), /*read_only=*/true);
}

void Story::See(const Awaited& reply, std::string_view expected, std::source_location where) {
  const std::string got = Await(reply);
  const bool is_string = got == fmt::format("${}\r\n{}\r\n", expected.size(), expected);
  Expect(is_string || got.starts_with(expected), "line {}: expected {}, got {}", where.line(),
         Describe(expected), Describe(got));
}

void Story::SeeWaiting(const Awaited& reply, std::source_location where) {
  RunFor(20ms);
  Expect(!reply->has_value(), "line {}: answered too soon, with {}", where.line(),
         Describe(reply->value_or("")));
}

NodeId Story::MoveTo(ServerNumber target, bool new_backups) {
  const Epoch before = tablet().epoch;
  Move({.slots = kSlots, .to = NameOf(target), .new_backups = new_backups});
  return AwaitEpochAfter(before);
}

NodeId Story::AwaitEpochAfter(Epoch epoch) {
  Await("a new epoch to start", [&] { return tablet().epoch > epoch && tablet().started; });
  return tablet().Owner();
}

void Story::Drain(ServerNumber server) {
  const auto drain = [=](Admin& admin, Admin::Done done) {
    admin.Drain(NameOf(server), /*force=*/false, done);
  };
  Expect(Insist(drain).ok(), "the drain was refused");
}

void Story::Forge(const Envelope& like, Message message) {
  world.scheduler.After(0ns, [this, from = like.from, to = like.to, message = std::move(message)] {
    world.network.Send(from, to, message);
  });
}

void Story::LengthenPromises(NodeId holder) {
  world.network.AddTap([=, this](Envelope& envelope) {
    const Ping* ping = envelope.As<Ping>();
    if (ping == nullptr || envelope.from != holder || ping->term == kPromise) return;
    Ping longer = *ping;
    longer.term = kPromise;
    envelope.lost = true;
    Forge(envelope, longer);
  });
  RunFor(2 * kPingInterval);
}

Obstacle Story::MisleadAboutTime(NodeId node, Duration ahead) {
  return Lose<Pong>([=, this](const Envelope& envelope) {
    Pong pong = *envelope.As<Pong>();
    const WallMs shown = ServerOf(envelope.from).WallNow();
    const bool is_forged = pong.wall > shown + ahead / 2ms;
    if (envelope.to != node || is_forged) return false;
    pong.wall += ahead / 1ms;
    Forge(envelope, pong);
    return true;
  });
}

Awaited Story::SendOn(Client& client, NodeId node, const Command& command) {
  auto awaited = std::make_shared<std::optional<std::string>>();
  client.Call(Address::Of(node), /*read_only=*/false, command,
              [awaited](auto reply) { awaited->emplace(reply.value_or("")); });
  return awaited;
}

void Story::AwaitMark(std::string_view mark) {
  RunUntil([&] { return HasReached(mark); }, 10s);
  Saw(mark);
}

int64_t IntegerIn(std::string_view reply) {
  RespValue value;
  ReadResp(reply, value);
  Expect(value.type == RespValue::Type::kInteger, "expected a number, got {}", Describe(reply));
  return value.integer;
}

}  // namespace gimbal::sim
