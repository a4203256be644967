#include "wire/message.h"

#include "wire/codec.h"

namespace gimbal {
namespace {

template <size_t Tag = 0>
bool DecodeBody(uint8_t tag, std::string_view body, Message& message) {
  if constexpr (Tag < std::variant_size_v<Message>) {
    if (tag != Tag) return DecodeBody<Tag + 1>(tag, body, message);
    // Trailing bytes are allowed, so that the next version of a message can add fields.
    return Decode(body, message.emplace<Tag>());
  } else {
    return false;
  }
}

}  // namespace

void EncodeMessage(const Message& message, std::string& out) {
  Encode(static_cast<uint8_t>(message.index()), out);
  std::visit([&](const auto& body) { Encode(body, out); }, message);
}

std::optional<Message> DecodeMessage(std::string_view bytes) {
  uint8_t tag = 0;
  std::optional<Message> message(std::in_place);
  if (!Decode(bytes, tag) || !DecodeBody(tag, bytes, *message)) message.reset();
  return message;
}

}  // namespace gimbal
