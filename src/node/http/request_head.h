#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

namespace gimbal {

// Routes are matched by regular expressions, which may use stack for each byte of a path.
inline constexpr size_t kRequestLineBytesMax = 1024;

// Reduces the head of an HTTP request, with its closing empty line, to what our routes need.
// Returns nothing if its first line is too long.
//
// The HTTP library acts on some headers by itself, and some before any handler can check the token.
// It parses Range and multipart bodies by recursion, and inflates a body to any size. So it is
// shown only the headers on a list, which also keeps out whatever a later version learns to parse.
std::optional<std::string> FilterRequestHead(std::string_view head);

}  // namespace gimbal
