#pragma once

#include <absl/status/statusor.h>
#include <sys/socket.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace gimbal {

// A host's name or address, and a port, as people write them.
struct Endpoint {
  std::string host;
  uint16_t port = 0;

  // "host:port" or "[v6]:port".
  static absl::StatusOr<Endpoint> Parse(std::string_view text);
  // The same, separated by commas; at least one.
  static absl::StatusOr<std::vector<Endpoint>> ParseList(std::string_view text);
  std::string ToString() const;

  auto operator<=>(const Endpoint&) const = default;
};

// An endpoint as the kernel wants it.
struct Address {
  sockaddr_storage storage{};
  socklen_t size = 0;

  // Never blocks. Nothing if the host is a name.
  static std::optional<Address> FromNumeric(const Endpoint& endpoint);
  // May block for as long as DNS takes; on an event loop use Resolver.
  static absl::StatusOr<Address> Resolve(const Endpoint& endpoint);
  // The same, but one that this machine has, and always the same one in whatever order they come.
  static absl::StatusOr<Address> ToListenOn(const Endpoint& endpoint);
  // The same, but all of a name's addresses, or none; also for code that must not link Abseil.
  static std::vector<Address> LookUp(const Endpoint& endpoint, std::string& why);

  const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  bool IsLoopback() const;
  Address WithPort(uint16_t port) const;
  bool operator==(const Address& other) const;
};

}  // namespace gimbal
