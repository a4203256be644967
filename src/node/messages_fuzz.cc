// Any messages that decode, fed to a shard or to a coordinator. Peers have proved the secret and
// are trusted, so one that lies about the protocol may stop a process at a CHECK; but nothing that
// it says may corrupt memory or make a turn endless.

#include "node/fuzz_rig.h"
#include "shard/shard.h"

namespace gimbal {
namespace {

using namespace fuzzing;

struct StoppedByCheck {};

constexpr int kSlicesPerTurn = 4;

template <typename Receiver>
void Deliver(Inventor& inventor, Receiver& receiver) {
  const NodeId from{ServerId{1 + inventor.Byte() % (kServers + 1)}};
  std::string wire;
  if (const auto message = inventor.NextMessage(wire)) receiver.OnMessage(from, *message);
}

// It is to own one small tablet and back up another.
MapUpdate FirstMap() {
  MapUpdate map{.cluster = 1, .to = 1};
  for (uint64_t number = 1; number <= kServers; ++number) map.servers.push_back(Server(number));
  const auto add = [&](SlotRange slots, uint64_t a, uint64_t b, uint64_t c) {
    map.tablets.push_back({slots, Epoch{1}, {{ServerId{a}}, {ServerId{b}}, {ServerId{c}}}});
  };
  add({0, 0}, 1, 2, 3);
  add({1, 1}, 2, 1, 3);
  add({2, kSlotCount - 1}, 2, 3, 4);
  return map;
}

void FeedShard(Inventor& inventor) {
  Surroundings world;
  MemoryPool pool(64 << 20, MemoryPool::Backing::kHeap);
  Shard shard({Server(1)}, world, world, pool);
  shard.OnMessage(NodeId::Coordinator(0), FirstMap());
  while (!inventor.empty()) {
    world.now += inventor.Byte() * 1ms;
    Deliver(inventor, shard);
    shard.FinishTurn(world.now, [] {});
    for (int i = 0; i < kSlicesPerTurn && shard.scheduler().HasWork(); ++i) {
      shard.FinishTurn(std::nullopt, [] {});
    }
  }
}

void FeedCoordinator(Inventor& inventor) {
  ActiveCoordinator active;
  while (!inventor.empty()) {
    Deliver(inventor, active.coordinator);
    active.Run(inventor.Byte() * 1ms);
    if (const auto admin = active.coordinator.admin(); admin.ok()) (*admin)->Status();
  }
}

}  // namespace

// In place of the one that aborts.
void CheckFailed(const char* /*condition*/, const char* /*file*/, int /*line*/) {
  throw StoppedByCheck();
}

}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) try {
  gimbal::fuzzing::Inventor inventor({reinterpret_cast<const char*>(data), size});
  inventor.Byte() % 4 == 0 ? gimbal::FeedCoordinator(inventor) : gimbal::FeedShard(inventor);
  return 0;
} catch (const gimbal::StoppedByCheck&) {
  return 0;
}
