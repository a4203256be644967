#include "shard/commit_waits.h"

#include <algorithm>

namespace gimbal {
namespace {

// A table much emptier than this was for a burst, and would no longer stay in the cache.
constexpr size_t kSpareMin = 255;
constexpr size_t kSparePerEntryMax = 16;

}  // namespace

void CommitWaits::Add(Request& request) {
  std::list<Request*>& waiting = by_entry_[{request.wait.slot, request.wait.value}];
  request.place = waiting.insert(waiting.end(), &request);
}

void CommitWaits::Remove(const Request& request) {
  const auto entry = by_entry_.find({request.wait.slot, request.wait.value});
  entry->second.erase(request.place);
  if (entry->second.empty()) by_entry_.erase(entry);
  if (by_entry_.capacity() > kSpareMin + kSparePerEntryMax * by_entry_.size()) by_entry_.rehash(0);
}

Request* CommitWaits::First(Slot slot, Version version) const {
  const auto entry = by_entry_.find({slot, static_cast<uint64_t>(version)});
  return entry == by_entry_.end() ? nullptr : entry->second.front();
}

std::vector<Request*> CommitWaits::In(SlotRange slots) const {
  std::vector<Request*> found;
  for (const auto& [entry, waiting] : by_entry_) {
    if (slots.Contains(entry.first)) found.insert(found.end(), waiting.begin(), waiting.end());
  }
  std::ranges::sort(found, {}, &Request::serial);
  return found;
}

}  // namespace gimbal
