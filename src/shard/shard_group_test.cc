#include "shard/shard_group.h"

#include <gtest/gtest.h>

#include <semaphore>
#include <thread>
#include <vector>

namespace gimbal {
namespace {

// A request that is left with a sleeping shard makes this test hang.
TEST(Inbox, NoRequestIsLeftWithASleepingShard) {
  constexpr size_t kSenders = 3;
  constexpr size_t kRequestsEach = 3000;
  Inbox inbox;
  size_t taken = 0;
  const auto turn = [&] {
    Inbox::Batch batch;
    inbox.Take(batch);
    taken += batch.size();
    if (taken % 64 == 0) std::this_thread::yield();
    return taken == kSenders * kRequestsEach;
  };
  std::counting_semaphore<> doorbell(0);
  inbox.Open([&] { doorbell.release(); });

  std::vector<std::jthread> senders(kSenders);
  for (std::jthread& sender : senders) {
    sender = std::jthread([&] {
      for (size_t i = 0; i < kRequestsEach; ++i) {
        Inbox::Batch batch;
        batch.push_back(std::make_unique<ForwardedRequest>());
        inbox.Post(batch);
      }
    });
  }
  while (!turn()) {
    if (!inbox.BeginSleep()) continue;
    doorbell.acquire();
    inbox.EndSleep();
  }
}

}  // namespace
}  // namespace gimbal
