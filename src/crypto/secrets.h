#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace gimbal {

// Compares two secrets in a time that does not show where they differ, or whether their lengths do.
bool SecretsMatch(std::string_view given, std::string_view expected);

// Returns the HMAC-SHA-256 of the text.
std::string Sign(std::string_view secret, std::string_view text);

std::string Sha256(std::string_view text);

// This is how Redis names a script. It is not for secrets.
std::string Sha1InHex(std::string_view text);

// Returns cryptographically random bytes.
std::string RandomBytes(size_t count);

}  // namespace gimbal
