#pragma once

#include <string>

namespace gimbal {

// A certificate and its key, in PEM, for trying TLS out on one machine. It names that address, and
// is its own authority.
struct SelfSigned {
  static SelfSigned For(const std::string& ip_address);

  std::string certificate;
  std::string key;
};

}  // namespace gimbal
