#include "node/http/request_head.h"

#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "node/http/http_status.h"

namespace gimbal {
namespace {

constexpr const char* kHeadersKept[] = {"Authorization",     "Content-Length",   "Expect", "Host",
                                        "Transfer-Encoding", kNotABrowserHeader, "Origin"};

// Nothing if the header is to be left out.
std::optional<std::string_view> KeptValue(std::string_view name, std::string_view value) {
  const auto is = [name](const char* wanted) {
    return absl::EqualsIgnoreCase(std::string(name), wanted);
  };
  if (std::ranges::any_of(kHeadersKept, is)) return value;
  if (is("Content-Type") && value.starts_with("application/json")) return "application/json";
  // The library prefers Brotli, at a setting that costs far more time.
  if (is("Accept-Encoding") && value.find("gzip") != std::string_view::npos) return "gzip";
  return std::nullopt;
}

// The library also ends a line at a bare line feed.
std::string_view TakeLine(std::string_view& text) {
  std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

}  // namespace

std::optional<std::string> FilterRequestHead(std::string_view head) {
  const std::string_view request_line = TakeLine(head);
  if (request_line.size() > kRequestLineBytesMax) return std::nullopt;
  std::string kept = fmt::format("{}\r\n", request_line);
  while (!head.empty()) {
    std::string_view line = TakeLine(head);
    const std::string_view name = line.substr(0, line.find(':'));
    line.remove_prefix(std::min(line.find_first_not_of(" \t", name.size() + 1), line.size()));
    const auto value = KeptValue(name, line);
    if (!value) continue;
    // The library decodes a header as if it were a URL, which would spoil a token with "%41" in it.
    kept +=
        fmt::format("{}: {}\r\n", name, absl::StrReplaceAll(std::string(*value), {{"%", "%25"}}));
  }
  return kept + "\r\n";
}

}  // namespace gimbal
