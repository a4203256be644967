#include "io/net/host_addresses.h"

#include <httplib.h>
#include <netdb.h>

#include <array>
#include <thread>
#include <utility>

#include "io/net/address.h"

namespace gimbal {
namespace {

// IPv4 comes first, as it does for a listener.
std::vector<std::string> AllAddressesOf(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (getaddrinfo(host.c_str(), nullptr, &hints, &found) != 0) return {};
  std::vector<std::string> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
      std::array<char, NI_MAXHOST> text{};
      if (one->ai_family == family && getnameinfo(one->ai_addr, one->ai_addrlen, text.data(),
                                                  text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
        addresses.emplace_back(text.data());
      }
    }
  }
  freeaddrinfo(found);
  return addresses;
}

}  // namespace

bool HostAddresses::Direct(httplib::ClientImpl& client, Duration patience) {
  if (Address::FromNumeric({host_})) return true;
  if (addresses_.empty()) LookUp();
  if (lookup_.valid() &&
      lookup_.wait_for(addresses_.empty() ? patience : Duration{}) == std::future_status::ready) {
    std::vector<std::string> found = lookup_.get();
    if (!found.empty()) addresses_ = std::move(found);
  }
  if (addresses_.empty()) return false;
  client.set_hostname_addr_map({{host_, addresses_[failures_ % addresses_.size()]}});
  return true;
}

void HostAddresses::NoteFailure() {
  if (addresses_.empty()) return;
  ++failures_;
  LookUp();
}

// A look-up cannot be cancelled, so its thread may outlive this.
void HostAddresses::LookUp() {
  if (lookup_.valid()) return;
  std::packaged_task<std::vector<std::string>()> task(
      [host = host_] { return AllAddressesOf(host); });
  lookup_ = task.get_future();
  std::thread(std::move(task)).detach();
}

}  // namespace gimbal
