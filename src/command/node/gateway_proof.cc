#include "command/node/gateway_proof.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <utility>

#include "command/arguments.h"
#include "command/node/handlers.h"
#include "crypto/secrets.h"

namespace gimbal {
namespace {

constexpr size_t kNonceBytes = 16;

// The roles differ from each other and from those of peers, so that no signature can be used twice.
std::string SignAs(std::string_view role, const GatewayProof& proof, std::string_view secret) {
  return absl::BytesToHexString(
      Sign(secret, fmt::format("{}\n{}\n{}\n{}\n{}", role, proof.host, proof.port,
                               proof.gateways_nonce, proof.servers_nonce)));
}

bool IsAddressOf(const ServerInfo& server, std::string_view host, uint16_t port) {
  const ClientAddress first = server.AddressForClients();
  return host == first.host && port >= first.port && port < first.port + 2 * server.shards;
}

}  // namespace

std::string GatewayProof::NewNonce() { return absl::BytesToHexString(RandomBytes(kNonceBytes)); }

std::string GatewayProof::GatewaysSignature(std::string_view secret) const {
  return SignAs("gimbal gateway", *this, secret);
}

std::string GatewayProof::ServersSignature(std::string_view secret) const {
  return SignAs("gimbal gateway's server", *this, secret);
}

namespace handlers {

void GimbalChallenge(NodeCall& call) {
  const std::string& secret = call.commands.shared().peer_secret;
  if (secret.empty()) return call.reply.Error("ERR this process has no --secret-file");
  const uint16_t port = ParseInteger<uint16_t>(call.args[3]).value_or(0);
  if (!IsAddressOf(call.node.Server(), call.args[2], port)) {
    return call.reply.Error("ERR that is not this server's address");
  }
  if (call.args[4].size() != 2 * kNonceBytes) return call.reply.Error(kSyntaxError);
  const GatewayProof proof{std::string(call.args[2]), port, std::string(call.args[4]),
                           GatewayProof::NewNonce()};
  call.client.awaited_signature = proof.GatewaysSignature(secret);
  call.reply.Simple(fmt::format("{} {}", proof.servers_nonce, proof.ServersSignature(secret)));
}

void GimbalProve(NodeCall& call) {
  ClientState& client = call.client;
  const std::string awaited = std::exchange(client.awaited_signature, {});
  if (awaited.empty() || !SecretsMatch(call.args[2], awaited)) {
    client.quit = true;
    return call.reply.Error("WRONGPASS that is not the signature of this connection's challenge");
  }
  client.rights = Rights::kReadWrite;
  client.user.reset();
  client.rate_limit = nullptr;
  client.name = "gateway";
  call.reply.Ok();
}

}  // namespace handlers
}  // namespace gimbal
