// Servers that run out of memory.

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kSmallBudget = 8 << 20;

void OwnersSideBySideKeepToTheBudget(Story& s) {
  const std::string value(200'000, 'x');
  const auto is_over = [&] {
    return std::ranges::any_of(s.cluster.servers(), [](const ServerProcess& server) {
      return server.pool().Used() > kSmallBudget;
    });
  };
  std::vector<std::string> stored;
  for (size_t before = 1, round = 0; stored.size() != before; ++round) {
    before = stored.size();
    std::vector<std::pair<std::string, Awaited>> writes;
    for (const Tablet& tablet : s.cluster.map().tablets()) {
      for (int i = 0; i < 3; ++i) {
        const std::string key = KeyIn(tablet.slots.last, fmt::format("{}-{}", round, i));
        writes.emplace_back(key, s.console.Send({"SET", key, value}));
      }
    }
    Expect(!s.RunUntil(is_over, 100ms), "a server went over its budget");
    for (const auto& [key, awaited] : writes) {
      const std::string reply = s.Await(awaited);
      Expect(reply.starts_with("+OK") || reply.starts_with("-OOM"), "a write got {}", reply);
      if (reply.starts_with("+OK")) stored.push_back(key);
    }
  }
  s.Saw("owner.claimed_room");
  const size_t held = stored.size() * value.size() * kCopies;
  Expect(held > s.cluster.shape().servers * kSmallBudget * 3 / 4, "refused at {} bytes", held);
  for (const std::string& key : stored) s.See(s.console.Send({"DEL", key}), ":1");
}

}  // namespace

std::vector<Script> MemoryStories() {
  return {{.name = "owners-side-by-side-keep-to-the-budget",
           .tell = OwnersSideBySideKeepToTheBudget,
           .shape = {.memory_budget = kSmallBudget}}};
}

}  // namespace gimbal::sim
