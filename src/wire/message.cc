#include "wire/message.h"

#include "wire/codec.h"

namespace gimbal {

void EncodeMessage(const Message& message, std::string& out) { Encode(message, out); }

std::optional<Message> DecodeMessage(std::string_view bytes) {
  std::optional<Message> message(std::in_place);
  if (!Decode(bytes, *message) || !bytes.empty()) message.reset();
  return message;
}

}  // namespace gimbal
