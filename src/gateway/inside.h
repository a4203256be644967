#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "crypto/tls.h"
#include "gateway/duct_stream.h"
#include "wire/cluster_map.h"

namespace gimbal::gateway {

// What a gateway in a server takes from that server's map.
struct Peers {
  // A server that tells clients another address than its own, as behind a NAT.
  struct Alias {
    ClientAddress announced;
    ClientAddress real;
    uint16_t ports = 0;

    bool operator==(const Alias&) const = default;
  };

  static Peers Of(const ClusterMap& map, const ServerInfo& self);

  // Where peers reach what clients know by this address.
  ClientAddress RealAddressOf(const ClientAddress& announced) const;
  bool operator==(const Peers&) const = default;

  std::vector<Alias> aliases;
  // The gateways of the servers that are staying: those in the own zone, if it has any.
  std::vector<ClientAddress> successors;
  // Some live server is of 0.3, and admits clients only by their passwords.
  bool some_need_passwords = false;
};

// What a gateway in a server has, and one in a proxy lacks.
struct Inside {
  std::string peer_secret;
  // The server's own, so that a reload reaches it.
  TlsContext tls;
  // The own server's address as clients know it, and a way in that needs none.
  ClientAddress home;
  DuctStream::Door door;
  Peers peers;
};

}  // namespace gimbal::gateway
