#include "transfer/cluster/courier.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "io/net/socket.h"
#include "transfer/threads.h"

namespace gimbal::transfer {
namespace {

// Fewer are sent sooner than a thread has started and connected.
constexpr size_t kSlotsOfAThreadMin = 1024;

int64_t TagSeenBy(const Carrier& carrier) {
  for (const Slot slot : kAllSlots.Each()) {
    if (client::Remote* owner = carrier.OwnerOf(slot)) return owner->all().cluster();
  }
  return 0;
}

}  // namespace

Courier::Courier(CourierOptions options)
    : options_(std::move(options)), allowance_(options_.rate_max) {
  std::vector<std::string> seeds;
  for (const Endpoint& seed : options_.seeds) seeds.push_back(seed.ToString());
  AddCarrier(std::move(seeds));
}

void Courier::AddCarrier(std::vector<std::string> seeds) {
  client::Options client{.login = options_.login, .timeout = once::kTimeoutOfATool};
  client.seeds = std::move(seeds);
  client.is_batch = true;
  carriers_.emplace_back(carriers_.size(), std::move(client), options_.environment, allowance_);
}

std::vector<std::vector<Slot>> Courier::Deal(std::span<const Slot> slots) {
  size_t threads = std::min(options_.threads, slots.size() / kSlotsOfAThreadMin);
  if (threads <= 1) return {{slots.begin(), slots.end()}};

  const Carrier& first = carriers_.front();
  absl::flat_hash_map<const client::Remote*, size_t> ranks;
  // The user's seeds may have died by now.
  std::vector<std::string> owners;
  for (const Slot slot : kAllSlots.Each()) {
    const client::Remote* owner = first.OwnerOf(slot);
    if (ranks.try_emplace(owner, ranks.size()).second && owner != nullptr)
      owners.push_back(owner->address());
  }
  // Each carrier connects to every shard.
  const size_t affordable = RaiseDescriptorLimit() / (2 * ranks.size());
  threads = std::max<size_t>(std::min({threads, owners.size(), affordable}), 1);
  cluster_tag_ = TagSeenBy(first);
  while (carriers_.size() < threads) AddCarrier(owners);

  std::vector<std::vector<Slot>> shares(threads);
  for (const Slot slot : slots) shares[ranks[first.OwnerOf(slot)] % threads].push_back(slot);
  return shares;
}

absl::Status Courier::Join(Carrier& carrier) {
  const absl::Status ready = carrier.AwaitMap();
  if (!ready.ok() || TagSeenBy(carrier) == cluster_tag_) return ready;
  return absl::UnavailableError("another cluster now answers at the address of a server");
}

absl::Status Courier::Deliver(std::span<const Slot> slots, Errand& errand) {
  if (slots.empty()) return absl::OkStatus();
  if (absl::Status ready = carriers_.front().AwaitMap(); !ready.ok()) return ready;
  for (size_t i = 0; errand.access() == Errand::Access::kWrites && i < slots.size(); ++i) {
    if (absl::Status watched = recoveries_.Watch(slots[i]); !watched.ok()) return watched;
  }
  const std::vector<std::vector<Slot>> shares = Deal(slots);
  std::atomic<bool> stop = false;
  const std::stop_callback on_stop(options_.stop, [&stop] { stop = true; });
  absl::Status first_failure;
  RunOnThreads(shares.size(), [&](size_t i) {
    absl::Status status = i == 0 ? absl::OkStatus() : Join(carriers_[i]);
    if (status.ok()) status = carriers_[i].Carry(shares[i], errand, stop);
    if (!status.ok() && !stop.exchange(true)) first_failure = status;
  });
  return options_.stop.stop_requested() ? absl::CancelledError() : first_failure;
}

std::vector<Endpoint> Courier::Seeds() const {
  std::vector<Endpoint> seeds = options_.seeds;
  const Carrier& first = carriers_.front();
  for (const Slot slot : first.ASlotOfEachOwner()) {
    const absl::StatusOr<Endpoint> owner = Endpoint::Parse(first.OwnerOf(slot)->address());
    if (owner.ok() && std::ranges::count(seeds, *owner) == 0) seeds.push_back(*owner);
  }
  return seeds;
}

std::vector<Slot> SlotsIn(SlotRange range) {
  std::vector<Slot> slots;
  for (const Slot slot : range.Each()) slots.push_back(slot);
  return slots;
}

}  // namespace gimbal::transfer
