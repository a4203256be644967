// Real threads and sockets, for ThreadSanitizer.

#include "node/server/bulk_relay.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "node/server/bulk_port.h"
#include "store/slot_builder.h"

namespace gimbal {
namespace {

// A server of one shard with one slot, which donates it or fills it. The test's thread is the
// shard.
class RelayedShard final : private Mesh::Node {
 public:
  RelayedShard(uint64_t id, Socket listener = *Socket::Listen({"127.0.0.1", 0}))
      : id_{ServerId{id}},
        address_{"127.0.0.1", listener.LocalPort()},
        relay_({.id = id_.server, .shards = 1}, std::move(listener), {}, resolver_,
               SpareCore::kReserved) {}
  ~RelayedShard() override { relay_.StopThread(); }

  void Meet(RelayedShard& peer) { peer_ = &peer; }
  SlotStore& slot() { return *slot_; }
  bool has_all() const { return has_all_; }
  bool steps_relay() const { return !relay_.has_own_thread(); }

  void StartOver(bool as_segments = false) {
    store_.Discard(std::exchange(slot_, store_.Create()));
    has_all_ = is_sealed_ = false;
    builder_ = as_segments ? std::make_unique<SlotBuilder>(store_, kNoSlot) : nullptr;
    Pull(as_segments ? LogCursor{} : peer_->slot().StartOfSweepByHash());
  }

  void Turn(bool is_crowded) {
    port_.FollowRelay(is_crowded, /*is_busy=*/true);
    loop_.Poll(Instant{});
    if (port_.HasWork(clock_, false)) port_.Work(*this, store_, clock_);
    store_.Work();
    if (!is_sealed_ || has_all_ || !builder_->CanWork()) return;
    if (std::unique_ptr<SlotStore> successor = builder_->Work(*slot_)) {
      store_.Discard(std::exchange(slot_, std::move(successor)));
      has_all_ = true;
    }
  }

 private:
  void Pull(LogCursor from) {
    port_.Send(peer_->id_, peer_->address_, SlotPull{.asks = {{.cursor = {.position = from}}}});
  }

  void OnMessage(NodeId /*from*/, const Message& message) override {
    if (const auto* pull = std::get_if<SlotPull>(&message)) {
      ListedChunk listed{{.parts = {{.next = pull->asks.front().cursor}}}, {{}}};
      SlotPart& part = listed.chunk.parts.front();
      listed.chunk.last =
          slot_->Export(part.next.position, port_.ChunkSizes().records, {}, listed.records.front());
      return port_.SendChunk(peer_->id_, peer_->address_, std::move(listed), store_);
    }
    const auto& chunk = std::get<SlotChunk>(message);
    if (!chunk.last) Pull(chunk.parts.front().next.position);
    if (builder_ != nullptr) {
      builder_->Add(*chunk.parts.front().surveyed);
      is_sealed_ = chunk.last;
      if (is_sealed_) builder_->Seal(std::bind_front(&BulkPort::Delegate, &port_));
      return;
    }
    slot_->Expect(peer_->slot().IndexSize());
    slot_->MergeBulk(*chunk.parts.front().surveyed);
    has_all_ = chunk.last;
  }
  std::optional<Address> Locate(NodeId /*peer*/) override { return std::nullopt; }

  const NodeId id_;
  const Endpoint address_;
  SystemClock clock_;
  MemoryPool pool_{256 * kMiB, MemoryPool::Backing::kMapped};
  Store store_{pool_};
  std::unique_ptr<SlotStore> slot_ = store_.Create();
  std::unique_ptr<SlotBuilder> builder_;
  bool is_sealed_ = false;
  Resolver resolver_;
  EventLoop loop_;
  BulkRelay relay_;
  BulkPort port_{loop_, relay_, 0};
  RelayedShard* peer_ = nullptr;
  bool has_all_ = false;
};

std::string WriteOfVersion(uint64_t version) {
  // Only one key in ten is written again, so the others must come in bulk.
  const uint64_t key = version <= 10'000 ? version : version % 1000 * 10;
  const std::string value(100 + version % 7 * 30, static_cast<char>('a' + version % 26));
  std::string run;
  AppendRecord({.key = {fmt::to_string(key)}, .value = value, .version = Version{version}}, run);
  return run;
}

// Nothing is asked for twice, so a parcel that is stranded when the work changes hands ends it.
TEST(BulkRelay, CopiesASlotUnderWritesWhileItsWorkPassesBetweenItsThreadAndTheShards) {
  RelayedShard donor(1);
  RelayedShard filler(2);
  donor.Meet(filler);
  filler.Meet(donor);
  uint64_t version = 0;
  while (version < 10'000) donor.slot().Apply(WriteOfVersion(++version));

  const SystemClock clock;
  bool is_crowded = false;
  for (int changes = 0, copies = 0; changes < 24 || copies < 4; ++copies) {
    filler.StartOver(/*as_segments=*/copies % 2 == 0);
    for (const Instant deadline = clock.Now() + 60s; !filler.has_all();) {
      ASSERT_LT(clock.Now(), deadline);
      const std::string write = WriteOfVersion(++version);
      for (RelayedShard* shard : {&donor, &filler}) {
        shard->slot().Apply(write);
        shard->Turn(is_crowded);
      }
      if (version % 64 == 0 && donor.steps_relay() == is_crowded &&
          filler.steps_relay() == is_crowded) {
        is_crowded = !is_crowded;
        ++changes;
      }
    }
    ASSERT_EQ(filler.slot().Digest(), donor.slot().Digest());
  }
}

// Negative if the kernel does not count them.
long WriteCallsOfThisThread() {
  std::ifstream counts("/proc/thread-self/io");
  long count = 0;
  for (std::string name; counts >> name >> count;) {
    if (name == "syscw:") return count;
  }
  return -1;
}

// A busy machine can stretch any gap, so this may take several attempts.
TEST(BulkRelay, NeedNotBeWokenAfterAGapInAMove) {
  if (WriteCallsOfThisThread() < 0) GTEST_SKIP();
  RelayedShard donor(1);
  RelayedShard filler(2);
  donor.Meet(filler);
  filler.Meet(donor);
  donor.slot().Apply(WriteOfVersion(1));
  const SystemClock clock;
  const Instant deadline = clock.Now() + 60s;
  for (int quiet_pulls = 0; quiet_pulls < 5;) {
    std::this_thread::sleep_for(3ms);
    const long before = WriteCallsOfThisThread();
    filler.StartOver();
    quiet_pulls = WriteCallsOfThisThread() == before ? quiet_pulls + 1 : 0;
    while (!filler.has_all()) {
      ASSERT_LT(clock.Now(), deadline);
      donor.Turn(false);
      filler.Turn(false);
      std::this_thread::yield();
    }
  }
}

}  // namespace
}  // namespace gimbal
