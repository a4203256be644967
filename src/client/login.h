#pragma once

#include <string>
#include <vector>

#include "crypto/tls.h"
#include "gimbal/client.h"

namespace gimbal::client {

// The words of the AUTH command; none without a password. Old servers know no user names.
inline std::vector<std::string> AuthCommand(const Login& login) {
  if (login.password.empty()) return {};
  if (login.user == Login().user) return {"AUTH", login.password};
  return {"AUTH", login.user, login.password};
}

inline TlsContext TlsFor(const Login& login) { return TlsContext({.ca = login.tls_ca_file}); }

}  // namespace gimbal::client
