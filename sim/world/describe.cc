#include "sim/world/describe.h"

#include <absl/strings/escaping.h>
#include <cxxabi.h>
#include <fmt/format.h>

#include <cstdlib>
#include <memory>
#include <typeinfo>

#include "wire/codec.h"

namespace gimbal::sim {
namespace {

template <typename T>
std::string TypeName() {
  const std::unique_ptr<char, decltype(&std::free)> name(
      abi::__cxa_demangle(typeid(T).name(), nullptr, nullptr, nullptr), &std::free);
  const std::string_view qualified = name.get();
  return std::string(qualified.substr(qualified.rfind(':') + 1));
}

std::string NameOf(ServerId id) {
  const auto number = static_cast<uint64_t>(id);
  return fmt::format("s{}.{}", number / kIncarnationsMax, number % kIncarnationsMax);
}

// Walks the same fields as the codec, so a new message needs nothing here.
template <typename T>
std::string Show(const T& value) {
  if constexpr (std::is_same_v<T, NodeId> || std::is_same_v<T, SlotRange> ||
                std::is_same_v<T, Tablet>) {
    return Describe(value);
  } else if constexpr (std::is_same_v<T, ServerId>) {
    return NameOf(value);
  } else if constexpr (std::is_same_v<T, Version>) {
    return fmt::format("v{}.{}", Show(EpochOf(value)), SequenceOf(value));
  } else if constexpr (std::is_same_v<T, Instant>) {
    return Show(value.time_since_epoch());
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{}us", value / 1us);
  } else if constexpr (codec::Plain<T>) {
    return std::to_string(static_cast<uint64_t>(value));
  } else if constexpr (codec::Text<T>) {
    return fmt::format("<{}B>", value.size());
  } else if constexpr (codec::Optional<T>) {
    return value ? Show(*value) : "-";
  } else if constexpr (codec::Retired<T>) {
    return "-";
  } else {
    std::vector<std::string> parts;
    if constexpr (codec::Struct<T>) {
      std::apply([&](const auto&... field) { (parts.push_back(Show(field)), ...); },
                 value.Fields());
      return fmt::format("{{{}}}", fmt::join(parts, " "));
    } else {
      for (const auto& element : value) parts.push_back(Show(element));
      return fmt::format("[{}]", fmt::join(parts, " "));
    }
  }
}

}  // namespace

std::string Describe(NodeId node) {
  if (node.IsCoordinator()) return fmt::format("c{}", node.shard);
  return fmt::format("{}/{}", NameOf(node.server), node.shard);
}

std::string Describe(SlotRange slots) { return fmt::format("{}-{}", slots.first, slots.last); }

std::string Describe(const Tablet& tablet) {
  std::string text =
      fmt::format("{} e{} {}", Show(tablet.slots), Show(tablet.epoch), Show(tablet.members));
  if (!tablet.started) text += " proposed after " + Show(tablet.history);
  if (tablet.frozen) text += " frozen";
  if (!tablet.voids.empty()) text += " voids " + Show(tablet.voids);
  if (!tablet.IsSettled()) {
    text += fmt::format(" filling {} donors {}", Show(tablet.filling), Show(tablet.donors));
  }
  if (!tablet.stand_ins.empty()) text += " stand-ins " + Show(tablet.stand_ins);
  return text;
}

std::string Describe(const Message& message) {
  return std::visit([]<typename T>(const T& body) { return TypeName<T>() + Show(body); }, message);
}

std::string Describe(std::string_view bytes) {
  return absl::CHexEscape(std::string(bytes.substr(0, 120)));
}

}  // namespace gimbal::sim
