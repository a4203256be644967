#include "sim/clients/client.h"

#include <absl/strings/numbers.h>

#include <cstdlib>

#include "client/cluster_replies.h"
#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {

// Such as h5:7001.
Address Address::Of(const ClientAddress& told) {
  ServerNumber first = 0;
  Expect(absl::SimpleAtoi(told.host.substr(1), &first), "an unknown host: {}", told.host);
  const auto [place, port] = std::div(told.port - kFirstPort, kPortsPerServer);
  return {.server = first + place, .port = static_cast<PortOffset>(port)};
}

std::optional<Address> RedirectIn(std::string_view reply) {
  if (!reply.starts_with("-MOVED ")) return std::nullopt;
  const std::optional<HostAndPort> to = ReadRedirect(reply);
  Expect(to.has_value(), "a malformed redirect: {}", Describe(reply));
  const Address address = Address::Of(ClientAddress{std::string(to->host), to->port});
  Expect(address.port == kPrimaryPort, "a redirect to a replica: {}", Describe(reply));
  return address;
}

std::shared_ptr<Connection> Client::Connect(Address to, bool read_only) {
  ServerProcess& server = cluster_.server(to.server);
  if (!server.alive()) return nullptr;
  auto connection = Connection::Open(host_, server.loop(to.shard), to.port);
  if (read_only) connection->Call({{"READONLY"}}, [](auto) {});
  return connection;
}

std::shared_ptr<Connection> Client::SharedConnection(Address to, bool read_only) {
  std::shared_ptr<Connection>& connection = connections_[{to, read_only}];
  // A machine that has restarted resets the connections that it does not know.
  if (connection && !connection->server().alive() && cluster_.server(to.server).alive()) {
    connection->Break();
  }
  if (!connection || connection->broken()) connection = Connect(to, read_only);
  return connection;
}

bool Client::Call(Address to, bool read_only, std::span<const std::string> arguments,
                  Connection::Done done) {
  const std::shared_ptr<Connection> connection = SharedConnection(to, read_only);
  if (connection) connection->Call(arguments, std::move(done));
  return connection != nullptr;
}

bool Client::CallAlone(Address to, bool read_only, std::span<const std::string> arguments,
                       Connection::Done done) {
  const std::shared_ptr<Connection> connection = Connect(to, read_only);
  if (!connection) return false;
  connection->Call(arguments,
                   [self = connection.get(), done = std::move(done)](auto reply) mutable {
                     done(reply);
                     self->Break();
                   });
  return true;
}

}  // namespace gimbal::sim
