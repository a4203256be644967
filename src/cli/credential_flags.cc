#include "cli/credential_flags.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace gimbal {
namespace {

template <typename T>
T OrThrow(const std::string& flag, absl::StatusOr<T> value) {
  if (!value.ok()) throw CLI::ValidationError(flag, std::string(value.status().message()));
  return *std::move(value);
}

TlsContext LoadOrThrow(const TlsFiles& files) {
  TlsContext context(files);
  if (!context.error().empty()) throw CLI::ValidationError(context.error());
  return context;
}

CLI::Option* AddFileFlag(CLI::App& app, const std::string& flag, const std::string& help,
                         const std::function<void(const std::string&)>& load) {
  return app.add_option_function<std::string>(flag, load, help)
      ->type_name("FILE")
      ->group("Credentials");
}

CLI::Option* AddSecretFlag(CLI::App& app, const std::string& flag, std::string& secret,
                           size_t bytes_min, const std::string& help) {
  return AddFileFlag(app, flag, help, [flag, &secret, bytes_min](const std::string& path) {
    secret = OrThrow(flag, ReadSecret(path, bytes_min));
  });
}

CLI::Option* AddCaFlag(CLI::App& app, const std::string& flag, std::string& ca_file) {
  return AddFileFlag(app, flag, "Use TLS, and trust the certificates that this authority signed",
                     [&ca_file](const std::string& path) {
                       LoadOrThrow({.ca = path});
                       ca_file = path;
                     });
}

// --tls-ca may also be given as GIMBAL_TLS_CA.
void AlsoFromEnvironment(CLI::Option* option) {
  const std::string name = absl::StrReplaceAll(option->get_lnames().front(), {{"-", "_"}});
  option->envname("GIMBAL_" + absl::AsciiStrToUpper(name));
}

}  // namespace

void AddCredentialFlags(CLI::App& app, Credentials& credentials) {
  if (credentials.has_peers) {
    // This, --token-file and --users-file keep strangers out of the peer, HTTP and client ports.
    // They are off because the operator must make the secrets; turn them on wherever others can
    // reach the ports. The gain is not one that is measured. See journal/who-may-connect.md.
    AddSecretFlag(app, "--secret-file", credentials.peer_secret, kSecretBytesMin,
                  "The secret that all servers and coordinators share");
  }
  CredentialFiles& files = credentials.files;
  AddFileFlag(app, "--token-file", "The token that its HTTP port demands",
              [&](const std::string& path) {
                credentials.token.Set(OrThrow("--token-file", ReadSecret(path, kSecretBytesMin)));
                files.token = path;
              });
  // CLI11 runs these in the order in which they are added.
  CLI::Option* ca = AddFileFlag(app, "--tls-ca", "Who signed its peers' certificates",
                                [&](const std::string& path) { files.tls.ca = path; });
  CLI::Option* key = AddFileFlag(app, "--tls-key", "The key of its certificate",
                                 [&](const std::string& path) { files.tls.key = path; });
  // TLS keeps passwords and data from those who can read or change the traffic. It is off because
  // it needs certificates, and took 19 to 21 µs of CPU for an unpipelined key instead of 14 to 15.
  // Turn it on unless you trust the network. See journal/who-may-connect.md.
  CLI::Option* certificate =
      AddFileFlag(app, "--tls-cert", "Speak only TLS, on every port, with this certificate",
                  [&](const std::string& path) {
                    files.tls.certificate = path;
                    credentials.tls = LoadOrThrow(files.tls);
                  });
  certificate->needs(ca, key);
  ca->needs(certificate);
  key->needs(certificate);
}

// It makes clients log in, and can keep some to reading. It is off because the operator must choose
// the passwords; turn it on wherever others can reach the client ports. The gain is not one that is
// measured. See journal/who-may-connect.md.
void AddUsersFlag(CLI::App& app, Credentials& credentials) {
  AddFileFlag(app, "--users-file",
              "Lines of NAME read-only|read-write PASSWORD [+@scripting] [~PATTERN...]",
              [&credentials](const std::string& path) {
                credentials.users = OrThrow("--users-file", ReadUsers(path));
                credentials.files.users = path;
              });
  // It keeps Lua out of the process, whatever the users' rights. It is off because most locks and
  // rate limiters are scripts; turn it on if nobody needs them. See journal/scripts.md.
  app.add_flag("--no-scripts", credentials.scripts_are_off, "Refuse Lua scripts from every client")
      ->group("Credentials");
}

void AddLoginFlags(CLI::App& app, client::Login& login, const std::string& system) {
  const std::string prefix = system.empty() ? "--" : "--" + system + "-";
  AlsoFromEnvironment(app.add_option(prefix + "user", login.user, "Whom to log in as [default]")
                          ->group("Credentials"));
  AlsoFromEnvironment(
      AddSecretFlag(app, prefix + "password-file", login.password, 1, "Has that user's password"));
  AlsoFromEnvironment(AddCaFlag(app, prefix + "tls-ca", login.tls_ca_file));
}

void AddAdminLoginFlags(CLI::App& app, AdminLogin& login) {
  AlsoFromEnvironment(
      AddSecretFlag(app, "--token-file", login.token, 1, "Has the admin API's token"));
  AlsoFromEnvironment(AddCaFlag(app, "--tls-ca", login.tls_ca_file));
}

}  // namespace gimbal
