// The part of Address that the client library is built with too, so it uses only libc.

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "io/net/address.h"

namespace gimbal {
namespace {

std::vector<Address> Ask(const Endpoint& endpoint, int flags, std::string& why) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found);
  if (error != 0) {
    why = "cannot resolve '" + endpoint.host + "': " + gai_strerror(error);
    return {};
  }
  // Listeners and dialers must agree on the first: IPv4 if there is any.
  std::vector<Address> addresses;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
      if (one->ai_family != family) continue;
      Address address{.size = one->ai_addrlen};
      std::memcpy(&address.storage, one->ai_addr, one->ai_addrlen);
      if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
    }
  }
  freeaddrinfo(found);
  return addresses;
}

}  // namespace

std::optional<Address> Address::FromNumeric(const Endpoint& endpoint) {
  std::string why;
  const std::vector<Address> found = Ask(endpoint, AI_NUMERICHOST, why);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<Address> Address::LookUp(const Endpoint& endpoint, std::string& why) {
  return Ask(endpoint, 0, why);
}

bool Address::operator==(const Address& other) const {
  return size == other.size && std::memcmp(&storage, &other.storage, size) == 0;
}

Address Address::WithPort(uint16_t port) const {
  Address address = *this;
  // The port lies at the same place in both families.
  reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
  return address;
}

}  // namespace gimbal
