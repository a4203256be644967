#pragma once

// Secrets are named by their files, since anyone on a machine can read its command lines.

#include <CLI/CLI.hpp>
#include <string>

#include "gimbal/client.h"
#include "node/credentials.h"

namespace gimbal {

// What a server or a coordinator demands.
void AddCredentialFlags(CLI::App& app, Credentials& credentials);
void AddUsersFlag(CLI::App& app, Credentials& credentials);

// --user, --password-file and --tls-ca; for another system than Gimbal, as in --redis-user.
void AddLoginFlags(CLI::App& app, client::Login& login, const std::string& system = "");

struct AdminLogin {
  std::string token;
  std::string tls_ca_file;
};
void AddAdminLoginFlags(CLI::App& app, AdminLogin& login);

}  // namespace gimbal
