#include "disk/log_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <utility>

#include "wire/codec.h"

namespace gimbal {
namespace {

// Any tagged struct can be read as this one.
struct UnknownItem {
  GIMBAL_FIELDS(kRetired)
};

template <size_t... Kind>
bool DecodeItem(size_t kind, std::string_view& in, Item& item,
                std::index_sequence<Kind...> /*of_each*/) {
  return ((kind == Kind && Decode(in, item.emplace<Kind>())) || ...);
}

DecodedBlock::Verdict DecodeItems(std::string_view in, StreamPosition end, DecodedBlock& block) {
  using enum DecodedBlock::Verdict;
  constexpr size_t kKinds = std::variant_size_v<Item>;
  while (!in.empty()) {
    const StreamPosition at = end - in.size();
    const auto tag = static_cast<uint8_t>(in.front());
    in.remove_prefix(1);
    const size_t kind = tag % kSkippableFlag;
    if (kind >= kKinds) {
      if (tag < kSkippableFlag) return kUnknownItem;
      if (UnknownItem skipped; !Decode(in, skipped)) return kMalformed;
    } else if (!DecodeItem(kind, in, block.items.emplace_back(DecodedBlock::PlacedItem{at}).item,
                           std::make_index_sequence<kKinds>())) {
      block.items.pop_back();
      return kMalformed;
    }
  }
  return kSound;
}

}  // namespace

void EncodeItem(const Item& item, std::string& out) {
  std::visit(
      [&]<typename Body>(const Body& body) {
        auto tag = static_cast<uint8_t>(item.index());
        if constexpr (requires { requires Body::kSkippable; }) {
          static_assert(codec::TaggedStruct<Body>);
          tag += kSkippableFlag;
        }
        Encode(tag, out);
        Encode(body, out);
      },
      item);
}

void DecodeBlock(std::string_view payload, DecodedBlock& block) {
  block.items.clear();
  block.head = {};
  std::string_view items = payload;
  block.verdict = Decode(items, block.head)
                      ? DecodeItems(items, block.head.position + payload.size(), block)
                      : DecodedBlock::Verdict::kNoHead;
}

std::optional<LogFileName> LogFileName::Parse(std::string_view name) {
  constexpr size_t kDigits = 16;
  const size_t tail_size = LogFileName{}.ToString().size();
  if (name.size() <= tail_size) return std::nullopt;
  LogFileName parsed{.server = std::string(name.substr(0, name.size() - tail_size))};
  const char* stream = name.data() + parsed.server.size() + 1;
  const char* position = stream + kDigits + 1;
  std::from_chars(stream, stream + kDigits, parsed.stream, 16);
  std::from_chars(position, position + kDigits, parsed.position, 16);
  return parsed.ToString() == name ? std::optional(parsed) : std::nullopt;
}

std::string LogFileName::ToString() const {
  return fmt::format("{}.{:016x}.{:016x}.log", server, stream, position);
}

}  // namespace gimbal
