// Servers that run out of memory.

#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

constexpr uint64_t kSmallBudget = 8 << 20;

bool IsAnyOverBudget(Story& s) {
  return std::ranges::any_of(s.cluster.servers(), [](const ServerProcess& server) {
    return server.pool().Used() > kSmallBudget;
  });
}

void OwnersSideBySideKeepToTheBudget(Story& s) {
  const std::string value(200'000, 'x');
  const auto is_over = [&] { return IsAnyOverBudget(s); };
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

// The ONCE record of each deletion is larger than the record that it deletes.
void DeletionsWithOnceKeepToTheBudget(Story& s) {
  constexpr int kKeys = 8000;
  constexpr int kBatch = 200;
  const auto key = [](int i) { return KeyIn(Story::kSlot, std::to_string(i)); };
  Command mset{"MSET"};
  for (int i = 0; i <= kKeys; ++i) mset.insert(mset.end(), {key(i), ""});
  s.See(s.console.Send(mset), "+OK");
  int ballast = kKeys;
  for (const size_t bytes : {200'000, 10'000, 500, 0}) {
    const std::string value(bytes, 'x');
    while (s.Await(s.console.Send({"SET", key(++ballast), value})).starts_with("+OK")) continue;
  }

  int deleted = 0;
  for (int first = 0; first < kKeys; first += kBatch) {
    std::vector<Awaited> replies;
    for (int i = first; i < first + kBatch; ++i) {
      replies.push_back(s.console.Send({"DELV", key(i), "ONCE", "7", std::to_string(i)}));
    }
    for (const Awaited& reply : replies) deleted += s.Await(reply).starts_with(':') ? 1 : 0;
    Expect(!IsAnyOverBudget(s), "a server went over its budget after {} deletions", deleted);
  }
  Expect(deleted > 0, "a full server refused every deletion");
  s.Saw("owner.overdrew_for_a_deletion");
  // Neither of these adds anything, so they need no overdraft.
  s.See(s.console.Send({"DEL", key(kKeys)}), ":1");
  s.See(s.console.Send({"DELV", key(kKeys + 1), "ONCE", "8", "1"}), ":");
}

}  // namespace

std::vector<Script> MemoryStories() {
  return {{.name = "owners-side-by-side-keep-to-the-budget",
           .tell = OwnersSideBySideKeepToTheBudget,
           .shape = {.memory_budget = kSmallBudget}},
          {.name = "deletions-with-once-keep-to-the-budget",
           .tell = DeletionsWithOnceKeepToTheBudget,
           .shape = {.memory_budget = kSmallBudget}}};
}

}  // namespace gimbal::sim
