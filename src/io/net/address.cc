#include "io/net/address.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <tuple>

#include "io/descriptor.h"

namespace gimbal {

absl::StatusOr<Endpoint> Endpoint::Parse(std::string_view text) {
  const size_t colon = text.rfind(':');
  uint32_t port = 0;
  if (colon == 0 || colon == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(text.substr(colon + 1)), &port) || port == 0 ||
      port > UINT16_MAX) {
    return absl::InvalidArgumentError(fmt::format("'{}' is not HOST:PORT", text));
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Endpoint{std::string(host), static_cast<uint16_t>(port)};
}

absl::StatusOr<std::vector<Endpoint>> Endpoint::ParseList(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), ',');
  std::vector<Endpoint> endpoints;
  for (const std::string& part : parts) {
    auto endpoint = Parse(std::string(absl::StripAsciiWhitespace(part)));
    if (!endpoint.ok()) return endpoint.status();
    endpoints.push_back(*std::move(endpoint));
  }
  return endpoints;
}

std::string Endpoint::ToString() const {
  if (host.find(':') != std::string::npos) return fmt::format("[{}]:{}", host, port);
  return fmt::format("{}:{}", host, port);
}

absl::StatusOr<Address> Address::Resolve(const Endpoint& endpoint) {
  std::string why;
  if (const std::vector<Address> all = LookUp(endpoint, why); !all.empty()) return all.front();
  return absl::NotFoundError(why);
}

absl::StatusOr<Address> Address::ToListenOn(const Endpoint& endpoint) {
  std::string why;
  const std::vector<Address> all = LookUp(endpoint, why);
  if (all.empty()) return absl::NotFoundError(why);
  if (all.size() == 1) return all.front();
  return *std::ranges::min_element(all, {}, [](const Address& one) {
    const Descriptor trial(socket(one.storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const bool is_foreign =
        !trial.valid() || bind(trial.get(), one.WithPort(0).get(), one.size) != 0;
    return std::tuple(is_foreign, one.storage.ss_family != AF_INET, one.IsLoopback(),
                      std::string(reinterpret_cast<const char*>(&one.storage), one.size));
  });
}

bool Address::IsLoopback() const {
  if (storage.ss_family == AF_INET6) {
    return IN6_IS_ADDR_LOOPBACK(&reinterpret_cast<const sockaddr_in6*>(&storage)->sin6_addr);
  }
  const uint32_t ip = ntohl(reinterpret_cast<const sockaddr_in*>(&storage)->sin_addr.s_addr);
  return ip >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

}  // namespace gimbal
