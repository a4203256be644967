#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace gimbal {

// Its time tells nothing of where the two differ, or of whether their lengths do.
bool SecretsMatch(std::string_view given, std::string_view expected);

// HMAC-SHA-256.
std::string Sign(std::string_view secret, std::string_view text);

// Unpredictable.
std::string RandomBytes(size_t count);

}  // namespace gimbal
