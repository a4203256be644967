#pragma once

#include <string>
#include <vector>

#include "gimbal/client.h"

namespace gimbal::client {

// The words of the AUTH command; none without a password. Redis before 6 knows no user names.
inline std::vector<std::string> AuthCommand(const Login& login) {
  if (login.password.empty()) return {};
  if (login.user == Login().user) return {"AUTH", login.password};
  return {"AUTH", login.user, login.password};
}

}  // namespace gimbal::client
