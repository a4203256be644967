#include "cli/local/local_secrets.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>

#include "cli/local/local_plan.h"
#include "crypto/secrets.h"
#include "crypto/self_signed.h"

namespace gimbal {
namespace {

namespace fs = std::filesystem;

std::string NewSecretLine() { return absl::BytesToHexString(RandomBytes(24)) + "\n"; }

}  // namespace

absl::Status LocalSecrets::Make() const {
  std::error_code error;
  if (fs::exists(PathOf(kUsers), error)) return absl::OkStatus();
  fs::create_directories(folder_, error);
  fs::permissions(folder_, fs::perms::owner_all, error);
  const SelfSigned tls = SelfSigned::For(kLocalHost);
  const std::string password = NewSecretLine();
  for (const auto& [file, text] :
       {std::pair(kCertificate, tls.certificate), std::pair(kKey, tls.key),
        std::pair(kPeerSecret, NewSecretLine()), std::pair(kToken, NewSecretLine()),
        std::pair(kPassword, password),
        std::pair(kUsers, fmt::format("default read-write {} +@scripting\nreader read-only {}",
                                      password.substr(0, password.find('\n')), NewSecretLine()))}) {
    if (error || !(std::ofstream(PathOf(file)) << text << std::flush)) {
      return absl::PermissionDeniedError("cannot write " + PathOf(file));
    }
  }
  return absl::OkStatus();
}

AdminLogin LocalSecrets::Login() const {
  return {ReadSecret(PathOf(kToken), 1).value_or(""), PathOf(kCertificate)};
}

}  // namespace gimbal
