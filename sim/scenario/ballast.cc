#include "sim/scenario/ballast.h"

#include <algorithm>
#include <utility>

#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

constexpr size_t kWritesPerBatch = 32;
// With fewer of a batch accepted, the cluster counts as full.
constexpr size_t kAcceptedMin = 2;
// Roughly: its key, its header and its place in the index.
constexpr size_t kRecordOverhead = 64;

}  // namespace

void Ballast::FillTo(double fullness) {
  Random& random = scenario_.world.random;
  double bytes_wanted = (fullness - Fullness()) * TotalBudget() / kCopies;
  for (size_t accepted = kAcceptedMin; accepted >= kAcceptedMin && bytes_wanted > 0;) {
    std::vector<std::pair<Stored, Awaited>> writes;
    while (writes.size() < kWritesPerBatch) {
      const Stored record{KeyIn(random.Pick(slots_), fmt::format("{}-{}", name_, ++written_)),
                          1 + random.Below(value_bytes_max_)};
      writes.emplace_back(
          record, scenario_.console.Send({"SET", record.key, std::string(record.bytes, 'b')}));
    }
    accepted = 0;
    for (const auto& [record, reply] : writes) {
      if (!scenario_.Await(reply).starts_with("+OK")) continue;
      stored_.push_back(record);
      bytes_wanted -= static_cast<double>(record.bytes + kRecordOverhead);
      ++accepted;
    }
  }
  NoteFullServers();
}

void Ballast::NoteFullServers() {
  nearly_full_.clear();
  for (const ServerProcess& server : scenario_.cluster.servers()) {
    if (server.pool().Room() < server.pool().Budget() / 10) nearly_full_.insert(server.host());
  }
  has_any_been_nearly_full_ |= !nearly_full_.empty();
}

void Ballast::Delete(double share) {
  std::vector<Command> deletions;
  for (auto left = static_cast<size_t>(share * stored_.size()); left > 0; --left) {
    deletions.push_back({"DEL", stored_.back().key});
    stored_.pop_back();
  }
  Insist(deletions);
}

void Ballast::ExpectIntact() {
  std::vector<Command> reads;
  for (const Stored& record : stored_) reads.push_back({"STRLEN", record.key});
  const std::vector<std::string> replies = Insist(reads);
  for (size_t i = 0; i < replies.size(); ++i) {
    Expect(replies[i] == fmt::format(":{}\r\n", stored_[i].bytes), "{} has {} bytes, not {}",
           stored_[i].key, Describe(replies[i]), stored_[i].bytes);
  }
}

std::vector<std::string> Ballast::Insist(const std::vector<Command>& commands) {
  std::vector<Awaited> awaited;
  for (const Command& command : commands) awaited.push_back(scenario_.console.Send(command));
  std::vector<std::string> replies;
  const Instant deadline = scenario_.world.now() + 5s;
  for (size_t i = 0; i < commands.size(); ++i) {
    std::string reply = scenario_.Await(awaited[i]);
    while (reply.empty() || reply.starts_with('-')) {
      Expect(scenario_.world.now() < deadline, "{} of a stored key keeps getting {}",
             commands[i][0], Describe(reply));
      scenario_.RunFor(20ms);
      reply = scenario_.Ask(commands[i]);
    }
    replies.push_back(std::move(reply));
  }
  return replies;
}

std::vector<std::string> Ballast::KeysIn(SlotRange slots, size_t count_max) const {
  std::vector<std::string> keys;
  for (const Stored& record : stored_) {
    const Slot slot = SlotOfKey(record.key);
    if (!slots.Contains(slot)) continue;
    slots = {slot, slot};
    keys.push_back(record.key);
    if (keys.size() == count_max) break;
  }
  return keys;
}

void Ballast::Forget(const std::string& key) {
  std::erase_if(stored_, [&](const Stored& record) { return record.key == key; });
}

// Each slot counts as large as its largest copy, so that the figure holds during repairs too.
double Ballast::Fullness() const {
  std::vector<size_t> largest(kSlotCount);
  Cluster& cluster = scenario_.cluster;
  for (const Tablet& tablet : cluster.map().tablets()) {
    // A donor misses later deletions, so it counts only while no member has all the data.
    Nodes holders = tablet.members;
    if (cluster.map().CountCompleteCopies(tablet) == 0) {
      holders.insert(holders.end(), tablet.donors.begin(), tablet.donors.end());
    }
    for (const NodeId member : holders) {
      if (!cluster.IsRunning(member)) continue;
      const SlotTable& table = cluster.ShardOf(member).tablets().slots();
      for (const Slot slot : tablet.slots.Each()) {
        if (const Copy* copy = table[slot].copy.get()) {
          largest[slot] = std::max(largest[slot], copy->records->NeededBytes());
        }
      }
    }
  }
  double bytes = 0;
  for (const size_t slot_bytes : largest) bytes += static_cast<double>(kCopies * slot_bytes);
  return bytes / TotalBudget();
}

double Ballast::HeldByDonors() const {
  Cluster& cluster = scenario_.cluster;
  size_t bytes = 0;
  for (const Tablet& tablet : cluster.map().tablets()) {
    if (tablet.filling.size() < 2) continue;
    for (const NodeId donor : tablet.donors) {
      if (!cluster.IsRunning(donor)) continue;
      const SlotTable& table = cluster.ShardOf(donor).tablets().slots();
      for (const Slot slot : tablet.slots.Each()) {
        const Copy* copy = table[slot].copy.get();
        if (copy != nullptr && Includes(tablet.members, donor)) copy = copy->older.get();
        for (; copy != nullptr; copy = copy->older.get()) bytes += copy->NeededBytes();
      }
    }
  }
  return static_cast<double>(bytes) / TotalBudget();
}

// A server that is leaving takes no new copies, so its memory is not room.
double Ballast::TotalBudget() const {
  const size_t staying = std::ranges::count_if(scenario_.cluster.servers(), [](const auto& server) {
    return server.running() && !server.HasBeenTerminated();
  });
  return static_cast<double>(staying * scenario_.cluster.shape().memory_budget);
}

}  // namespace gimbal::sim
