#include "node/server/coordinator_directory.h"

#include <algorithm>
#include <utility>

namespace gimbal {
namespace {

// Room for five coordinators, and for those that replace them.
constexpr uint16_t kNumbersForNames = 8;
// For noticing an address that is added while all the others answer.
constexpr Duration kDirectoryRefresh = 1s;

}  // namespace

uint16_t CoordinatorDirectory::SizeFor(std::span<const Endpoint> endpoints) {
  const bool has_names = !std::ranges::all_of(
      endpoints, [](const Endpoint& each) { return Address::FromNumeric(each).has_value(); });
  return endpoints.size() + (has_names ? kNumbersForNames - 1 : 0);
}

CoordinatorDirectory::CoordinatorDirectory(std::vector<Endpoint> endpoints, Resolver& resolver)
    : endpoints_(std::move(endpoints)), resolver_(resolver), addresses_(SizeFor(endpoints_)) {}

std::optional<Address> CoordinatorDirectory::Find(size_t number, Instant now) {
  if (number >= addresses_.size()) return std::nullopt;
  // It is asked only for a number that has no connection.
  if (addresses_[number] || next_number_ < endpoints_.size() || now >= next_refresh_) {
    next_refresh_ = now + kDirectoryRefresh;
    Refresh();
  }
  return addresses_[number];
}

void CoordinatorDirectory::Refresh() {
  std::vector<Address> listed;
  for (const Endpoint& endpoint : endpoints_) {
    // A coordinator listens on one family, and a name that has both lists it twice.
    const std::vector<Address> all = resolver_.FindAll(endpoint);
    std::ranges::copy_if(all, std::back_inserter(listed), [&](const Address& address) {
      return address.storage.ss_family == all.front().storage.ss_family;
    });
  }
  for (std::optional<Address>& address : addresses_) {
    if (address && std::ranges::count(listed, *address) == 0) address.reset();
  }
  for (const Address& address : listed) {
    if (std::ranges::count(addresses_, std::optional(address)) > 0) continue;
    if (std::ranges::count(addresses_, std::optional<Address>()) == 0) return;
    while (addresses_[next_number_ % addresses_.size()]) ++next_number_;
    addresses_[next_number_++ % addresses_.size()] = address;
  }
}

}  // namespace gimbal
