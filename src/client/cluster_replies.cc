#include "client/cluster_replies.h"

#include <charconv>
#include <span>

namespace gimbal {
namespace {

std::optional<HostAndPort> Checked(std::string_view host, int64_t port) {
  if (port <= 0 || port > UINT16_MAX) return std::nullopt;
  return HostAndPort{host, static_cast<uint16_t>(port)};
}

}  // namespace

std::optional<HostAndPort> ReadAddress(std::string_view text) {
  const size_t colon = text.rfind(':');
  if (colon == std::string_view::npos) return std::nullopt;
  int64_t port = 0;
  if (std::from_chars(text.begin() + colon + 1, text.end(), port).ptr != text.end()) {
    return std::nullopt;
  }
  std::string_view host = text.substr(0, colon);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return Checked(host, port);
}

std::optional<HostAndPort> ReadAddress(const RespValue& node) {
  if (node.elements.size() < 2) return std::nullopt;
  return Checked(node.elements[0].text, node.elements[1].integer);
}

std::optional<SlotRange> ReadSlots(const RespValue& range) {
  if (range.elements.size() < 2) return std::nullopt;
  const int64_t first = range.elements[0].integer;
  const int64_t last = range.elements[1].integer;
  if (first < 0 || first > last || last > kAllSlots.last) return std::nullopt;
  return SlotRange{static_cast<Slot>(first), static_cast<Slot>(last)};
}

std::vector<SlotHolders> ReadClusterSlots(const RespValue& reply) {
  std::vector<SlotHolders> ranges;
  for (const RespValue& range : reply.elements) {
    const std::optional<SlotRange> slots = ReadSlots(range);
    if (!slots || range.elements.size() < 3) return {};
    ranges.push_back({*slots});
    for (const RespValue& node : std::span(range.elements).subspan(2)) {
      const std::optional<HostAndPort> address = ReadAddress(node);
      if (!address) return {};
      ranges.back().nodes.push_back(*address);
    }
  }
  return ranges;
}

}  // namespace gimbal
