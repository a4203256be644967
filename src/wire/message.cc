#include "wire/message.h"

#include "wire/codec.h"

namespace gimbal {

void EncodeMessage(const Message& message, std::string& out) { Encode(message, out); }

std::optional<Message> DecodeMessage(std::string_view bytes) {
  std::optional<Message> message(std::in_place);
  // Trailing bytes are allowed, so that the next version of a message can add fields.
  if (!Decode(bytes, *message)) message.reset();
  return message;
}

}  // namespace gimbal
