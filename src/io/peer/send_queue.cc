#include "io/peer/send_queue.h"

#include <string_view>
#include <variant>

#include "io/peer/frame.h"
#include "wire/codec.h"

namespace gimbal {

std::optional<SendQueue::Subject> SendQueue::SubjectOf(const Message& message) {
  if (const auto* install = std::get_if<Install>(&message)) {
    return Subject(message.index(), install->tablet, {}, 0);
  }
  const auto whose = [](const std::optional<Detour>& detour) {
    return detour ? static_cast<size_t>(detour->member.server) : 0;
  };
  if (const auto* seal = std::get_if<Seal>(&message)) {
    return Subject(message.index(), seal->proposal, {}, whose(seal->detour));
  }
  if (const auto* sealed = std::get_if<Sealed>(&message)) {
    return Subject(message.index(), sealed->proposal, {}, whose(sealed->detour));
  }
  const auto* append = std::get_if<Append>(&message);
  if (append == nullptr || append->entries.empty()) return std::nullopt;
  return Subject(message.index(), append->tablet, append->previous, append->entries.size());
}

void SendQueue::Push(const Message& message) {
  const std::optional<Subject> subject = SubjectOf(message);
  if (bytes_ > kBytesMax || (subject && !subjects_.insert(*subject).second)) return;
  const bool is_log =
      std::holds_alternative<Install>(message) || std::holds_alternative<Sealed>(message);
  logs_ += is_log;
  std::string& encoded = waiting_.emplace_back(Waiting{{}, subject, is_log}).encoded;
  encoded.reserve(EncodedBytes(message));
  EncodeMessage(message, encoded);
  bytes_ += encoded.size();
}

void SendQueue::PopFrames(std::string& out) {
  for (const size_t enough = out.size() + kPieceBytes; !empty() && out.size() < enough;) {
    const Waiting& first = waiting_.front();
    if (first.encoded.size() > kPieceBytes) {
      const auto bytes = std::string_view(first.encoded).substr(bytes_popped_, kPieceBytes);
      bytes_popped_ += bytes.size();
      const bool last = bytes_popped_ == first.encoded.size();
      AppendFrame(Piece{last, bytes}, out);
      if (!last) return;
    } else {
      AppendFrame(first.encoded, out);
    }
    if (first.subject) subjects_.erase(*first.subject);
    bytes_ -= first.encoded.size();
    logs_ -= first.is_log;
    bytes_popped_ = 0;
    waiting_.pop_front();
  }
}

}  // namespace gimbal
