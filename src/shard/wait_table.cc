#include "shard/wait_table.h"

#include <algorithm>
#include <functional>

namespace gimbal {
namespace {

// A table much emptier than this was for a burst, and would no longer stay in the cache.
constexpr size_t kSpareMin = 255;
constexpr size_t kSparePerEntryMax = 16;

}  // namespace

void WaitTable::Add(Request& request) {
  Request::AtShard::Ring& ring = request.at_shard.same_wait = {&request, &request};
  const auto [entry, alone] = first_.try_emplace(request.at_shard.wait, &request);
  if (alone) {
    ++waits_in_group_[request.at_shard.wait.slot / kSlotsPerGroup];
    return;
  }
  ring = {.next = entry->second, .previous = entry->second->at_shard.same_wait.previous};
  ring.next->at_shard.same_wait.previous = ring.previous->at_shard.same_wait.next = &request;
}

void WaitTable::Remove(Request& request) {
  const auto entry = first_.find(request.at_shard.wait);
  const Request::AtShard::Ring ring = request.at_shard.same_wait;
  if (ring.next == &request) {
    first_.erase(entry);
    --waits_in_group_[request.at_shard.wait.slot / kSlotsPerGroup];
    if (first_.capacity() > kSpareMin + kSparePerEntryMax * first_.size()) first_.rehash(0);
    return;
  }
  ring.next->at_shard.same_wait.previous = ring.previous;
  ring.previous->at_shard.same_wait.next = ring.next;
  if (entry->second == &request) entry->second = ring.next;
}

Request* WaitTable::First(const Wait& wait) const {
  if (waits_in_group_[wait.slot / kSlotsPerGroup] == 0) return nullptr;
  const auto entry = first_.find(wait);
  return entry == first_.end() ? nullptr : entry->second;
}

std::vector<Request*> WaitTable::In(SlotRange slots) const {
  std::vector<Request*> found;
  if (std::all_of(&waits_in_group_[slots.first / kSlotsPerGroup],
                  &waits_in_group_[slots.last / kSlotsPerGroup] + 1, std::logical_not())) {
    return found;
  }
  for (const auto& [wait, first] : first_) {
    if (!slots.Contains(wait.slot)) continue;
    found.push_back(first);
    while (found.back()->at_shard.same_wait.next != first)
      found.push_back(found.back()->at_shard.same_wait.next);
  }
  std::ranges::sort(found, {}, [](const Request* one) { return one->at_shard.serial; });
  return found;
}

}  // namespace gimbal
