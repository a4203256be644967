#pragma once

// How a gateway and a server show each other that they have the cluster's peer secret:
//
//   GIMBAL CHALLENGE host port nonce    +nonce signature
//   GIMBAL PROVE signature              +OK
//
// The connection may then do anything, since its gateway has applied each user's guards. The server
// signs first, and only for its own address. So whoever has the address of a dead server is sent no
// request, and cannot have a live one vouch for it. See journal/the-gateways-guards.md.

#include <cstdint>
#include <string>
#include <string_view>

namespace gimbal {

// What both ends sign. Nonces and signatures are in hexadecimal.
struct GatewayProof {
  static std::string NewNonce();

  std::string GatewaysSignature(std::string_view secret) const;
  std::string ServersSignature(std::string_view secret) const;

  // The server's address, as clients are told it.
  std::string host;
  uint16_t port = 0;
  std::string gateways_nonce;
  std::string servers_nonce;
};

}  // namespace gimbal
