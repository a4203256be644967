#include "io/peer_link.h"

#include <spdlog/spdlog.h>

namespace gimbal {
namespace {

// Left to itself TCP doubles its waits, and would stay silent for seconds after a partition has
// healed. These give up early instead, and the next message dials again. A bulk stream gets longer
// because its reader may rightly keep it waiting.
constexpr Duration kConnectMax = 300ms;
constexpr Duration kUrgentSilenceMax = 600ms;
constexpr Duration kBulkSilenceMax = 1500ms;

constexpr Duration kHelloWaitMax = 5s;

// The protocol's own windows are far smaller, so only repeats to a stuck peer can fill it.
constexpr size_t kBacklogBytesMax = kMessageBytesMax;

// Links are few and busy: keep buffers that a window of chunks fits in.
constexpr size_t kSpareBytes = size_t{1024} * 1024;

}  // namespace

PeerLink::PeerLink(EventLoop& loop, Socket socket, Owner& owner, const std::optional<Hello>& hello)
    : loop_(loop),
      owner_(owner),
      stream_(loop, std::move(socket), *this, Priority::kOrdinary, kSpareBytes),
      opened_at_(loop.Now()),
      connecting_(hello.has_value()) {
  if (!hello) return;
  Introduce(hello->to, hello->lane);
  AppendFrame(*hello, stream_.Output());
}

void PeerLink::Introduce(NodeId peer, Lane lane) {
  introduced_ = true;
  peer_ = peer;
  const bool urgent = lane == Lane::kUrgent;
  stream_.socket().GiveUpAfter(urgent ? kUrgentSilenceMax : kBulkSilenceMax);
  if (urgent) loop_.SetPriority(stream_.socket().fd(), Priority::kUrgent);
}

void PeerLink::Send(const Message& message) {
  if (stream_.Unsent() > kBacklogBytesMax) return Close();
  AppendFrame(message, stream_.Output());
  if (!stream_.Blocked()) AskForFlush();
}

void PeerLink::AskForFlush() {
  if (!std::exchange(flush_asked_, true)) owner_.OnOutput(*this);
}

void PeerLink::Flush() {
  flush_asked_ = false;
  const size_t unsent = stream_.Unsent();
  if (closed_ || !stream_.Flush()) return Close();
  if (stream_.Unsent() < unsent) connecting_ = false;
}

void PeerLink::OnReady(Readiness ready) {
  if (closed_) return;
  if (ready.write) AskForFlush();
  if (!ready.read && !ready.failed) return;
  Read(introduced_ ? SIZE_MAX : kFrameHeaderBytes + kHelloBytesMax);
}

void PeerLink::Read(size_t bytes_max) {
  if (!stream_.Read([this](std::string_view input) { return TakeFrames(input); }, bytes_max)) {
    Close();
  }
}

size_t PeerLink::TakeFrames(std::string_view input) {
  std::string_view rest = input;
  while (!closed_) {
    std::string_view payload;
    const FrameStatus status =
        TakeFrame(rest, introduced_ ? kMessageBytesMax : kHelloBytesMax, payload);
    if (status == FrameStatus::kPartial) break;
    if (status == FrameStatus::kWhole && TakePayload(payload)) continue;
    if (introduced_) spdlog::warn("a peer sent a damaged message; closing its connection");
    Close();
  }
  return input.size() - rest.size();
}

bool PeerLink::TakePayload(std::string_view payload) {
  if (introduced_) {
    const std::optional<Message> message = DecodeMessage(payload);
    if (message) owner_.OnMessage(*this, *message);
    return message.has_value();
  }
  const std::optional<Hello> hello = DecodeHello(payload);
  if (!hello || !owner_.OnHello(*this, *hello)) return false;
  Introduce(hello->from, hello->lane);
  return true;
}

void PeerLink::CheckProgress(Instant now) {
  if (!introduced_ && now > opened_at_ + kHelloWaitMax) Close();
  if (connecting_ && now > opened_at_ + kConnectMax) {
    Flush();  // It may have connected while this thread was kept from running.
    if (connecting_) Close();
  }
}

void PeerLink::Close() {
  if (!std::exchange(closed_, true)) owner_.OnClosed(*this);
}

}  // namespace gimbal
