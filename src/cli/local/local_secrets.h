#pragma once

// The credentials of `gimbal local up --secure`, in a folder beside those of its processes. Without
// --secure only the certificate is used, between the coordinators and etcd.

#include <absl/status/status.h>

#include <filesystem>
#include <string>

#include "cli/credential_flags.h"

namespace gimbal {

class LocalSecrets {
 public:
  static constexpr const char* kCertificate = "certificate.pem";
  static constexpr const char* kKey = "key.pem";
  static constexpr const char* kPeerSecret = "peer-secret";
  static constexpr const char* kToken = "token";
  static constexpr const char* kUsers = "users";
  // The default user's.
  static constexpr const char* kPassword = "password";

  explicit LocalSecrets(const std::filesystem::path& cluster) : folder_(cluster / "secrets") {}

  // Leaves those that are there already.
  absl::Status Make() const;

  std::string PathOf(const char* file) const { return (folder_ / file).string(); }
  AdminLogin Login() const;

 private:
  std::filesystem::path folder_;
};

}  // namespace gimbal
