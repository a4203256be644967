// The part of Address that the client library is built with too, so it uses only libc.

#include <netdb.h>
#include <netinet/in.h>

#include <cstring>

#include "io/net/address.h"

namespace gimbal {
namespace {

std::optional<Address> Ask(const Endpoint& endpoint, int flags, std::string& why) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  const int error =
      getaddrinfo(endpoint.host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &found);
  if (error != 0) {
    why = "cannot resolve '" + endpoint.host + "': " + gai_strerror(error);
    return std::nullopt;
  }
  // Listeners and dialers must agree on one of a name's addresses: IPv4 if there is one.
  const addrinfo* chosen = found;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = found;

  Address address{.size = chosen->ai_addrlen};
  std::memcpy(&address.storage, chosen->ai_addr, chosen->ai_addrlen);
  freeaddrinfo(found);
  return address;
}

}  // namespace

std::optional<Address> Address::FromNumeric(const Endpoint& endpoint) {
  std::string why;
  return Ask(endpoint, AI_NUMERICHOST, why);
}

std::optional<Address> Address::LookUp(const Endpoint& endpoint, std::string& why) {
  return Ask(endpoint, 0, why);
}

Address Address::WithPort(uint16_t port) const {
  Address address = *this;
  // The port lies at the same place in both families.
  reinterpret_cast<sockaddr_in*>(&address.storage)->sin_port = htons(port);
  return address;
}

}  // namespace gimbal
