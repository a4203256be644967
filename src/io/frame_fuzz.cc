// Feeds bytes to what reads a peer's connection.

#include "base/check.h"
#include "io/peer/frame.h"
#include "io/peer/handshake.h"

namespace gimbal {
namespace {

void TryAsStranger(std::string_view payload) {
  std::string out;
  Handshake dialer("secret", {}, out);
  Handshake answerer("secret");
  CHECK(!dialer.Take(payload, "", out));
  CHECK(!answerer.Take(payload, "", out) || !answerer.Take(payload, "", out));
}

// What decodes must survive being sent on, and be safe to apply if it is a map.
void TryPayload(std::string_view payload) {
  TryAsStranger(payload);
  const std::optional<Message> message = DecodeMessage(payload);
  if (!message) return;

  std::string framed;
  AppendFrame(*message, framed);
  std::string_view input = framed;
  std::string_view again;
  CHECK(TakeFrame(input, kFramePayloadBytesMax, again) == FrameStatus::kWhole && input.empty());
  CHECK(DecodeMessage(again).has_value());

  if (const auto* update = std::get_if<MapUpdate>(&*message)) ClusterMap().Apply(*update);
}

void TryStream(std::string_view input) {
  std::string_view payload;
  while (TakeFrame(input, kFramePayloadBytesMax, payload) == FrameStatus::kWhole)
    TryPayload(payload);
}

}  // namespace
}  // namespace gimbal

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  gimbal::TryStream(bytes);
  // Few random frames have the right checksum.
  gimbal::TryPayload(bytes);
  return 0;
}
